// The part of NexthopPool that keeps flows in place when a route's ECMP set changes.

#include "core/fib/nexthop_pool.hpp"
#include "core/policy/fingerprint.hpp"

namespace kestrel {

NexthopPool::Layout NexthopPool::layout_after(Layout layout, const Team& hops) {
  Fingerprint hash;
  hash.add(layout);
  for (const std::shared_ptr<Hop>& hop : hops.ecmp_set()) hash.add(hop->member, hop->alive);
  for (const std::uint8_t weight : hops.weights) hash.add(weight);
  return Layout{hash.value()};
}

NexthopId NexthopPool::sharing_group_of(PathId id) const {
  if (is_inherited(id)) {
    const InheritedPath& path = inherited_[index_of_inherited(id)];
    return path.gateways.size() > 1 ? path.group : no_nexthop;
  }
  return at(id).alive && at(id).hops.ecmp_size > 1 ? at(id).object : no_nexthop;
}

bool NexthopPool::has_unwritten_modeled_group() const {
  return std::ranges::any_of(unwritten_groups_,
                             [this](PathId id) { return at(id).descent.model != no_nexthop; });
}

// Each further group is a further walk of the table when all its members go.
bool NexthopPool::can_afford_another_layout(Slot payer) {
  const std::size_t groups = spending_[payer].groups;
  return groups < most_groups / 2 && groups * routes_at_review_ < most_routes_walked;
}

NexthopPool::Descent NexthopPool::choose_layout(Team& hops, PathId before, Slot payer) {
  hops.layout = Layout::fresh;
  const auto first = path_ids_.lower_bound(hops);
  const bool has_any = first != path_ids_.end() && first->first.has_members_of(hops);
  const NexthopId model = sharing_group_of(before);
  if (model == no_nexthop) {
    if (has_any) hops.layout = first->first.layout;
    return {};
  }
  const Path& old = at(before);
  Descent descent{model, old.hops.layout};
  const bool has_same_members = std::ranges::equal(old.hops.ecmp_set(), hops.ecmp_set());
  descent.is_reweighed = has_same_members && old.hops.weights != hops.weights;
  if (is_inherited(before)) {
    Fingerprint hash;
    hash.add(model, inherited_[index_of_inherited(before)].gateways.size());
    hops.layout = Layout{hash.value()};
  } else if (has_same_members && !descent.is_reweighed) {
    hops.layout = old.hops.layout;
    descent = {hops.layout == Layout::fresh ? no_nexthop : model, old.descent.layout};
  } else {
    // To undo a change moves only the flows that it moved, and brings parted routes together again.
    hops.layout = old.descent.layout;
    const bool undoes = layout_after(hops.layout, hops) == old.hops.layout &&
                        std::ranges::all_of(old.hops.ecmp_set(), &Hop::alive);
    if (!undoes || !path_ids_.contains(hops)) hops.layout = layout_after(old.hops.layout, old.hops);
  }
  if (path_ids_.contains(hops)) return descent;
  const bool must_hurry =
      descent.model != no_nexthop && ++modeled_in_haste_ > most_modeled_in_haste;
  if (must_hurry || (has_any && !can_afford_another_layout(payer))) {
    hops.layout = has_any ? first->first.layout : Layout::fresh;
    return {};
  }
  return descent;
}

}  // namespace kestrel
