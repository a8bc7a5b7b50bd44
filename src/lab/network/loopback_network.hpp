#pragma once

#include <optional>

#include "lab/network/firewall.hpp"
#include "lab/network/network.hpp"
#include "lab/network/relay.hpp"

namespace kestrel::lab {

// Every router has a loopback address of its own, so a pair of addresses names a session.
class LoopbackNetwork : public Network {
 public:
  // `table` names the nftables table.
  LoopbackNetwork(const Scenario& scenario, std::string table, const std::filesystem::path& folder);

  [[nodiscard]] Wire wire(RouterIndex router, const Link& link) const override;
  [[nodiscard]] std::uint16_t bfd_port(RouterIndex router) const override;
  void silence(const Ways& ways, bool silent) override;
  UnixTime reset(const Sessions& sessions) override;
  void limit_rate(SessionIndex session, RouterIndex sender,
                  std::uint64_t bytes_per_second) override;
  [[nodiscard]] DelayLine* delay_line() override { return line_ ? &*line_ : nullptr; }

 private:
  void start_delay_line(const std::filesystem::path& folder);
  [[nodiscard]] Relay::Direction direction_of(WayIndex way) const;
  [[nodiscard]] std::string elements_of(std::span<const WayIndex> ways) const;
  [[nodiscard]] std::vector<Relay::Direction> directions_of(const Sessions& sessions) const;

  const Scenario& scenario_;
  std::string table_;
  std::vector<bool> relayed_;
  // Opened before the relay takes its descriptors, since libnftables waits with select().
  Firewall firewall_;
  bool has_rules_ = false;  // they are made at the first cut
  std::optional<DelayLine> line_;
  std::optional<Relay> relay_;
};

}  // namespace kestrel::lab
