// The part of NexthopPool that deals with the paths and objects of an earlier run.

#include "core/fib/nexthop_pool.hpp"

namespace kestrel {

void NexthopPool::inherit(std::span<const InheritedPath> paths, std::vector<NexthopId> objects) {
  assert(paths_.size() == std::to_underlying(first_inherited));
  for (const InheritedPath& path : paths) {
    inherited_.push_back(path);
    paths_.push_back({.object = inline_nexthop, .alive = !path.gateways.empty(), .is_open = false});
  }
  for (const NexthopId id : objects) ids_.reserve(id);
  inherited_objects_ = std::move(objects);
}

bool NexthopPool::is_any_inherited_in_use() const {
  return std::ranges::any_of(
      std::span{paths_}.subspan(std::to_underlying(first_inherited), inherited_.size()),
      [](const Path& path) { return path.users > 0; });
}

bool NexthopPool::inherited_leads_to(PathId id, const OfferedHops& wanted) const {
  const auto is_wanted = [&](const Gateway& gateway) {
    return std::ranges::any_of(
        wanted, [&](const OfferedHop& hop) { return resolver_.gateway(hop) == gateway; });
  };
  const auto& [gateways, group, leaver] = inherited_[index_of_inherited(id)];
  return at(id).alive && !leaving_.contains(leaver) && std::ranges::all_of(gateways, is_wanted);
}

bool NexthopPool::doubt_inherited(std::optional<unsigned> interface) {
  bool has_routes = false;
  for (std::size_t index = 0; index < inherited_.size(); ++index) {
    if (interface &&
        std::ranges::count(inherited_[index].gateways, *interface, &Gateway::interface) == 0)
      continue;
    Path& path = paths_[std::to_underlying(first_inherited) + index];
    has_routes |= std::exchange(path.alive, false) && path.users > 0;
  }
  return has_routes;
}

bool NexthopPool::remove_inherited_member(NexthopId id) {
  if (std::erase(inherited_objects_, id) == 0) return false;
  failovers_.push_back({.action = NexthopRequest::Action::remove, .id = id, .is_inherited = true});
  leaving_.insert(id);
  return true;
}

void NexthopPool::narrow_inherited(PathId id, const std::vector<Gateway>& members,
                                   NexthopId leaver) {
  InheritedPath& path = inherited_[index_of_inherited(id)];
  const auto is_gone = [&](const Gateway& one) { return std::ranges::count(members, one) == 0; };
  if (std::erase_if(path.gateways, is_gone) == 0) return;
  path.leaver = leaver;
  if (path.gateways.empty()) path.gateways = members;  // the backup
}

// Their ids stay reserved. They may be the next in turn, and so be reused before they are removed.
std::vector<NexthopRequest> NexthopPool::take_inherited_removals() {
  std::vector<NexthopRequest> requests;
  for (const NexthopId id : std::exchange(inherited_objects_, {}))
    requests.push_back({.action = NexthopRequest::Action::remove, .id = id, .is_inherited = true});
  return requests;
}

}  // namespace kestrel
