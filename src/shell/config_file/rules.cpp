#include "shell/config_file/rules.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/policy/business_rules.hpp"
#include "core/policy/reason_codes.hpp"
#include "core/policy/rule_filter.hpp"
#include "shell/config_file/syntax.hpp"

namespace kestrel::config {
namespace {

constexpr auto rule_keys = std::to_array<std::string_view>({
    "name",
    "reason_code",
    "if",
    "unless",
    "set_preference",
    "set_med",
    "add_med",
    "remove_med",
    "prepend",
    "set_origin",
    "set_next_hop",
    "remove_communities",
    "add_communities",
    "then",
});
// In the order of PathValidity, of Validity and of Outcome.
constexpr auto aspa_words = std::to_array<std::string_view>({"valid", "invalid", "unknown"});
constexpr auto validity_words = std::to_array<std::string_view>({"valid", "invalid", "not-found"});
constexpr auto outcome_words = std::to_array<std::string_view>({"continue", "accept", "reject"});
constexpr auto origin_words = std::to_array<std::string_view>({"igp", "egp", "incomplete"});
constexpr auto giver_words = [] {
  std::array<std::string_view, match::From::own + 1> words;
  std::ranges::transform(neighbor_kinds, words.begin(), &NeighborKind::name);
  words.back() = "own";
  return words;
}();

constexpr std::uint8_t most_prepends = 32;
constexpr std::int64_t highest_med = 0xffffffff;

std::vector<Value> some_items(const Value& value) {
  std::vector<Value> items = value.items();
  if (items.empty()) value.fail("must not be empty");
  return items;
}

CommunitySet read_community_set(const Value& value) {
  CommunitySet set;
  for (const Value& item : some_items(value)) {
    item.parsed([&](std::string_view text) { parse_community_pattern(text, set); });
  }
  return set;
}

template <typename State, const auto& Words>
Condition::Test read_rpki_state(const Value& value, const RuleContext& context) {
  if (!context.config.has_rpki()) value.fail("needs a cache or a file: add an [rpki] table");
  State state;
  for (const Value& item : some_items(value)) state.any_of.at(item.one_of(Words)) = true;
  return state;
}

Condition::Test read_path_patterns(const Value& value, const RuleContext& /*context*/) {
  match::Path path;
  for (const Value& item : some_items(value))
    path.any_of.push_back(item.parsed(parse_path_pattern));
  return path;
}

Condition::Test read_prefixes(const Value& value, const RuleContext& context) {
  return match::PrefixIn{context.lists.read(some_items(value), {})};
}

Condition::Test read_list_name(const Value& value, const RuleContext& context) {
  return match::PrefixIn{context.lists.named(value)};
}

template <typename Match>
Condition::Test read_asn_match(const Value& value, const RuleContext& /*context*/) {
  return Match{read_asns(value)};
}

Condition::Test read_path_length(const Value& value, const RuleContext& /*context*/) {
  return match::PathLongerThan{value.number<std::uint16_t>()};
}

Condition::Test read_community_match(const Value& value, const RuleContext& /*context*/) {
  return match::HasCommunity{read_community_set(value)};
}

Condition::Test read_all_communities(const Value& value, const RuleContext& /*context*/) {
  match::HasAllCommunities has;
  for (const Value& item : some_items(value)) has.each_of.push_back(read_community_set(item));
  return has;
}

Condition::Test read_next_hop_match(const Value& value, const RuleContext& /*context*/) {
  match::NextHopIn in;
  for (const Value& item : some_items(value)) {
    if (is_same_word(item.text(), "neighbor")) {
      in.or_the_neighbor = true;
    } else if (item.text().contains('/')) {
      in.prefixes.push_back(item.parsed(parse_prefix));
    } else if (const auto address = Address::parse(item.text())) {
      in.prefixes.push_back(Prefix::host(address->unmapped()));
    } else {
      item.fail(excerpt(item.text()) + R"( is not "neighbor", an address or a prefix)");
    }
  }
  return in;
}

Condition::Test read_extended_match(const Value& value, const RuleContext& /*context*/) {
  match::HasExtendedCommunity has;
  for (const Value& item : some_items(value)) {
    item.parsed([&](std::string_view text) { parse_extended_pattern(text, has.any_of); });
  }
  return has;
}

Condition::Test read_med_match(const Value& value, const RuleContext& /*context*/) {
  match::MedIn in;
  for (const Value& item : some_items(value)) {
    if (item.node().is_string()) {
      in.any_of.push_back(item.parsed(parse_number_range));
    } else {
      const auto med = item.number<std::uint32_t>();
      in.any_of.push_back({med, med});
    }
  }
  return in;
}

Condition::Test read_givers(const Value& value, const RuleContext& /*context*/) {
  match::From from;
  for (const Value& item : some_items(value)) from.any_of.at(item.one_of(giver_words)) = true;
  return from;
}

struct ConditionSyntax {
  std::string_view key;
  Condition::Test (*read)(const Value&, const RuleContext&);
};

// What may follow `if.` and `unless.`.
constexpr auto condition_syntaxes = std::to_array<ConditionSyntax>({
    {"prefix", read_prefixes},
    {"prefix_list", read_list_name},
    {"rpki", read_rpki_state<match::RpkiState, validity_words>},
    {"aspa", read_rpki_state<match::AspaState, aspa_words>},
    {"as_path", read_path_patterns},
    {"path_contains", read_asn_match<match::PathContains>},
    {"first_as", read_asn_match<match::FirstAs>},
    {"origin_as", read_asn_match<match::OriginAs>},
    {"path_longer_than", read_path_length},
    {"community", read_community_match},
    {"all_communities", read_all_communities},
    {"extended_community", read_extended_match},
    {"next_hop", read_next_hop_match},
    {"med", read_med_match},
    {"from", read_givers},
});

constexpr auto condition_keys = [] {
  std::array<std::string_view, condition_syntaxes.size()> keys;
  std::ranges::transform(condition_syntaxes, keys.begin(), &ConditionSyntax::key);
  return keys;
}();

void add_conditions(const Value& table, bool expected, const RuleContext& context,
                    std::vector<Condition>& conditions) {
  if (table.node().at_path("origin").is_string()) {
    table.fail(R"(rules cannot test the ORIGIN attribute; "origin_as" tests a path's last AS)");
  }
  const Section section = table.section(condition_keys);
  for (const auto& [key, read] : condition_syntaxes) {
    if (const auto value = section.find(key)) {
      conditions.push_back({read(*value, context), expected});
    }
  }
}

std::vector<Condition> read_conditions(const Section& rule, const RuleContext& context) {
  std::vector<Condition> conditions;
  for (const bool expected : {true, false}) {
    const auto table = rule.find(expected ? "if" : "unless");
    if (!table) continue;
    if (!table->node().is_table() || table->node().as_table()->empty()) {
      table->fail(R"(needs a condition, as in if.origin_as = 64501)");
    }
    add_conditions(*table, expected, context, conditions);
  }
  return conditions;
}

void read_next_hop(const Value& value, Changes& changes) {
  const std::string_view word = value.node().is_string() ? value.text() : "";
  if (is_same_word(word, "self") || is_same_word(word, "unchanged")) {
    changes.next_hop = is_same_word(word, "self") ? NextHopChoice::self : NextHopChoice::unchanged;
    return;
  }
  changes.next_hop = NextHopChoice::given;
  for (const Value& item : some_items(value)) {
    const auto address = Address::parse(item.text());
    if (!address || address->is_unspecified() || address->is_multicast() ||
        address->is_link_local()) {
      item.fail(R"(must be "self", "unchanged", or a router's address that is not link-local)");
    }
    if (std::exchange(changes.given_next_hop[address->family()], address)) {
      item.fail("takes one address of each family");
    }
  }
}

void read_removals(const Value& value, Changes& changes) {
  for (const Value& item : some_items(value)) {
    item.parsed([&](std::string_view text) {
      is_extended(text) ? parse_extended_pattern(text, changes.remove_extended)
                        : parse_community_pattern(text, changes.remove_communities);
    });
  }
}

void add_extended(const ExtendedPattern& form, Changes& changes) {
  if (form.global == peer_field || form.local == peer_field) {
    changes.add_extended_with_peer.push_back(form);
    return;
  }
  const ExtendedCommunity community = form.value().value();
  if (is_bandwidth(community) && std::ranges::any_of(changes.add_extended, is_bandwidth))
    throw Error{"a route can have only one bandwidth"};
  changes.add_extended.push_back(community);
}

void read_additions(const Section& rule, Asn own_asn, Changes& changes) {
  auto& large = changes.add_large_communities;
  for (const Value& item : rule.items("add_communities")) {
    item.parsed([&](auto text) {
      if (is_extended(text)) return add_extended(parse_extended_community(text, own_asn), changes);
      if (names_peer(text)) return parse_community_pattern(text, changes.add_with_peer);
      parse_community(text, changes.add_communities, large);
    });
    if (std::span{changes.add_communities}.size_bytes() + std::span{large}.size_bytes() +
            std::span{changes.add_extended}.size_bytes() >
        most_added_bytes) {
      item.fail("these are more communities than any message can hold");
    }
    if (!large.empty() && large.back() == customer_tag(own_asn)) {
      item.fail(excerpt(item.text()) +
                " marks our own and customers' routes, and no rule may add it");
    }
    if (!large.empty() && large.back() == discard_tag(own_asn)) {
      item.fail(excerpt(item.text()) + " marks vetted blackholes, and no rule may add it");
    }
  }
}

Changes read_changes(const Section& rule, Asn own_asn) {
  Changes changes;
  if (const auto value = rule.find("set_preference")) {
    changes.preference = value->number<std::uint32_t>();
  }
  if (const auto value = rule.find("set_med")) changes.med = value->number<std::uint32_t>();
  changes.remove_med = rule.flag("remove_med");
  if (changes.med && changes.remove_med) {
    rule.require("remove_med").fail("cannot be combined with set_med");
  }
  if (const auto value = rule.find("add_med")) {
    if (changes.remove_med) value->fail("cannot be combined with remove_med");
    changes.add_med = value->number(-highest_med, highest_med);
  }
  if (const auto value = rule.find("prepend")) {
    changes.prepend = value->number<std::uint8_t>(1, most_prepends);
  }
  if (const auto value = rule.find("set_next_hop")) read_next_hop(*value, changes);
  if (const auto value = rule.find("set_origin"))
    changes.origin = static_cast<Origin>(value->one_of(origin_words));
  if (const auto value = rule.find("remove_communities")) read_removals(*value, changes);
  read_additions(rule, own_asn, changes);
  return changes;
}

template <typename Test>
std::array<bool, 3> states_that_meet(const Condition& condition) {
  const auto* test = std::get_if<Test>(&condition.test);
  if (test == nullptr) return {};
  std::array<bool, 3> states = test->any_of;
  for (bool& state : states) state = state == condition.expected;
  return states;
}

// A rule that rejects for an RPKI state needs no key to say so.
std::string read_code(const Section& section, const Rule& rule) {
  if (const auto value = section.find("reason_code")) {
    const std::string_view word = value->text();
    if (rule.outcome != Outcome::reject) value->fail(R"(goes only with then = "reject")");
    if (word.empty() || word.size() > 32 ||
        word.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos) {
      value->fail("must be 1 to 32 small letters, digits or underscores");
    }
    return std::string{word};
  }
  for (const Condition& condition : rule.conditions) {
    if (states_that_meet<match::AspaState>(condition) == std::array{false, true, false})
      return "aspa_invalid";
    const auto [valid, invalid, not_found] = states_that_meet<match::RpkiState>(condition);
    if (valid) continue;
    if (invalid) return not_found ? std::string{code_by_rpki_state} : "rpki_invalid";
    if (not_found) return "rpki_not_found";
  }
  return rule.code;
}

}  // namespace

AsnSet read_asns(const Value& value) {
  std::vector<NumberRange> ranges;
  for (const Value& item : some_items(value)) {
    if (item.node().is_string()) {
      ranges.push_back(item.parsed(parse_asn_range));
    } else {
      const std::uint32_t number = std::to_underlying(item.asn());
      ranges.push_back({number, number});
    }
  }
  return AsnSet{std::move(ranges)};
}

std::shared_ptr<const Rule> read_ours(const Value& value, const RuleContext& context) {
  if (!value.node().is_table() || value.node().as_table()->empty()) {
    value.fail(R"(needs a condition, as in ours = { community = "64500:100" })");
  }
  Rule rule{.marks_as_ours = true, .description = fmt::format("ours ({})", value.location())};
  add_conditions(value, true, context, rule.conditions);
  return with_giver(std::make_shared<const Rule>(std::move(rule)), Relationship::internal);
}

std::shared_ptr<const Rule> read_rule(const Value& value, const RuleContext& context) {
  const Section section = value.section(rule_keys);
  Rule rule{.conditions = read_conditions(section, context),
            .changes = read_changes(section, context.config.asn)};
  if (const auto then = section.find("then")) {
    rule.outcome = static_cast<Outcome>(then->one_of(outcome_words));
  }
  if (rule.outcome == Outcome::next_rule && rule.changes.empty()) {
    value.fail(R"(this rule does nothing: give it a change, or then = "accept" or "reject")");
  }
  if (rule.outcome == Outcome::reject && !rule.changes.empty()) {
    value.fail("a rule that rejects a route cannot also change it");
  }
  rule.code = read_code(section, rule);
  const auto name = section.find("name");
  rule.description = fmt::format("rule {} ({})", name ? excerpt(name->text()) : "in " + value.key(),
                                 value.location());
  return std::make_shared<const Rule>(std::move(rule));
}

}  // namespace kestrel::config
