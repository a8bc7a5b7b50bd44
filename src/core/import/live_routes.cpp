#include "core/import/live_routes.hpp"

#include <utility>

namespace kestrel {

void LiveRoutes::set_host_routes(LiveRouteMap routes) {
  for (const auto& [prefix, route] : from_host_) {
    if (!routes.contains(prefix)) note_change(prefix);
  }
  for (const auto& [prefix, route] : routes) {
    const auto old = from_host_.find(prefix);
    if (old == from_host_.end() || old->second.attributes != route.attributes) note_change(prefix);
  }
  from_host_ = std::move(routes);
}

SharedLiveRoute LiveRoutes::make_route(Attributes attributes) {
  return std::make_shared<const LiveRoute>(LiveRoute{std::move(attributes), "kestrelctl announce"});
}

OwnAnnouncement LiveRoutes::make_announcement(Attributes attributes, Instant lease_ends) {
  return {make_route(std::move(attributes)),
          lease_ends == never ? nullptr : std::make_shared<Lease>(lease_ends)};
}

void LiveRoutes::set_end(Lease& opened, Instant end) {
  auto entry = leases_.extract(opened);
  opened.ends = end;
  if (entry.empty()) return;
  entry.key() = opened;
  leases_.insert(std::move(entry));
}

void LiveRoutes::extend_leases(Duration pause) {
  std::set<Lease*> distinct;
  for (const auto& [prefix, announcement] : announced_) {
    if (announcement.lease_ends() != never) distinct.insert(announcement.lease.get());
  }
  for (Lease* lease : distinct) lease->ends += pause;
  for (auto& [lease, prefixes] : std::exchange(leases_, {}))
    leases_[{lease.ends == never ? never : lease.ends + pause, lease.number}] = std::move(prefixes);
}

void LiveRoutes::release(const Prefix& prefix, const Lease& lease) {
  const auto entry = leases_.find(lease);
  entry->second.erase(prefix);
  if (entry->second.empty()) leases_.erase(entry);
}

bool LiveRoutes::announce(const Prefix& prefix, OwnAnnouncement announcement) {
  OwnAnnouncement& held = announced_[prefix];
  const bool has_changed = !held.route || held.route->attributes != announcement.route->attributes;
  if (has_changed && held.route && observer_) observer_(prefix);
  if (held.lease) release(prefix, *held.lease);
  if (announcement.lease) {
    leases_[*announcement.lease].insert(prefix);
    if (!held.lease) ++leases_begun_;
  }
  held = std::move(announcement);
  if (has_changed) note_change(prefix);
  return has_changed;
}

bool LiveRoutes::withdraw(const Prefix& prefix) {
  const auto entry = announced_.find(prefix);
  if (entry == announced_.end()) return false;
  if (observer_) observer_(prefix);
  if (const auto& lease = entry->second.lease) release(prefix, *lease);
  announced_.erase(entry);
  note_change(prefix);
  return true;
}

std::vector<Prefix> LiveRoutes::expire(Instant now) {
  std::vector<Prefix> expired;
  constexpr std::size_t most = 4096;
  while (next_expiry() <= now && expired.size() < most)
    withdraw(expired.emplace_back(*leases_.begin()->second.begin()));
  return expired;
}

Prefix LiveRoutes::take_change() {
  if (changed_.size() == 1) ++times_caught_up_;
  return changed_.extract(changed_.begin()).value();
}

const LiveRoute* LiveRoutes::find(const Prefix& prefix) const {
  if (const auto found = announced_.find(prefix); found != announced_.end())
    return found->second.route.get();
  const auto found = from_host_.find(prefix);
  return found == from_host_.end() ? nullptr : &found->second;
}

Instant LiveRoutes::lease_ends(const Prefix& prefix) const {
  return is_leased(prefix) ? announced_.at(prefix).lease_ends() : never;
}

bool LiveRoutes::is_leased(const Prefix& prefix) const {
  const auto found = announced_.find(prefix);
  return found != announced_.end() && found->second.lease;
}

}  // namespace kestrel
