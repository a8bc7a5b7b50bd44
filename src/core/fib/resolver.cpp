#include "core/fib/resolver.hpp"

namespace kestrel {

void Resolver::add_source(Slot source, const Address& address, const std::string& interface) {
  sources_[source] = {address, interface};
}

void Resolver::remove_source(Slot source) {
  sources_.erase(source);
  forget_hops(source);
}

bool Resolver::forget_surplus(Slot source, std::size_t routes) {
  constexpr std::size_t spare_hops = 4096;
  const auto found = sources_.find(source);
  if (found == sources_.end() || found->second.known_hops <= 2 * routes + spare_hops) return false;
  found->second.known_hops = 0;
  forget_hops(source);
  return true;
}

void Resolver::forget_hops(Slot source) {
  std::erase_if(known_, [&](const auto& entry) { return entry.first.source == source; });
}

std::optional<Gateway> Resolver::gateway(const OfferedHop& hop) {
  if (!has_source(hop.source)) return {};
  const auto [entry, is_new] = known_.try_emplace(hop);
  if (is_new) {
    entry->second = resolve(hop);
    ++sources_.at(hop.source).known_hops;
  }
  return entry->second;
}

std::vector<Slot> Resolver::refresh() {
  std::vector<Slot> affected;
  for (auto& [hop, gateway] : known_) {
    const bool did_resolve = gateway.has_value();
    gateway = resolve(hop);
    const bool is_listed = !affected.empty() && affected.back() == hop.source;
    if (gateway.has_value() != did_resolve && !is_listed) affected.push_back(hop.source);
  }
  return affected;
}

std::optional<Gateway> Resolver::resolve(const OfferedHop& hop) const {
  const Neighbor& neighbor = sources_.at(hop.source);
  return view_.resolve(hop.address, hop.link_local,
                       view_.link_of(neighbor.address, neighbor.interface));
}

}  // namespace kestrel
