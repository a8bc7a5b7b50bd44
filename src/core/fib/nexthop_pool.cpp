#include "core/fib/nexthop_pool.hpp"

#include <utility>

namespace kestrel {

using enum NexthopRequest::Action;

PathId NexthopPool::path_for(const OfferedHop& primary, const std::optional<OfferedHop>& backup) {
  Pairing hops{hop_for(primary), nullptr};
  if (!hops.first) return PathId::none;
  if (backup && !refused_.contains(*backup)) hops.second = hop_for(*backup);
  const auto [entry, is_new] = path_ids_.try_emplace(hops);
  if (!is_new) return entry->second;

  if (free_paths_.empty()) {
    free_paths_.push_back(PathId{static_cast<std::uint32_t>(paths_.size())});
    paths_.emplace_back();
  }
  const PathId id = entry->second = free_paths_.back();
  free_paths_.pop_back();
  at(id) = {.hops = hops, .object = hops.second ? ids_.take() : hops.first->alone};
  ++hops.first->paths;
  if (hops.second) {
    ++hops.second->paths;
    unwritten_groups_.push_back(id);
  }
  maybe_unused_.push_back(id);
  return id;
}

std::shared_ptr<NexthopPool::Hop> NexthopPool::hop_for(const OfferedHop& name) {
  if (const auto found = hops_.find(name); found != hops_.end()) return found->second;
  const std::optional<Gateway> gateway = resolver_.gateway(name);
  if (!gateway || suspects_.contains(name.source)) return nullptr;
  auto hop = std::make_shared<Hop>(Hop{name, *gateway, ids_.take(), ids_.take()});
  hops_.emplace(name, hop);
  unwritten_hops_.push_back(hop);
  return hop;
}

void NexthopPool::release(PathId id) {
  if (--at(id).users == 0 && id > PathId::unreachable) maybe_unused_.push_back(id);
}

bool NexthopPool::holds_routes(PathId id) const {
  if (id <= PathId::unreachable) return id == PathId::unreachable;
  const auto& [primary, backup] = at(id).hops;
  return at(id).alive && (primary->alive || (backup && backup->alive));
}

bool NexthopPool::leads_to(PathId id, const OfferedHop& hop) const {
  const Hop* primary = at(id).hops.first.get();
  return at(id).alive && primary != nullptr && primary->alive && primary->name == hop;
}

bool NexthopPool::fell_back_to(PathId id, const OfferedHop& hop) const {
  const auto& [primary, backup] = at(id).hops;
  return at(id).alive && backup && backup->alive && !primary->alive &&
         !leaving_.contains(primary->member) && backup->name == hop;
}

bool NexthopPool::is_worth_replacing(PathId id) const {
  const Path& path = at(id);
  const Hop* primary = path.hops.first.get();
  return primary != nullptr && !(path.alive && primary->alive);
}

void NexthopPool::lose_source(Slot source) {
  lose_hops([&](const Hop& hop) { return hop.name.source == source; });
  std::erase_if(refused_, [&](const OfferedHop& hop) { return hop.source == source; });
  suspects_.erase(source);
}

bool NexthopPool::set_suspect(Slot source, bool is_suspect) {
  if (!is_suspect) return suspects_.erase(source) > 0;
  lose_hops([&](const Hop& hop) { return hop.name.source == source; });
  return suspects_.insert(source).second;
}

bool NexthopPool::lose_interface(unsigned interface) {
  return lose_hops([&](const Hop& hop) { return hop.gateway.interface == interface; });
}

bool NexthopPool::lose_object(NexthopId id) {
  if (const PathId group = group_with(id); group != PathId::none) {
    drop_path(group);
    return true;
  }
  return lose_hops([&](const Hop& hop) { return hop.alone == id || hop.member == id; });
}

bool NexthopPool::follow_resolver() {
  refused_.clear();
  for (const auto& [name, hop] : hops_) {
    const Gateway gateway = resolver_.gateway(name).value_or(hop->gateway);
    if (std::exchange(hop->gateway, gateway) != gateway) unwritten_hops_.push_back(hop);
  }
  return lose_hops([&](const Hop& hop) { return !resolver_.gateway(hop.name); });
}

bool NexthopPool::note_outcome(const NexthopRequest& request, bool refused) {
  if (request.action == remove) return leaving_.erase(request.id) > 0;
  if (!refused) return false;
  if (const PathId group = group_with(request.id); group != PathId::none) {
    const auto& [primary, backup] = at(group).hops;
    if (primary->alive && backup->alive) refused_.insert(backup->name);
  }
  return lose_object(request.id);
}

void NexthopPool::doubt_all() {
  for (const auto& [name, hop] : hops_) unwritten_hops_.push_back(hop);
  for (const auto& [hops, id] : path_ids_) unwritten_groups_.push_back(id);
}

bool NexthopPool::lose_hops(const std::function<bool(const Hop&)>& is_lost) {
  return 0 < std::erase_if(hops_, [&](const auto& entry) {
           Hop& hop = *entry.second;
           if (!is_lost(hop)) return false;
           hop.alive = false;
           failovers_.push_back(hop.member);
           leaving_.insert(hop.member);
           removals_.push_back(hop.alone);
           return true;
         });
}

void NexthopPool::drop_path(PathId id) {
  Path& path = at(id);
  if (!std::exchange(path.alive, false)) return;
  path_ids_.erase(path.hops);
  if (path.hops.second) removals_.push_back(path.object);
}

PathId NexthopPool::group_with(NexthopId object) const {
  for (const auto& [hops, id] : path_ids_) {
    if (hops.second && at(id).object == object) return id;
  }
  return PathId::none;
}

bool NexthopPool::has_requests() const {
  return !maybe_unused_.empty() || !failovers_.empty() || !removals_.empty() ||
         !unwritten_hops_.empty() || !unwritten_groups_.empty() || !probes_.empty();
}

void NexthopPool::collect() {
  for (const PathId id : std::exchange(maybe_unused_, {})) {
    if (at(id).users > 0 || !at(id).hops.first) continue;
    drop_path(id);
    const Pairing hops = std::exchange(at(id), {}).hops;
    free_paths_.push_back(id);
    for (Hop* hop : {hops.first.get(), hops.second.get()}) {
      if (hop == nullptr || --hop->paths > 0 || !std::exchange(hop->alive, false)) continue;
      removals_.insert(removals_.end(), {hop->member, hop->alone});
      hops_.erase(hop->name);
    }
  }
}

std::vector<NexthopRequest> NexthopPool::take_failovers() {
  std::vector<NexthopRequest> requests;
  for (const NexthopId id : std::exchange(failovers_, {})) request_removal(id, requests);
  return requests;
}

std::vector<NexthopRequest> NexthopPool::take_requests() {
  std::vector<NexthopRequest> requests;
  for (const NexthopId id : std::exchange(removals_, {})) request_removal(id, requests);
  for (const std::shared_ptr<Hop>& hop : std::exchange(unwritten_hops_, {})) {
    if (!hop->alive) continue;
    // With the carrier, the kernel drops a link's objects newest first. So the groups move before
    // the walk there too.
    requests.push_back({set_gateway, hop->alone, hop->gateway});
    requests.push_back({set_gateway, hop->member, hop->gateway});
  }
  for (const PathId id : std::exchange(unwritten_groups_, {})) {
    const auto& [primary, backup] = at(id).hops;
    if (!at(id).alive || !backup || !primary->alive || !backup->alive) continue;
    requests.push_back({set_group, at(id).object, {}, primary->member, backup->member});
  }
  for (const Gateway& gateway : std::exchange(probes_, {})) {
    requests.push_back({set_gateway, ids_.take(), gateway});
    request_removal(requests.back().id, requests);
  }
  return requests;
}

void NexthopPool::request_removal(NexthopId id, std::vector<NexthopRequest>& requests) {
  requests.push_back({remove, id});
  ids_.give_back(id);
}

}  // namespace kestrel
