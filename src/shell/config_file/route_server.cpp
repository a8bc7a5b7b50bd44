#include "shell/config_file/route_server.hpp"

#include <fmt/core.h>

#include <charconv>
#include <ranges>
#include <set>

#include "shell/config_file/syntax.hpp"

namespace kestrel::config {
namespace {

// They begin in the order of Control.
constexpr auto server_keys = std::to_array<std::string_view>({
    "not_to",
    "to",
    "to_nobody_else",
    "prepend_once",
    "prepend_twice",
    "prepend_thrice",
    "pass_no_export",
});
constexpr auto usual_forms = std::to_array<std::pair<Control, std::string_view>>({
    {Control::not_to, "0:PEER"},
    {Control::not_to, "RS:0:PEER"},
    {Control::to, "RS:PEER"},
    {Control::to, "RS:1:PEER"},
    {Control::to_nobody_else, "0:RS"},
    {Control::to_nobody_else, "RS:0:0"},
    {Control::prepend_once, "RS:101:PEER"},
    {Control::prepend_twice, "RS:102:PEER"},
    {Control::prepend_thrice, "RS:103:PEER"},
});

// Nothing for PEER.
std::optional<std::uint32_t> parse_field(std::string_view word, Asn own) {
  if (is_same_word(word, "peer")) return std::nullopt;
  if (is_same_word(word, "rs")) return std::to_underlying(own);
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), number);
  if (error != std::errc{} || end != word.end())
    throw Error{excerpt(word) + " is not a number, RS or PEER"};
  return number;
}

ControlForm parse_form(std::string_view text, Control control, Asn own) {
  const std::string_view kind = text.substr(0, text.find(':'));
  std::uint32_t subtype = 0;
  if (is_same_word(kind, "rt")) subtype = ExtendedPattern::route_target;
  if (is_same_word(kind, "soo") || is_same_word(kind, "ro"))
    subtype = ExtendedPattern::route_origin;
  std::vector<std::optional<std::uint32_t>> fields;
  for (const auto word : std::views::split(text, ':') | std::views::drop(subtype != 0 ? 1 : 0))
    fields.push_back(parse_field(std::string_view{word}, own));
  if (fields.size() != 2 && (fields.size() != 3 || subtype != 0))
    throw Error{excerpt(text) + " is not a community such as 0:PEER, RS:0:PEER or rt:0:PEER"};
  if (!fields[0] || !fields[fields.size() - 2]) throw Error{"PEER can only be the last field"};
  if (fields.back().has_value() != (control == Control::to_nobody_else))
    throw Error{excerpt(text) + (fields.back() ? " must end with PEER" : " must not have PEER")};
  return {control, *fields[0], fields.size() == 3 ? fields[1] : std::nullopt, fields.back(),
          subtype};
}

// The well-known communities, 65535:x, keep their meaning.
bool fits(const ControlForm& form) {
  if (form.subtype != 0) return form.first <= 0xffff || form.last.value_or(0) <= 0xffff;
  return form.middle || (form.first < 0xffff && form.last.value_or(0) <= 0xffff);
}

const char* why_unfit(const ControlForm& form) {
  return form.subtype != 0 ? "does not fit an extended community"
                           : "does not fit a standard community, or is a well-known one";
}

auto find_twin(const std::vector<ControlForm>& forms, const ControlForm& form) {
  return std::ranges::find_if(forms, [&](const ControlForm& other) {
    return other.first == form.first && other.middle == form.middle && other.last == form.last &&
           other.subtype == form.subtype;
  });
}

// The form with each of `asns` for RS, where that fits. False if none does.
bool add_aliases(std::string_view text, Control control, const std::set<Asn>& asns,
                 std::vector<ControlForm>& aliases) {
  const std::size_t before = aliases.size();
  for (const Asn asn : asns) {
    if (const ControlForm alias = parse_form(text, control, asn); fits(alias)) {
      aliases.push_back(alias);
    }
  }
  return aliases.size() > before;
}

// RS stands for each AS by which a client knows us. Where that clashes with a form for `own`, the
// latter keeps its meaning.
std::vector<ControlForm> read_forms(const std::optional<Section>& section, Asn own,
                                    const std::set<Asn>& local_asns) {
  const auto given = [&](Control control) {
    return section ? section->find(server_keys.at(std::to_underlying(control))) : std::nullopt;
  };
  std::vector<ControlForm> forms;
  std::vector<ControlForm> aliases;
  for (const auto& [control, text] : usual_forms) {
    if (given(control)) continue;
    if (const ControlForm form = parse_form(text, control, own); fits(form)) forms.push_back(form);
    add_aliases(text, control, local_asns, aliases);
  }
  for (std::uint8_t index = 0; index <= std::to_underlying(Control::prepend_thrice); ++index) {
    const Control control{index};
    for (const Value& item :
         given(control).transform(&Value::items).value_or(std::vector<Value>{})) {
      const ControlForm form =
          item.parsed([&](std::string_view text) { return parse_form(text, control, own); });
      const bool has_alias = add_aliases(item.text(), control, local_asns, aliases);
      if (!fits(form) && has_alias) continue;
      if (!fits(form)) item.fail(why_unfit(form));
      if (const auto twin = find_twin(forms, form); twin != forms.end()) {
        item.fail(fmt::format("{} already means {}", excerpt(item.text()),
                              server_keys.at(std::to_underlying(twin->control))));
      }
      forms.push_back(form);
    }
  }
  for (const ControlForm& alias : aliases) {
    if (find_twin(forms, alias) == forms.end()) forms.push_back(alias);
  }
  return forms;
}

bool is_client(const NeighborConfig& neighbor) {
  return neighbor.session.relationship == Relationship::route_server_client;
}

// RFC 7948 §4.8.
void pool_next_hops(const std::vector<Section>& sections, std::vector<NeighborConfig>& neighbors) {
  std::map<Asn, std::vector<Address>> by_asn;
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    const NeighborConfig& neighbor = neighbors[i];
    if (!is_client(neighbor)) {
      for (const Value& item : sections[i].items("next_hops"))
        neighbors[i].next_hops.push_back(item.address().unmapped());
      continue;
    }
    std::vector<Address>& hops =
        neighbor.session.learns_asn() ? neighbors[i].next_hops : by_asn[neighbor.session.asn];
    if (!neighbor.range && !neighbor.is_unnumbered) hops.push_back(neighbor.session.address);
    for (const Value& item : sections[i].items("next_hops"))
      hops.push_back(item.address().unmapped());
  }
  for (NeighborConfig& neighbor : neighbors) {
    if (is_client(neighbor) && !neighbor.session.learns_asn())
      neighbor.next_hops = by_asn[neighbor.session.asn];
  }
}

}  // namespace

void read_route_server(const Section& file, const std::vector<Section>& sections,
                       std::vector<NeighborConfig>& neighbors, Config& config) {
  const auto section = file.find("route_server").transform([](const Value& value) {
    return value.section(server_keys);
  });
  pool_next_hops(sections, neighbors);
  std::set<Asn> local_asns;
  for (const NeighborConfig& client : neighbors | std::views::filter(is_client)) {
    if (client.session.local_as) local_asns.insert(*client.session.local_as);
  }
  // Checked even without clients.
  ServerPolicy policy{ControlCommunities{read_forms(section, config.asn, local_asns)},
                      section && section->flag("pass_no_export")};
  if (std::ranges::any_of(neighbors, is_client))
    config.server = std::make_shared<const ServerPolicy>(std::move(policy));
}

}  // namespace kestrel::config
