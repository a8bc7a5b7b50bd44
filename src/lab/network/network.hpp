#pragma once

#include <vector>

#include "lab/check/findings.hpp"
#include "lab/check/oracle.hpp"
#include "lab/network/delay_line.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/support/wall_clock.hpp"

namespace kestrel::lab {

// How one router reaches one neighbor.
struct Wire {
  Endpoint listen;  // the router also dials from this address
  Endpoint dial;
  std::uint16_t neighbor_bfd_port = 0;  // 0: the standard one
};

using Sessions = std::vector<SessionIndex>;
using Ways = std::vector<WayIndex>;

struct ForwardingResult {
  Findings findings;
  std::uint64_t probes = 0;
  std::uint64_t delivered = 0;
  double longest_outage = 0;  // seconds, since the last check
};

// What the routers are plugged into. The rest of the lab knows no address and no firewall.
class Network {
 public:
  Network() = default;
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  Network(Network&&) = delete;
  Network& operator=(Network&&) = delete;
  virtual ~Network() = default;

  [[nodiscard]] virtual Wire wire(RouterIndex router, const Link& link) const = 0;
  // 0: the standard one.
  [[nodiscard]] virtual std::uint16_t bfd_port(RouterIndex router) const = 0;
  // The descriptor of the network namespace that the router runs in, or -1 for the lab's own.
  [[nodiscard]] virtual int namespace_of(RouterIndex /*router*/) const { return -1; }
  [[nodiscard]] virtual std::uint64_t bytes_from_other_hosts() { return 0; }

  // Starts or stops dropping all packets that go those ways.
  virtual void silence(const Ways& ways, bool silent) = 0;
  // Aborts the sessions' connections at both ends, and returns when it began to.
  virtual UnixTime reset(const Sessions& sessions) = 0;
  // 0 lifts the limit.
  virtual void limit_rate(SessionIndex session, RouterIndex sender,
                          std::uint64_t bytes_per_second) = 0;
  // Null unless some link has a delay or gets lossy.
  [[nodiscard]] virtual DelayLine* delay_line() { return nullptr; }

  // Whether the routers fill their kernels' tables and carry packets.
  [[nodiscard]] virtual bool forwards() const { return false; }
  virtual void router_killed(RouterIndex /*router*/) {}
  // Packets show whether any router forwards rightly. `kestrels` also have their kernels read.
  virtual ForwardingResult check_forwarding(const Oracle& /*oracle*/,
                                            const std::vector<RouterIndex>& /*kestrels*/) {
    return {};
  }
};

}  // namespace kestrel::lab
