#include "shell/config_file/filters.hpp"

#include <fmt/core.h>

#include "core/policy/baseline.hpp"
#include "core/policy/binding.hpp"
#include "core/policy/rule_filter.hpp"
#include "shell/config_file/fib.hpp"
#include "shell/config_file/origin_limit.hpp"
#include "shell/config_file/origin_lists.hpp"
#include "shell/config_file/originated.hpp"

namespace kestrel::config {
namespace {

constexpr std::size_t most_rules = 10'000;

void append(Rules& rules, const Rules& more) {
  rules.insert(rules.end(), more.begin(), more.end());
}

bool decides_everything(const Rule& rule) {
  return rule.conditions.empty() && rule.outcome != Outcome::next_rule;
}

bool tests_aspa(const Rule& rule) {
  return std::ranges::any_of(rule.conditions, [](const Condition& condition) {
    return std::holds_alternative<match::AspaState>(condition.test);
  });
}

void check_peer(const Rules& rules, Asn peer, Asn own_asn, const Section& neighbor) {
  for (const auto& rule : rules) {
    if (const auto fault = fault_of_peer(rule->changes, peer, own_asn)) {
      neighbor.value().fail(fmt::format("as PEER in {}, AS {} {}", rule->description,
                                        std::to_underlying(peer), *fault));
    }
  }
}

bool read_allow_rpki_valid(const Section& neighbor, Config& config) {
  const auto value = neighbor.find("allow_rpki_valid");
  if (!value || !value->boolean()) return false;
  if (!config.has_rpki()) value->fail("needs a cache or a file: add an [rpki] table");
  if (neighbor.find("allow_prefixes_file") && !neighbor.find("allow_origins") &&
      !neighbor.find("allow_origins_file")) {
    config.warnings.push_back(value->remark(
        "without allow_origins or allow_origins_file, this lets in the valid routes of every AS"));
  }
  return true;
}

// Order mistakes that would quietly let routes through, or keep a rule from ever running.
void check_order(const Rules& rules, const Value& source) {
  for (std::size_t i = 1; i < rules.size(); ++i) {
    if (!decides_everything(*rules[i - 1])) continue;
    source.fail(fmt::format("{} is never reached, as {} decides every route", rules[i]->description,
                            rules[i - 1]->description));
  }
  if (rules.empty()) return;
  const Rule& last = *rules.back();
  if (last.outcome == Outcome::accept && !last.conditions.empty()) {
    source.fail(fmt::format(
        R"({} accepts some routes, but the others would be accepted too; say what becomes of them )"
        R"(in a last rule with only then = "reject" or then = "accept")",
        last.description));
  }
}

Rules read_dropped_attributes(const std::optional<Value>& value) {
  if (!value) return {};
  Rule rule{.description = fmt::format("drop_attributes ({})", value->location())};
  for (const Value& item : value->items()) {
    const AttributeType type{item.number<std::uint8_t>()};
    if (const std::string_view name = rule_for(type).name; !name.empty()) {
      item.fail(fmt::format("{} is {}; only unknown attributes can be dropped",
                            std::to_underlying(type), name));
    }
    rule.changes.drop_attributes.push_back(type);
  }
  if (rule.changes.empty()) return {};
  return {std::make_shared<const Rule>(std::move(rule))};
}

// Whether the rule accepts a list that names the default route, or rejects all but such a list.
bool lets_default_route_in(const Rule& rule, Family family) {
  return std::ranges::any_of(rule.conditions, [&](const Condition& condition) {
    return condition.list() != nullptr && condition.list()->names_default_route(family) &&
           (condition.expected ? rule.outcome == Outcome::accept : rule.outcome == Outcome::reject);
  });
}

PerFamily<bool> implies_default_route(Relationship relationship, const Rules& imports) {
  const bool is_usual = has_trait(relationship, trait::sends_default);
  PerFamily<bool> allowed;
  for (const Family family : all_families) {
    const bool is_named = std::ranges::any_of(
        imports, [&](const auto& rule) { return lets_default_route_in(*rule, family); });
    allowed[family] = is_usual || is_named;
  }
  return allowed;
}

std::shared_ptr<const Filter> compile(const Rules& rules, FilterContext context,
                                      const Section& neighbor) {
  if (rules.empty()) return nullptr;
  auto filter = make_filter(rules, context);
  if (!filter) neighbor.value().fail(filter.error());
  return *filter;
}

void check_room_to_hide(const Config& config, const NeighborConfig& neighbor,
                        const Section& section) {
  if (std::ranges::none_of(config.originations, &Origination::hides_specifics)) return;
  const Rule hiding{
      .conditions = {{match::PrefixIn{std::make_shared<PrefixList>(PrefixList::Builder{})}}}};
  if (with_first_rule(hiding, neighbor.export_filter.get())) return;
  section.value().fail(fmt::format(
      "hide_specifics needs one of the {} prefix lists and RPKI tests that export rules may use",
      max_prefix_tests));
}

}  // namespace

FilterReader::FilterReader(const Section& file, const Section& router, Config& config)
    : router_{router},
      config_{config},
      lists_{file, config},
      policies_{file, "policy", [this](const Value& value) { return read_policy(value); }} {
  // Checked even if no neighbor inherits them.
  std::ignore = router.flag("internet_baseline");
  read_dropped_attributes(router.find("drop_attributes"));
  auto origination = config.originations.begin();
  for (const Value& value : file.items("originate")) {
    if (const auto chain = origination_section(value).find("policy")) {
      read_origination_policy(*chain, *origination);
    }
    ++origination;
  }
  if (config.fib) {
    if (const auto chain = fib_section(file.require("fib")).find("install"))
      config.fib->install = read_install_policy(*chain);
  }
}

std::shared_ptr<const Filter> FilterReader::read_install_policy(const Value& chain) {
  const Rules rules = read_rules(chain);
  for (const auto& rule : rules) {
    if (rule->changes.next_hop != NextHopChoice::usual)
      chain.fail(rule->description + " sets the next hop; do that on import");
  }
  const auto filter = make_filter(rules, {config_.asn, config_.asn});
  if (!filter) chain.fail(filter.error());
  return *filter;
}

void FilterReader::read_origination_policy(const Value& chain, Origination& origination) {
  const Rules rules = read_rules(chain);
  for (const auto& rule : rules) {
    if (rule->changes.prepend > 0) chain.fail(rule->description + " prepends; do that on export");
    if (needs_binding(*rule))
      chain.fail(rule->description +
                 R"( has PEER, "neighbor" or aspa, but there is no neighbor here)");
    for (const Family family : all_families) {
      origination.takes_default_route[family] |= lets_default_route_in(*rule, family);
    }
  }
  const auto filter = make_filter(rules, {config_.asn, config_.asn});
  if (!filter) chain.fail(filter.error());
  if ((*filter)->uses_rpki()) chain.fail("cannot test RPKI; do that on export");
  origination.filter = *filter;
}

Rules FilterReader::read_rules(const Value& chain) {
  Rules rules;
  for (const Value& item : chain.items()) {
    append(rules, item.node().is_table() ? Rules{rule_at(item)} : policies_.at(item));
    if (rules.size() > most_rules) item.fail(fmt::format("more than {} rules", most_rules));
  }
  check_order(rules, chain);
  return rules;
}

std::shared_ptr<const Rule> FilterReader::rule_at(const Value& value) {
  auto& rule = rules_[&value.node()];
  if (!rule) rule = read_rule(value, {lists_, config_});
  return rule;
}

Rules FilterReader::read_policy(const Value& value) {
  Rules rules;
  for (const Value& item : value.items()) rules.push_back(rule_at(item));
  return rules;
}

Rules FilterReader::read_chain(const Section& section, Direction direction,
                               Relationship relationship) {
  const auto chain = section.find(direction == Direction::in ? "import" : "export");
  if (!chain) return {};
  Rules rules = read_rules(*chain);
  const bool internal = relationship == Relationship::internal;
  const bool to_client =
      relationship == Relationship::route_server_client && direction == Direction::out;
  for (const auto& rule : rules) {
    if (direction == Direction::out && tests_aspa(*rule)) {
      chain->fail(rule->description + " tests ASPA, which only an import can do");
    }
    if (internal && rule->changes.prepend > 0) {
      chain->fail(rule->description + " prepends, which on an internal session looks like a loop");
    }
    if (to_client && rule->changes.prepend > 0) {
      chain->fail(rule->description + " prepends, but a route server's AS is in no path");
    }
    if (to_client && rule->changes.next_hop > NextHopChoice::given) {  // RFC 7947 §2.2.1
      chain->fail(rule->description +
                  " needs an address in set_next_hop, since a route server forwards nothing");
    }
    if (direction == Direction::in && rule->changes.next_hop > NextHopChoice::given) {
      chain->fail(rule->description + " needs an address in set_next_hop, since it is an import");
    }
    if (!internal && direction == Direction::out && rule->changes.preference) {
      chain->fail(rule->description + " sets a preference, which is never sent to another AS");
    }
  }
  if (direction == Direction::in) {
    for (auto& rule : rules) rule = with_giver(rule, relationship);
  }
  return rules;
}

SharedPrefixList FilterReader::own_prefixes(bool with_parts) {
  SharedPrefixList& list = own_prefixes_[with_parts];
  if (list) return list;
  PrefixList::Builder builder;
  const auto add = [&](const Prefix& prefix) {
    if (prefix.length() == 0) return;  // originating a default route claims no address space
    builder.add(with_parts ? PrefixRange::or_longer(prefix) : PrefixRange::exactly(prefix));
  };
  for (const OriginatedGroup& group : config_.originated)
    std::ranges::for_each(group.prefixes, add);
  for (const Origination& origination : config_.originations) {
    for (const ConditionalPrefix& one : origination.prefixes) {
      if (!origination.stands_by_for(one.prefix)) add(one.prefix);
    }
  }
  return list = std::make_shared<const PrefixList>(std::move(builder));
}

std::optional<Value> FilterReader::baseline_key(const Section& section) const {
  const auto own = section.find("internet_baseline");
  return own ? own : router_.find("internet_baseline");
}

Rules FilterReader::baseline(const Section& section, const NeighborConfig& neighbor,
                             Direction direction, const Rules& chain) {
  const SessionConfig& session = neighbor.session;
  const auto value = baseline_key(section);
  if (!value || !value->boolean()) return {};
  if (session.relationship == Relationship::internal) {
    if (section.find("internet_baseline")) value->fail("is only for a neighbor in another AS");
    return {};
  }
  const bool only_observes = has_trait(session.relationship, trait::only_observes);
  if (only_observes && !section.find("internet_baseline")) return {};
  const Requests requests = make_requests(chain) ? Requests::also_by_rules : Requests::given;
  if (direction == Direction::out) {  // only vetted requests get this far
    return export_baseline(session.relationship, neighbor.remove_private_as, requests,
                           value->location());
  }
  // A customer may announce a part of our space that the operator has listed for it.
  const bool vetted =
      session.relationship == Relationship::customer && section.find("allow_prefixes_file");
  return import_baseline(session.asn, session.relationship,
                         neighbor.may_ask_to_discard() ? requests : Requests::none,
                         own_prefixes(!vetted), value->location());
}

Rules FilterReader::allowed_prefixes(const Value& files, const SharedPrefixList& allowed,
                                     bool or_rpki_valid, const Rules& chain,
                                     NeighborConfig& neighbor) {
  PrefixListSizes& sizes = neighbor.own_list_sizes;
  Rules rules;
  const auto reject = [&](std::string_view what, std::vector<Condition> conditions,
                          bool only_requests = false) {
    rules.push_back(std::make_shared<const Rule>(
        Rule{.conditions = std::move(conditions),
             .outcome = Outcome::reject,
             .only_requests = only_requests,
             .description = fmt::format("allow_prefixes_file ({}): {}", files.location(), what),
             .code = "prefix_not_listed"}));
  };
  sizes["allow_prefixes_file"] = allowed->size();
  std::vector<Condition> is_unlisted{{match::PrefixIn{allowed}, false}};
  if (neighbor.may_ask_to_discard()) {
    is_unlisted.push_back(asks_to_discard(false));
    constexpr std::string_view outside = "a blackhole outside the listed prefixes";
    const Condition is_outside{match::PrefixIn{lists_.read({}, files.items(), true, sizes)}, false};
    reject(outside, {asks_to_discard(true), is_outside});
    if (or_rpki_valid && make_requests(chain))
      reject(outside, {asks_to_discard(false), is_outside}, true);
  }
  if (or_rpki_valid) is_unlisted.push_back({match::RpkiState{{true, false, false}}, false});
  reject(or_rpki_valid ? "prefix not listed, nor RPKI-valid" : "prefix not listed",
         std::move(is_unlisted));
  return rules;
}

void FilterReader::read(const Section& section, NeighborConfig& neighbor) {
  const SessionConfig& session = neighbor.session;
  const Rules import_chain = read_chain(section, Direction::in, session.relationship);
  const Rules export_chain = read_chain(section, Direction::out, session.relationship);
  for (const Rules* chain : {&import_chain, &export_chain})
    check_peer(*chain, session.asn, config_.asn, section);
  Rules imports = baseline(section, neighbor, Direction::in, import_chain);
  Rules exports = baseline(section, neighbor, Direction::out, export_chain);
  if (const auto ours = section.find("ours")) {  // first, so that it sees the route as received
    if (session.relationship != Relationship::internal)
      ours->fail("is only for a neighbor in our own AS");
    imports.push_back(read_ours(*ours, {lists_, config_}));
  }
  const auto dropped = section.find("drop_attributes");
  const Rules dropping =
      read_dropped_attributes(dropped ? dropped : router_.find("drop_attributes"));
  PrefixListSizes& sizes = neighbor.own_list_sizes;
  const bool or_rpki_valid = read_allow_rpki_valid(section, config_);
  SharedPrefixList allowed;
  if (const auto files = section.find("allow_prefixes_file")) {
    allowed = lists_.read({}, files->items(), false, sizes);
    append(imports, allowed_prefixes(*files, allowed, or_rpki_valid, import_chain, neighbor));
  }
  Rules own_rules = read_allowed_origins(section, config_, sizes);
  if (session.relationship != Relationship::route_server_client) {
    std::ranges::copy_if(
        sizes, std::inserter(config_.prefix_list_sizes, config_.prefix_list_sizes.end()),
        [](const auto& entry) { return entry.first.starts_with('/'); });  // the files
  }
  append(own_rules, dropping);
  append(own_rules, import_chain);
  const bool is_listed = has_list(or_rpki_valid ? nullptr : allowed.get(), own_rules);
  neighbor.max_origins = origin_limit(neighbor, is_listed);
  const std::optional<bool> has_baseline = baseline_key(section).transform(&Value::boolean);
  neighbor.has_internet_baseline = has_baseline.value_or(false);
  append(imports, own_rules);
  append(exports, dropping);
  append(exports, export_chain);
  neighbor.accept_default_route = section.find("accept_default_route").transform(&Value::boolean);
  neighbor.implies_default_route = implies_default_route(session.relationship, imports);
  const bool is_internal = session.relationship == Relationship::internal;
  neighbor.import_filter = compile(
      imports, {config_.asn, session.asn, is_internal || neighbor.may_ask_to_discard()}, section);
  neighbor.export_filter =
      compile(exports,
              {config_.asn, session.local_as.value_or(config_.asn),
               is_internal || neighbor.blackhole || make_requests(export_chain) ||
                   session.relationship == Relationship::route_server_client},
              section);
  if (is_provider_or_peer(session.relationship)) check_room_to_hide(config_, neighbor, section);
  missing_.note_rules(neighbor, !import_chain.empty(), !export_chain.empty());
  missing_.note(neighbor, config_.asn, has_baseline, is_listed);
}

}  // namespace kestrel::config
