#pragma once

#include <optional>

#include "lab/network/firewall.hpp"
#include "lab/network/network.hpp"
#include "lab/network/relay.hpp"

namespace kestrel::lab {

// Every router has a loopback address of its own, so a pair of addresses names a session.
class LoopbackNetwork : public Network {
 public:
  // `table` names the nftables table. A `delay` applies to each direction of every session.
  LoopbackNetwork(const Scenario& scenario, std::string table, Duration delay);

  [[nodiscard]] Wire wire(RouterIndex router, const Link& link) const override;
  [[nodiscard]] std::uint16_t bfd_port(RouterIndex router) const override;
  void silence(const Sessions& sessions, bool silent) override;
  UnixTime reset(const Sessions& sessions) override;
  void limit_rate(SessionIndex session, RouterIndex sender,
                  std::uint64_t bytes_per_second) override;

 private:
  [[nodiscard]] std::vector<Relay::Direction> directions_of(const Sessions& sessions) const;

  const Scenario& scenario_;
  std::string table_;
  std::vector<bool> relayed_;
  // Opened before the relay takes its descriptors, since libnftables waits with select().
  Firewall firewall_;
  bool has_rules_ = false;  // they are made at the first cut
  std::optional<Relay> relay_;
};

}  // namespace kestrel::lab
