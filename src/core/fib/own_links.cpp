#include "core/fib/own_links.hpp"

#include <algorithm>

namespace kestrel {

OwnLinks::OwnLinks(const NetworkView& view, const std::vector<Address>& neighbors) {
  for (const LinkAddress& address : view.addresses()) {
    if (view.is_connected(address)) subnets_.insert(address.subnet);
  }
  std::set<Prefix> all = subnets_;
  for (const Address& neighbor : neighbors) {
    const std::optional<NetworkView::Match> match = view.route_to(neighbor, Defaults::ignored);
    if (!match || match->gateway.address != neighbor) continue;
    neighbors_[neighbor] = match->prefix.length();
    all.insert(match->prefix);
  }
  for (const Prefix& prefix : all) {
    if (outermost_.empty() || !outermost_.back().contains(prefix)) outermost_.push_back(prefix);
  }
}

bool OwnLinks::contain(const Prefix& prefix) const {
  const auto after = std::ranges::upper_bound(outermost_, prefix);
  return after != outermost_.begin() && std::prev(after)->contains(prefix);
}

OwnLinks::Overlap OwnLinks::overlap(const Prefix& prefix,
                                    const std::optional<Address>& next_hop) const {
  if (!next_hop || subnets_.contains(prefix)) return Overlap::covered;
  for (auto neighbor = neighbors_.lower_bound(prefix.address());
       neighbor != neighbors_.end() && prefix.contains(Prefix::host(neighbor->first)); ++neighbor) {
    if (prefix.length() < neighbor->second) continue;
    return prefix == Prefix::host(*next_hop) ? Overlap::covered : Overlap::hijack;
  }
  return Overlap::none;
}

std::set<Prefix> OwnLinks::changes_since(const OwnLinks& before) const {
  std::set<Prefix> changed;
  std::ranges::set_symmetric_difference(subnets_, before.subnets_,
                                        std::inserter(changed, changed.end()));
  std::vector<std::pair<Address, unsigned>> neighbors;
  std::ranges::set_symmetric_difference(neighbors_, before.neighbors_,
                                        std::back_inserter(neighbors));
  for (const auto& [neighbor, shortest] : neighbors) {
    for (unsigned length = shortest; length <= address_bits(neighbor.family()); ++length)
      changed.emplace(neighbor, length);
  }
  return changed;
}

}  // namespace kestrel
