// The part of NexthopPool that deals with latched paths.

#include "core/fib/nexthop_pool.hpp"

namespace kestrel {

bool NexthopPool::is_latched_without_backup(PathId id) const {
  return is_latched(id) && !at(id).hops.is_group();
}

const OfferedHop& NexthopPool::choose_among(PathId id, const OfferedHops& wanted) const {
  const Hop* backup = at(id).hops.backup();
  const bool is_wanted = backup != nullptr && std::ranges::count(wanted, backup->name) > 0;
  return is_wanted ? backup->name : wanted.front();
}

bool NexthopPool::can_tip(PathId id, const OfferedHop& to) {
  const Path& path = at(id);
  if (!is_latched(id) || path.tip != Tip::none) return false;
  const Hop& primary = *path.hops.all.front();
  if (const Hop* backup = path.hops.backup()) return backup->alive && backup->name == to;
  if (suspects_.contains(to.source) || (primary.alive && primary.name == to)) return false;
  const std::optional<Gateway> gateway = resolver_.gateway(to);
  // IPv6 routes may be on the path, and Linux gives them no IPv4 gateway.
  return gateway && gateway->address.family() == primary.gateway.address.family();
}

void NexthopPool::tip(PathId id, const OfferedHop& to) {
  close(id);
  Path& path = at(id);
  path.tip = Tip::asked;
  if (path.hops.is_group()) {
    failovers_.push_back({NexthopRequest::Action::remove, path.latch});
    return;
  }
  const std::shared_ptr<Hop> hop = hop_for(to);
  ++hop->paths;
  release(std::exchange(path.hops.all.front(), hop));
  failovers_.push_back({NexthopRequest::Action::set_gateway, path.latch, hop->gateway});
}

void NexthopPool::drop_if_stranded(PathId id) {
  if (is_latched_without_backup(id) && !at(id).hops.all.front()->alive) drop_path(id);
}

// Returns whether it was a tip.
bool NexthopPool::confirm_tip(const NexthopRequest& request) {
  const PathId id = path_with_latch(request.id);
  if (id == PathId::none || at(id).tip != Tip::asked) return false;
  Path& path = at(id);
  const bool is_the_tip = path.hops.is_group() ? request.action == NexthopRequest::Action::remove
                                               : request.gateway == path.hops.all.front()->gateway;
  if (is_the_tip) path.tip = path.hops.is_group() ? Tip::done : Tip::none;
  return is_the_tip;
}

// Someone else has removed or overwritten it. In a group, that is a tip that nobody wanted.
void NexthopPool::lose_latch(PathId id) {
  if (!at(id).hops.is_group()) {
    drop_path(id);
  } else if (at(id).tip == Tip::none) {
    tip(id, at(id).hops.backup()->name);
  }
}

// A group's latch would keep the dead gateway in it. One without a backup may stay for a tip.
void NexthopPool::follow_lost_primaries(Stranded stranded) {
  for (const PathId id : std::vector(latched_.begin(), latched_.end())) {
    const Path& path = at(id);
    if (path.hops.all.front()->alive) continue;
    close(id);
    if (path.hops.is_group()) {
      remove_latch(id);
    } else if (stranded == Stranded::dropped) {
      drop_path(id);
    }
  }
}

void NexthopPool::remove_latch(PathId id) {
  if (latched_.erase(id) == 0) return;
  note_room(latched_.size(), most_latches);
  const Path& path = at(id);
  if (!path.hops.is_group() || path.tip == Tip::none) removals_.push_back(path.latch);
}

PathId NexthopPool::path_with_latch(NexthopId object) const {
  const auto found =
      std::ranges::find(latched_, object, [this](PathId id) { return at(id).latch; });
  return found == latched_.end() ? PathId::none : *found;
}

}  // namespace kestrel
