#include "core/import/live_routes.hpp"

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

bool LiveRoutes::announce(const Prefix& prefix, Attributes attributes, Instant lease_ends) {
  const auto [entry, is_new] = announced_.try_emplace(prefix);
  LiveRoute& route = entry->second;
  const bool has_changed = is_new || route.attributes != attributes;
  if (leases_.erase({route.lease_ends, prefix}) == 0 && lease_ends != never) ++leases_begun_;
  if (lease_ends != never) leases_.emplace(lease_ends, prefix);
  route = {std::move(attributes), "kestrelctl announce", lease_ends};
  if (has_changed) note_change(prefix);
  return has_changed;
}

bool LiveRoutes::withdraw(const Prefix& prefix) {
  const auto entry = announced_.extract(prefix);
  if (entry.empty()) return false;
  leases_.erase({entry.mapped().lease_ends, prefix});
  note_change(prefix);
  return true;
}

std::vector<Prefix> LiveRoutes::expire(Instant now) {
  std::vector<Prefix> expired;
  while (next_expiry() <= now) withdraw(expired.emplace_back(leases_.begin()->second));
  return expired;
}

const LiveRoute* LiveRoutes::find(const Prefix& prefix) const {
  for (const LiveRouteMap* routes : {&announced_, &from_host_}) {
    if (const auto found = routes->find(prefix); found != routes->end()) return &found->second;
  }
  return nullptr;
}

}  // namespace kestrel
