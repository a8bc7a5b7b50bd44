#include "core/fib/nexthop_pool.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel {

using enum NexthopRequest::Action;

namespace {

constexpr auto is_alive = [](const auto& hop) { return hop->alive; };

bool is_among(const OfferedHops& hops, const OfferedHop& hop) {
  return std::ranges::find(hops, hop) != hops.end();
}

}  // namespace

PathId NexthopPool::path_for(const OfferedHops& sharers, const std::optional<OfferedHop>& backup) {
  Team hops{{hop_for(sharers.front())}};
  if (!hops.all.front()) return PathId::none;
  const auto enlist = [&](const OfferedHop& name) {
    if (auto hop = refused_.contains(name) ? nullptr : hop_for(name))
      hops.all.push_back(std::move(hop));
  };
  std::for_each(sharers.begin() + 1, sharers.end(), enlist);
  std::ranges::sort(hops.all, {}, &Hop::name);
  hops.sharer_count = hops.all.size();
  if (backup) enlist(*backup);
  const auto [entry, is_new] = path_ids_.try_emplace(hops);
  if (!is_new) return entry->second;

  if (free_paths_.empty()) {
    free_paths_.push_back(PathId{static_cast<std::uint32_t>(paths_.size())});
    paths_.emplace_back();
  }
  const PathId id = entry->second = free_paths_.back();
  free_paths_.pop_back();
  at(id) = {.hops = hops, .object = hops.is_group() ? ids_.take() : hops.all.front()->alone};
  for (const std::shared_ptr<Hop>& hop : hops.all) ++hop->paths;
  if (hops.is_group()) unwritten_groups_.push_back(id);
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
  if (id <= PathId::unreachable) return id != PathId::none;
  return at(id).alive && std::ranges::any_of(at(id).hops.all, is_alive);
}

bool NexthopPool::is_whole(PathId id) const {
  return at(id).alive && std::ranges::all_of(at(id).hops.all, is_alive);
}

bool NexthopPool::leads_to(PathId id, const OfferedHops& wanted) const {
  const auto is_wanted = [&](const auto& hop) { return hop->alive && is_among(wanted, hop->name); };
  return id > PathId::unreachable && at(id).alive &&
         std::ranges::all_of(at(id).hops.sharers(), is_wanted);
}

bool NexthopPool::fell_back_to(PathId id, const OfferedHops& wanted) const {
  const Team& hops = at(id).hops;
  if (!at(id).alive || std::ranges::all_of(hops.sharers(), is_alive)) return false;
  const auto is_wanted_or_gone = [&](const auto& hop) {
    return hop->alive ? is_among(wanted, hop->name) : !leaving_.contains(hop->member);
  };
  if (!std::ranges::all_of(hops.sharers(), is_wanted_or_gone)) return false;
  if (std::ranges::any_of(hops.sharers(), is_alive)) return true;
  const Hop* backup = hops.backup();
  return backup != nullptr && backup->alive && is_among(wanted, backup->name);
}

bool NexthopPool::is_worth_replacing(PathId id) const {
  return id > PathId::unreachable &&
         !(at(id).alive && std::ranges::all_of(at(id).hops.sharers(), is_alive));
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
    const Team& hops = at(group).hops;
    const std::size_t blameless = hops.sharer_count == 1 ? 1 : 0;
    if (std::ranges::all_of(hops.all, is_alive)) {
      for (const auto& hop : hops.all | std::views::drop(blameless)) refused_.insert(hop->name);
    }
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
  if (path.hops.is_group()) removals_.push_back(path.object);
}

PathId NexthopPool::group_with(NexthopId object) const {
  for (const auto& [hops, id] : path_ids_) {
    if (hops.is_group() && at(id).object == object) return id;
  }
  return PathId::none;
}

bool NexthopPool::has_requests() const {
  return !maybe_unused_.empty() || !failovers_.empty() || !removals_.empty() ||
         !unwritten_hops_.empty() || !unwritten_groups_.empty() || !probes_.empty();
}

void NexthopPool::collect() {
  for (const PathId id : std::exchange(maybe_unused_, {})) {
    if (at(id).users > 0 || at(id).hops.all.empty()) continue;
    drop_path(id);
    const Team hops = std::exchange(at(id), {}).hops;
    free_paths_.push_back(id);
    for (const std::shared_ptr<Hop>& hop : hops.all) {
      if (--hop->paths > 0 || !std::exchange(hop->alive, false)) continue;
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
    const Path& path = at(id);
    if (path.alive && path.hops.is_group() && std::ranges::all_of(path.hops.all, is_alive))
      requests.push_back(group_request(path));
  }
  for (const Gateway& gateway : std::exchange(probes_, {})) {
    requests.push_back({set_gateway, ids_.take(), gateway});
    request_removal(requests.back().id, requests);
  }
  return requests;
}

NexthopRequest NexthopPool::group_request(const Path& path) {
  NexthopRequest request{set_group, path.object};
  for (const std::shared_ptr<Hop>& hop : path.hops.sharers())
    request.sharers.push_back(hop->member);
  if (const Hop* backup = path.hops.backup()) request.backup = backup->member;
  return request;
}

void NexthopPool::request_removal(NexthopId id, std::vector<NexthopRequest>& requests) {
  requests.push_back({remove, id});
  ids_.give_back(id);
}

}  // namespace kestrel
