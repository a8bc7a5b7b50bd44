#pragma once

#include <optional>

#include "lab/forwarding/forwarding_check.hpp"
#include "lab/network/network.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel::lab {

// Every router has a network namespace that forwards, and every session a veth pair. A member's
// prefixes are local addresses of its routers, so packets for them end there.
class VethNetwork : public Network {
 public:
  VethNetwork(const Scenario& scenario, std::filesystem::path folder);

  [[nodiscard]] Wire wire(RouterIndex router, const Link& link) const override;
  [[nodiscard]] std::uint16_t bfd_port(RouterIndex /*router*/) const override { return 0; }
  [[nodiscard]] int namespace_of(RouterIndex router) const override {
    return namespaces_[router].descriptor();
  }
  void silence(const Ways& ways, bool silent) override;
  UnixTime reset(const Sessions& sessions) override;
  void limit_rate(SessionIndex session, RouterIndex sender,
                  std::uint64_t bytes_per_second) override;
  [[nodiscard]] DelayLine* delay_line() override { return line_ ? &*line_ : nullptr; }

  [[nodiscard]] bool forwards() const override { return true; }
  void router_killed(RouterIndex router) override;
  ForwardingResult check_forwarding(const Oracle& oracle,
                                    const std::vector<RouterIndex>& kestrels) override {
    return check_->run(oracle, kestrels);
  }

 private:
  void start_delay_line();
  void run(RouterIndex router, const std::string& program, const std::string& commands) const;
  [[nodiscard]] std::string cable_commands(RouterIndex router) const;
  [[nodiscard]] std::string address_commands(RouterIndex router) const;
  void set_neighbor(WayIndex way, bool silent);

  const Scenario& scenario_;
  std::filesystem::path folder_;
  std::vector<Namespace> namespaces_;
  std::vector<kernel::Netlink> netlinks_;
  std::optional<DelayLine> line_;
  std::optional<ForwardingCheck> check_;
};

}  // namespace kestrel::lab
