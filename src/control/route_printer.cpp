#include "control/route_printer.hpp"

#include <fmt/compile.h>

namespace kestrel::control {
namespace {

using Text = fmt::memory_buffer;

constexpr std::size_t prefix_width = 20;
constexpr std::size_t address_width = 16;

void put(Text& out, std::string_view text) { out.append(text); }

void put(Text& out, std::uint32_t number) {
  const fmt::format_int digits{number};
  out.append(digits.data(), digits.data() + digits.size());
}

void put(Text& out, Asn asn) { put(out, std::to_underlying(asn)); }

void put(Text& out, Community community) {
  const std::uint32_t value = std::to_underlying(community);
  fmt::format_to(fmt::appender{out}, FMT_COMPILE("{}:{}"), value >> 16, value & 0xffff);
}

void put(Text& out, LargeCommunity community) {
  fmt::format_to(fmt::appender{out}, FMT_COMPILE("{}:{}:{}"), community.global, community.first,
                 community.second);
}

void put(Text& out, const Address& address) { put(out, to_string(address)); }

template <typename... Parts>
void put_all(Text& out, const Parts&... parts) {
  (put(out, parts), ...);
}

// Nothing at all for an empty list.
template <typename Item>
void put_list(Text& out, std::string_view open, const std::vector<Item>& items,
              std::string_view separator, std::string_view close) {
  for (const Item& item : items) put_all(out, &item == items.data() ? open : separator, item);
  if (!items.empty()) put(out, close);
}

void put_json_address(Text& out, std::string_view field, const Address* address) {
  if (address != nullptr) {
    put_all(out, field, "\"", *address, "\"");
  } else {
    put_all(out, field, "null");
  }
}

void put_json(Text& out, const ShownRoute& route) {
  constexpr std::array origins{"igp", "egp", "incomplete"};
  const Attributes& attributes = route.attributes;
  put(out, R"(","as_path":[)");
  put_list(out, "", attributes.path, ",", "");
  put_json_address(out, R"(],"neighbor":)", route.neighbor);
  put_json_address(out, R"(,"next_hop":)", route.has_next_hop ? &attributes.next_hop : nullptr);
  put_all(out, R"(,"origin":")", origins.at(std::to_underlying(attributes.origin)), "\"");
  if (route.preference) put_all(out, R"(,"preference":)", *route.preference);
  if (attributes.med) put_all(out, R"(,"med":)", *attributes.med);
  if (attributes.only_to_customer) put_all(out, R"(,"otc":)", *attributes.only_to_customer);
  put_list(out, R"(,"communities":[")", attributes.communities, R"(",")", R"("])");
  put_list(out, R"(,"large_communities":[")", attributes.large_communities, R"(",")", R"("])");
}

void put_columns(Text& out, const ShownRoute& route) {
  const Attributes& attributes = route.attributes;
  fmt::format_to(fmt::appender{out}, FMT_COMPILE("{:{}} {:{}} {:>5}  "),
                 route.neighbor != nullptr ? to_string(*route.neighbor) : "(our own)",
                 address_width, route.has_next_hop ? to_string(attributes.next_hop) : "-",
                 address_width, route.preference ? fmt::to_string(*route.preference) : "-");
  put_list(out, "", attributes.path, " ", "");
  if (attributes.path.empty()) put(out, "-");
  if (attributes.med) put_all(out, "  med ", *attributes.med);
  put_list(out, "  [", attributes.communities, " ", "]");
  put_list(out, "  [", attributes.large_communities, " ", "]");
}

}  // namespace

std::string RoutePrinter::heading() const {
  if (json_) return {};
  return fmt::format("{:{}} {:{}} {:{}} {:>5}  AS PATH\n", "PREFIX", prefix_width, "LEARNED FROM",
                     address_width, "NEXT HOP", address_width, "PREF");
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

void RoutePrinter::print(const PrefixIndex& prefixes, PrefixGroup group, std::string& out) const {
  for (const unsigned place : SetBits{group.prefixes}) {
    const std::string prefix = to_string(prefixes.prefix(prefix_id(group.page, place)));
    out += lead_;
    out += prefix;
    if (!json_) out.append(1 + prefix_width - std::min(prefix.size(), prefix_width), ' ');
    out.append(tail_.data(), tail_.size());
    out += json_ ? "}\n" : "\n";
  }
}

}  // namespace kestrel::control
