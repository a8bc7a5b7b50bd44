#include "shell/control/text/route_printer.hpp"

#include <fmt/format.h>

#include "core/policy/patterns.hpp"
#include "core/wire/attribute_types.hpp"
#include "core/wire/path_sets.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t prefix_width = 20;
constexpr std::size_t address_width = 16;
constexpr std::size_t preference_width = 5;

// `write(at)` returns where it stopped.
template <typename Write>
void put_written(Buffer& out, const Write& write) {
  char* start = reinterpret_cast<char*>(out.prepare(room_for_text));
  out.commit(write(start) - start);
}

char* copy(std::string_view text, char* out) { return std::copy_n(text.data(), text.size(), out); }

[[gnu::always_inline]] inline void put(Buffer& out, std::string_view text) {
  char* room = reinterpret_cast<char*>(out.extend(text.size()));
  if (text.size() == 1) {
    *room = text[0];
  } else {
    copy(text, room);
  }
}

void put(Buffer& out, std::uint32_t number) {
  put_written(out, [&](char* at) { return write_text(number, at); });
}

void put(Buffer& out, const Address& address) {
  put_written(out, [&](char* at) { return write_text(address, at); });
}

void put(Buffer& out, Asn asn) { put(out, std::to_underlying(asn)); }

void put(Buffer& out, Community community) {
  put(out, std::to_underlying(community) >> 16);
  out.u8(':');
  put(out, std::to_underlying(community) & 0xffff);
}

void put(Buffer& out, LargeCommunity community) {
  for (const std::uint32_t field : {community.global, community.first}) {
    put(out, field);
    out.u8(':');
  }
  put(out, community.second);
}

template <typename Value>
void put_column(Buffer& out, const Value* value, std::string_view otherwise, std::size_t width) {
  const std::size_t start = out.size();
  value != nullptr ? put(out, *value) : put(out, otherwise);
  const std::size_t padding = 1 + width - std::min(width, out.size() - start);
  std::fill_n(out.extend(padding), padding, ' ');
}

template <typename... Parts>
void put_all(Buffer& out, const Parts&... parts) {
  (put(out, parts), ...);
}

// Nothing at all for an empty list.
template <typename Item>
void put_list(Buffer& out, std::string_view open, const std::vector<Item>& items,
              std::string_view separator, std::string_view close) {
  for (const Item& item : items) put_all(out, &item == items.data() ? open : separator, item);
  if (!items.empty()) put(out, close);
}

void put_path(Buffer& out, const Attributes& route, std::string_view separator,
              std::string_view open_set, std::string_view close_set) {
  const std::vector<PathElement> elements = path_with_sets(route);
  if (elements.empty()) put_list(out, "", route.path, separator, "");
  for (const PathElement& element : elements) {
    if (&element != elements.data()) put(out, separator);
    put_list(out, element.is_set ? open_set : "", element.members, ",",
             element.is_set ? close_set : "");
  }
}

std::vector<std::uint32_t> unknown_types(const Attributes& route) {
  std::vector<std::uint32_t> types;
  for (Reader reader{route.opaque}; !reader.empty();) {
    const AttributeType type = read_attribute(reader).type;
    if (rule_for(type).name.empty()) types.push_back(std::to_underlying(type));
  }
  return types;
}

void put_json_address(Buffer& out, std::string_view field, const Address* address) {
  if (address != nullptr) {
    put_all(out, field, "\"", *address, "\"");
  } else {
    put_all(out, field, "null");
  }
}

void put_json(Buffer& out, const ShownRoute& route) {
  constexpr std::array origins{"igp", "egp", "incomplete"};
  const Attributes& attributes = route.attributes;
  put(out, R"(","as_path":[)");
  put_path(out, attributes, ",", "[", "]");
  put_json_address(out, R"(],"neighbor":)", route.neighbor);
  put_json_address(out, R"(,"next_hop":)", route.has_next_hop ? &attributes.next_hop : nullptr);
  put_all(out, R"(,"origin":")", origins.at(std::to_underlying(attributes.origin)), "\"");
  if (route.preference) put_all(out, R"(,"preference":)", *route.preference);
  if (attributes.med) put_all(out, R"(,"med":)", *attributes.med);
  if (attributes.only_to_customer) put_all(out, R"(,"otc":)", *attributes.only_to_customer);
  put_list(out, R"(,"communities":[")", attributes.communities, R"(",")", R"("])");
  put_list(out, R"(,"large_communities":[")", attributes.large_communities, R"(",")", R"("])");
  put_list(out, R"(,"extended_communities":[")", extended_communities_of(attributes), R"(",")",
           R"("])");
  put_list(out, R"(,"unknown_attributes":[)", unknown_types(attributes), ",", "]");
}

[[gnu::flatten]] void put_columns(Buffer& out, const ShownRoute& route) {
  const Attributes& attributes = route.attributes;
  put_column(out, route.neighbor, "(our own)", address_width);
  put_column(out, route.has_next_hop ? &attributes.next_hop : nullptr, "-", address_width);
  put_column(out, route.preference ? &*route.preference : nullptr, "-", preference_width);
  put_path(out, attributes, " ", "{", "}");
  if (attributes.path.empty()) put(out, "-");
  if (attributes.med) put_all(out, "  med ", *attributes.med);
  put_list(out, "  [", attributes.communities, " ", "]");
  put_list(out, "  [", attributes.large_communities, " ", "]");
  put_list(out, "  [", extended_communities_of(attributes), " ", "]");
  put_list(out, "  unknown attributes ", unknown_types(attributes), " ", "");
}

}  // namespace

std::string RoutePrinter::heading() const {
  if (json_) return {};
  return fmt::format("{:{}} {:{}} {:{}} {:{}} AS PATH\n", "PREFIX", prefix_width, "LEARNED FROM",
                     address_width, "NEXT HOP", address_width, "PREF", preference_width);
}

void RoutePrinter::set_lead(std::string_view lead) {
  lead_ = json_ ? fmt::format(R"({{{}"prefix":")", lead) : lead;
}

void RoutePrinter::set_no_route() {
  tail_.clear();
  put(tail_, json_ ? "\"" : "-");
}

void RoutePrinter::set_route(const ShownRoute& route) {
  tail_.clear();
  json_ ? put_json(tail_, route) : put_columns(tail_, route);
}

void RoutePrinter::annotate(std::string_view fields, std::string_view note) {
  put(tail_, json_ ? fields : note);
}

void RoutePrinter::print(const PrefixIndex& prefixes, PrefixGroup group, std::string& out,
                         std::string_view last) const {
  constexpr std::size_t longest_ending = 2;
  const std::size_t longest_line =
      lead_.size() + room_for_text + prefix_width + tail_.size() + last.size() + longest_ending;
  const std::size_t start = out.size();
  const auto write_lines = [&](char* text, std::size_t /*room*/) {
    char* at = text + start;
    for (const unsigned place : SetBits{group.prefixes}) {
      char* column = copy(lead_, at);
      at = write_text(prefixes.prefix(prefix_id(group.page, place)), column);
      if (!json_) {
        std::fill_n(at, prefix_width, ' ');
        at = std::max(at, column + prefix_width) + 1;
      }
      std::memcpy(at, tail_.bytes().data(), tail_.size());
      at = copy(last, at + tail_.size());
      if (json_) *at++ = '}';
      *at++ = '\n';
    }
    return at - text;
  };
  out.resize_and_overwrite(start + count_bits(group.prefixes) * longest_line, write_lines);
}

}  // namespace kestrel::control
