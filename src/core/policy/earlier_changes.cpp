#include "core/policy/earlier_changes.hpp"

namespace kestrel {
namespace {

bool adds_one_of(const Changes& changes, const CommunitySet& set) {
  const auto is_in_set = [&](const auto& community) { return set.contains(community); };
  return !changes.add_with_peer.empty() ||
         std::ranges::any_of(changes.add_communities, is_in_set) ||
         std::ranges::any_of(changes.add_large_communities, is_in_set);
}

// Only an addition can satisfy an `if`, and only a removal an `unless`.
bool may_satisfy_by_communities(const Changes& changes, const Condition& condition) {
  if (std::holds_alternative<match::HasExtendedCommunity>(condition.test)) {
    return changes.adds_extended() ||  // a bandwidth also removes the one before
           (!condition.expected &&
            (!changes.drop_attributes.empty() || !changes.remove_extended.empty()));
  }
  if (!condition.expected) return !changes.remove_communities.empty();
  if (const auto* has = std::get_if<match::HasCommunity>(&condition.test))
    return adds_one_of(changes, has->any_of);
  return std::ranges::any_of(std::get<match::HasAllCommunities>(condition.test).each_of,
                             [&](const CommunitySet& set) { return adds_one_of(changes, set); });
}

}  // namespace

bool EarlierChanges::may_satisfy(const Condition& condition) const {
  return std::ranges::any_of(all_, [&](const Changes* changes) {
    switch (condition.reads()) {
      case RoutePart::prefix:
      case RoutePart::giver:
        return false;
      case RoutePart::path:
        return changes->prepend > 0;
      case RoutePart::communities:
        return may_satisfy_by_communities(*changes, condition);
      case RoutePart::med:
        return changes->touches_med();
      case RoutePart::next_hop:
        return changes->next_hop != NextHopChoice::usual;
    }
    return true;
  });
}

}  // namespace kestrel
