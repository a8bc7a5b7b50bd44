#include "forwarding/resolver.hpp"

namespace kestrel {

void Resolver::add_source(Slot source, const Address& address, const std::string& interface) {
  sources_[source] = {address, interface};
}

void Resolver::remove_source(Slot source) {
  sources_.erase(source);
  std::erase_if(known_, [&](const auto& entry) { return entry.first.source == source; });
}

std::optional<Gateway> Resolver::gateway(const OfferedHop& hop) {
  if (!has_source(hop.source)) return {};
  const auto [entry, is_new] = known_.try_emplace(hop);
  if (is_new) entry->second = resolve(hop);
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
