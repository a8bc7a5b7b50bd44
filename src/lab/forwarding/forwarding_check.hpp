#pragma once

#include "lab/forwarding/traffic.hpp"
#include "lab/network/network.hpp"

namespace kestrel::lab {

// Checks a converged exchange where it counts: in every kernel, and with real packets.
class ForwardingCheck {
 public:
  ForwardingCheck(const Scenario& scenario, const std::vector<Namespace>& namespaces)
      : scenario_{scenario},
        namespaces_{namespaces},
        destinations_{scenario},
        traffic_{scenario, destinations_, namespaces} {}

  ForwardingResult run(const Oracle& oracle, const std::vector<RouterIndex>& kestrels);

 private:
  std::vector<Flow> choose_flows(const Conditions& conditions);
  // Where each flow's packet arrived.
  [[nodiscard]] std::vector<RouterIndex> probe(const std::vector<Flow>& flows) const;
  // How many packets have run out of hops so far, in all routers.
  [[nodiscard]] std::uint64_t expired_packets() const;

  const Scenario& scenario_;
  const std::vector<Namespace>& namespaces_;
  Destinations destinations_;
  Traffic traffic_;
  std::size_t runs_ = 0;
};

}  // namespace kestrel::lab
