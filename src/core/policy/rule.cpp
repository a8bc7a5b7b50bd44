#include "core/policy/rule.hpp"

#include <fmt/core.h>

#include <boost/hana/functional/overload.hpp>
#include <utility>

#include "core/base/effort.hpp"
#include "core/policy/fingerprint.hpp"
#include "core/wire/border_attributes.hpp"

namespace kestrel {
namespace {

using boost::hana::overload;

void add_set(Fingerprint& hash, const CommunitySet& set) {
  hash.add_each(set.standard);
  hash.add_each(set.large);
}

PathDirection direction_from(Relationship from) {
  return has_trait(from, trait::sends_its_cone) ? PathDirection::upstream
                                                : PathDirection::downstream;
}

bool starts_with_neighbor(const match::AspaState& test, std::span<const Asn> path) {
  return !path.empty() &&
         (test.from == Relationship::route_server || path.front() == test.neighbor);
}

struct AttributeTests {
  const Attributes& route;
  Asn own_asn;
  RoutePast past;

  bool operator()(const match::PrefixIn&) const { std::unreachable(); }
  bool operator()(const match::RpkiState&) const { std::unreachable(); }
  bool operator()(const match::AspaState& test) const {
    return test.any_of[std::to_underlying(
        test.validity_of(std::span{route.path}.subspan(past.prepended)))];
  }
  bool operator()(const match::NextHopIn& test) const {
    const auto is_neighbors = [&](const Address& hop) {
      return std::ranges::count(test.addresses, hop) != 0;
    };
    const auto is_in = [&](const Address& hop) {
      return is_neighbors(hop) || std::ranges::any_of(test.prefixes, [&](const Prefix& prefix) {
               return prefix.contains(Prefix::host(hop));
             });
    };
    if (past.learned_next_hop != nullptr) return is_in(past.learned_next_hop->unmapped());
    const std::optional<Address>& link_local = route.link_local_next_hop;
    if (link_local && route.next_hop.is_unspecified()) return is_in(*link_local);
    // Of a neighbor at a link-local address, we know no other.
    return is_in(route.next_hop.unmapped()) || (link_local && is_neighbors(*link_local));
  }
  bool operator()(const match::Path& test) const {
    effort::spend(test.any_of.size() * route.path.size());
    return std::ranges::any_of(test.any_of,
                               [&](auto& pattern) { return pattern.matches(route.path); });
  }
  bool operator()(const match::PathContains& test) const {
    return std::ranges::any_of(route.path, [&](Asn asn) { return test.asns.contains(asn); });
  }
  bool operator()(const match::FartherAs& test) const {
    return std::ranges::any_of(
        route.path, [&](Asn asn) { return asn != route.path.front() && test.asns.contains(asn); });
  }
  bool operator()(const match::FirstAs& test) const {
    return !route.path.empty() && test.asns.contains(route.path.front());
  }
  bool operator()(const match::OriginAs& test) const {
    return test.asns.contains(route.origin_as(own_asn));
  }
  bool operator()(const match::PathLongerThan& test) const {
    return route.path.size() > test.length;
  }
  bool operator()(const match::HasCommunity& test) const { return test.any_of.is_on(route); }
  bool operator()(const match::HasAllCommunities& test) const {
    return std::ranges::all_of(test.each_of, [&](auto& set) { return set.is_on(route); });
  }
  bool operator()(const match::HasExtendedCommunity& test) const {
    return std::ranges::any_of(test.any_of, [&](auto& pattern) { return pattern.is_on(route); });
  }
  bool operator()(const match::MedIn& test) const {
    const std::uint32_t med = route.med.value_or(past.learned_med);
    return std::ranges::any_of(test.any_of, [=](NumberRange span) { return span.contains(med); });
  }
  bool operator()(const match::From& test) const { return test.includes(past.giver); }
};

bool change_extended(Attributes& route, const Changes& changes) {
  thread_local std::vector<ExtendedCommunity> all;
  all.clear();
  std::ranges::remove_copy_if(
      extended_communities_in(route.opaque), std::back_inserter(all), [&](ExtendedCommunity one) {
        return std::ranges::any_of(changes.remove_extended,
                                   [=](const auto& pattern) { return pattern.contains(one); });
      });
  for (const ExtendedCommunity added : changes.add_extended) {
    if (is_bandwidth(added)) std::erase_if(all, is_bandwidth);
    if (std::ranges::count(all, added) == 0) all.push_back(added);
  }
  effort::spend(2 + route.opaque.size() * (1 + changes.remove_extended.size()) / 32 +
                all.size() * changes.add_extended.size() / 16);
  return set_extended_communities(route.opaque, all);
}

}  // namespace

// draft-ietf-sidrops-aspa-verification §5.4, §5.5 and §6.2.
PathValidity match::AspaState::validity_of(std::span<const Asn> path) const {
  if (from == Relationship::internal) return PathValidity::unknown;
  if (!starts_with_neighbor(*this, path)) return PathValidity::invalid;
  return (records ? records : AspaTable::none())->verify(path, direction_from(from));
}

std::string match::AspaState::why_invalid(std::span<const Asn> path) const {
  if (!starts_with_neighbor(*this, path)) return "the first AS is not the neighbor's";
  std::string text;
  for (const auto [customer, provider] : records->refuted_hops(path, direction_from(from))) {
    text += fmt::format("{}AS {} does not list AS {} as a provider", text.empty() ? "" : ", and ",
                        std::to_underlying(customer), std::to_underlying(provider));
  }
  return text.empty() ? "its ASPA records have just changed" : text;
}

Condition asks_to_discard(bool expected) {
  return {match::HasCommunity{{.standard = {{{{65535, 65535}, {666, 666}}}}}}, expected};
}

bool make_requests(const Rules& rules) {
  return std::ranges::any_of(rules, [](const auto& rule) {
    return std::ranges::count(rule->changes.add_communities, Community::blackhole) != 0;
  });
}

bool Condition::holds_for(const Attributes& route, Asn own_asn, RoutePast past) const {
  effort::spend(
      1 + (route.path.size() + route.communities.size() + route.large_communities.size()) / 4);
  return std::visit(AttributeTests{route, own_asn, past}, test) == expected;
}

bool Rule::touches_standard_communities() const {
  const auto reads_them = [](const Condition& condition) {
    if (std::holds_alternative<match::HasAllCommunities>(condition.test)) return true;
    const auto* has = std::get_if<match::HasCommunity>(&condition.test);
    const auto is_well_known = [](const auto& fields) { return fields[0].first == 0xffff; };
    return has != nullptr && !std::ranges::all_of(has->any_of.standard, is_well_known);
  };
  return std::ranges::any_of(conditions, reads_them) || !changes.add_communities.empty() ||
         !changes.remove_communities.standard.empty();
}

bool change(Attributes& route, const Changes& changes, Asn prepended_asn, NextHopChoice& next_hop) {
  if (changes.preference) route.local_pref = changes.preference;
  if (changes.med) route.med = changes.med;
  if (changes.add_med)
    route.med = std::clamp<std::int64_t>(route.med.value_or(0) + *changes.add_med, 0, ~0U);
  if (changes.remove_med) route.med.reset();
  route.path.insert(route.path.begin(), changes.prepend, prepended_asn);
  if (const auto& given = changes.given_next_hop[route.next_hop.family()]) {
    route.next_hop = *given;
    route.link_local_next_hop.reset();
    next_hop = NextHopChoice::given;
  }
  if (changes.next_hop > NextHopChoice::given) next_hop = changes.next_hop;
  const auto removed = [&](const auto& one) { return changes.remove_communities.contains(one); };
  std::erase_if(route.communities, removed);
  std::erase_if(route.large_communities, removed);
  for (const Community community : changes.add_communities) route.add(community);
  for (const LargeCommunity& community : changes.add_large_communities) route.add(community);
  if (!changes.drop_attributes.empty()) drop_attributes(route, changes.drop_attributes);
  if (changes.origin) route.origin = *changes.origin;
  return (changes.add_extended.empty() && changes.remove_extended.empty()) ||
         change_extended(route, changes);
}

std::shared_ptr<const Rule> with_giver(const std::shared_ptr<const Rule>& rule, Giver giver) {
  if (std::ranges::count(rule->conditions, RoutePart::giver, &Condition::reads) == 0) return rule;
  const auto settled = std::make_shared<Rule>(*rule);
  for (Condition& condition : settled->conditions) {
    if (auto* from = std::get_if<match::From>(&condition.test))
      from->any_of.fill(from->includes(giver));
  }
  return settled;
}

std::uint64_t fingerprint_of(const Condition::Test& test) {
  Fingerprint hash;
  hash.add(test.index());
  std::visit(overload([&](const match::PrefixIn& in) { hash.add(in.list->fingerprint()); },
                      [&](const match::RpkiState& state) { hash.add(state.any_of); },
                      [&](const match::Path& path) {
                        for (const PathPattern& pattern : path.any_of) hash.add_each(pattern.steps);
                      },
                      [&](const match::PathLongerThan& longer) { hash.add(longer.length); },
                      [&](const match::HasCommunity& has) { add_set(hash, has.any_of); },
                      [&](const match::HasAllCommunities& has) {
                        for (const CommunitySet& set : has.each_of) add_set(hash, set);
                      },
                      [&](const match::AspaState& state) {
                        hash.add(state.any_of, state.from, state.neighbor);
                        if (state.records) hash.add(state.records->fingerprint());
                      },
                      [&](const match::NextHopIn& in) {
                        hash.add(in.or_the_neighbor, in.addresses.size());
                        for (const Address& address : in.addresses) hash.add_each(address.bytes());
                        for (const Prefix& prefix : in.prefixes) {
                          hash.add_each(prefix.address().bytes());
                          hash.add(prefix.length());
                        }
                      },
                      [&](const match::HasExtendedCommunity& has) { hash.add_each(has.any_of); },
                      [&](const match::MedIn& in) { hash.add_each(in.any_of); },
                      [&](const match::From& from) { hash.add(from.any_of); },
                      [&](const auto& on_asns) { hash.add_each(on_asns.asns.ranges()); }),
             test);
  return hash.value();
}

std::uint64_t shape_of(const Rule& rule, Asn prepended_asn) {
  Fingerprint hash;
  hash.add(rule.outcome, rule.spares_requests, rule.only_requests, rule.marks_as_ours,
           rule.conditions.size());
  for (const Condition& condition : rule.conditions) {
    const bool is_list = condition.list() != nullptr;
    hash.add(is_list ? 0 : fingerprint_of(condition.test), condition.expected);
  }
  const Changes& changes = rule.changes;
  for (const auto& value : {changes.preference, changes.med}) {
    hash.add(value.has_value(), value.value_or(0));
  }
  hash.add(changes.remove_med, changes.prepend, changes.prepend == 0 ? Asn{} : prepended_asn);
  hash.add(changes.add_med.has_value(), changes.add_med.value_or(0));
  add_set(hash, changes.remove_communities);
  add_set(hash, changes.add_with_peer);
  hash.add_each(changes.add_communities);
  hash.add_each(changes.add_large_communities);
  hash.add_each(changes.drop_attributes);
  hash.add(changes.origin.has_value(), changes.origin.value_or(Origin{}));
  hash.add_each(changes.remove_extended);
  hash.add_each(changes.add_extended);
  hash.add_each(changes.add_extended_with_peer);
  hash.add(changes.next_hop);
  for (const Family family : all_families) {
    hash.add_each(changes.given_next_hop[family].value_or(Address{}).bytes());
  }
  return hash.value();
}

}  // namespace kestrel
