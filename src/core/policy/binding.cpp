#include "core/policy/binding.hpp"

#include "core/policy/business_rules.hpp"

namespace kestrel {
namespace {

// Every field of a community in the rule, which may be constant.
template <typename AnyRule, typename Visit>
void for_each_field(AnyRule& rule, const Visit& visit) {
  const auto visit_set = [&](auto& set) {
    for (auto& fields : set.standard) std::ranges::for_each(fields, visit);
    for (auto& fields : set.large) std::ranges::for_each(fields, visit);
  };
  const auto visit_extended = [&](auto& patterns) {
    for (auto& pattern : patterns) {
      visit(pattern.global);
      visit(pattern.local);
    }
  };
  for (auto& condition : rule.conditions) {
    if (auto* has = std::get_if<match::HasCommunity>(&condition.test)) visit_set(has->any_of);
    if (auto* has = std::get_if<match::HasAllCommunities>(&condition.test))
      std::ranges::for_each(has->each_of, visit_set);
    if (auto* has = std::get_if<match::HasExtendedCommunity>(&condition.test))
      visit_extended(has->any_of);
  }
  visit_set(rule.changes.remove_communities);
  visit_set(rule.changes.add_with_peer);
  visit_extended(rule.changes.remove_extended);
  visit_extended(rule.changes.add_extended_with_peer);
}

std::uint32_t value_of(NumberRange field, Asn peer) {
  return field == peer_field ? std::to_underlying(peer) : field.first;
}

std::optional<Community> community_of(const std::array<NumberRange, 2>& fields, Asn peer) {
  const std::uint32_t high = value_of(fields[0], peer);
  const std::uint32_t low = value_of(fields[1], peer);
  if (high >= 0xffff || low > 0xffff) return std::nullopt;
  return static_cast<Community>(high << 16U | low);
}

std::optional<LargeCommunity> community_of(const std::array<NumberRange, 3>& fields, Asn peer,
                                           Asn own) {
  const LargeCommunity made{value_of(fields[0], peer), value_of(fields[1], peer),
                            value_of(fields[2], peer)};
  if (made == customer_tag(own) || made == discard_tag(own) || made == linger_tag(own)) return {};
  return made;
}

// One that cannot be made is left out. The configuration refuses that wherever it knows the AS.
void bind_additions(Changes& changes, Asn peer, Asn own_asn) {
  const CommunitySet forms = std::exchange(changes.add_with_peer, {});
  for (const auto& fields : forms.standard) {
    if (const auto made = community_of(fields, peer)) changes.add_communities.push_back(*made);
  }
  for (const auto& fields : forms.large) {
    if (const auto made = community_of(fields, peer, own_asn))
      changes.add_large_communities.push_back(*made);
  }
  for (const ExtendedPattern& form : std::exchange(changes.add_extended_with_peer, {})) {
    if (const auto made = form.value(peer)) changes.add_extended.push_back(*made);
  }
}

}  // namespace

bool needs_binding(const Rule& rule) {
  bool has_peer = false;
  for_each_field(rule, [&](NumberRange field) { has_peer |= field == peer_field; });
  return has_peer || std::ranges::any_of(rule.conditions, [](const Condition& condition) {
           const auto* next_hop = std::get_if<match::NextHopIn>(&condition.test);
           const auto* first = std::get_if<match::FirstAs>(&condition.test);
           return (next_hop != nullptr && next_hop->or_the_neighbor) ||
                  (first != nullptr && first->is_the_neighbors) ||
                  std::holds_alternative<match::AspaState>(condition.test);
         });
}

Rule bind_rule(Rule rule, const FilterSession& session, Asn own_asn) {
  bind_additions(rule.changes, session.asn, own_asn);
  const std::uint32_t peer = std::to_underlying(session.asn);
  for_each_field(rule, [&](NumberRange& field) {
    if (field == peer_field) field = {peer, peer};
  });
  for (Condition& condition : rule.conditions) {
    if (auto* in = std::get_if<match::NextHopIn>(&condition.test);
        in != nullptr && in->or_the_neighbor)
      in->addresses = session.addresses;
    if (auto* first = std::get_if<match::FirstAs>(&condition.test);
        first != nullptr && first->is_the_neighbors)
      first->asns = AsnSet{{{peer, peer}}};
    if (auto* state = std::get_if<match::AspaState>(&condition.test)) {
      state->from = session.relationship;
      state->neighbor = session.asn;
      state->records = state->from == Relationship::internal ? AspaTable::none() : session.aspas;
    }
  }
  return rule;
}

std::optional<std::string_view> fault_of_peer(const Changes& changes, Asn peer, Asn own_asn) {
  for (const auto& fields : changes.add_with_peer.standard) {
    if (!community_of(fields, peer))
      return "does not fit a standard community, or makes a well-known one; use a large community";
  }
  for (const auto& fields : changes.add_with_peer.large) {
    if (!community_of(fields, peer, own_asn)) return "makes a community that Kestrel reserves";
  }
  for (const ExtendedPattern& form : changes.add_extended_with_peer) {
    if (!form.value(peer)) return "does not fit an extended community; use a large community";
  }
  return std::nullopt;
}

}  // namespace kestrel
