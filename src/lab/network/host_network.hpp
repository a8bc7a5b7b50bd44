#pragma once

#include "lab/network/loopback_network.hpp"
#include "lab/scenario/conditions.hpp"

namespace kestrel::lab {

// One host's part of an exchange that spans several. A host has one address, so each end of a
// session between hosts listens on a port of its own, and that port names the session. Sessions
// within the host use loopback.
class HostNetwork : public Network {
 public:
  HostNetwork(const Conditions& conditions, std::vector<Address> hosts, HostIndex own);

  [[nodiscard]] Wire wire(RouterIndex router, const Link& link) const override;
  [[nodiscard]] std::uint16_t bfd_port(RouterIndex router) const override {
    return bfd_ports_[router];
  }
  [[nodiscard]] std::uint64_t bytes_from_other_hosts() override;
  void silence(const Ways& ways, bool silent) override;
  UnixTime reset(const Sessions& sessions) override;
  void limit_rate(SessionIndex session, RouterIndex sender,
                  std::uint64_t bytes_per_second) override;

 private:
  [[nodiscard]] const Address& address_of(RouterIndex router) const {
    return hosts_[conditions_.host_of(router)];
  }
  // The sessions with exactly this many ends on our host.
  [[nodiscard]] Sessions with_own_ends(const Sessions& sessions, int ends) const;

  const Conditions& conditions_;
  const Scenario& scenario_;
  std::vector<Address> hosts_;
  HostIndex own_;
  std::string table_;
  std::vector<std::uint16_t> bfd_ports_;
  std::map<std::pair<SessionIndex, RouterIndex>, Endpoint> listeners_;
  LoopbackNetwork loopback_;
  Firewall firewall_;
};

// The IPv4 address of a host, given by name or number.
Address resolve_host(const std::string& name);

}  // namespace kestrel::lab
