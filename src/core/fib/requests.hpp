#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/address.hpp"

// What the core asks of the kernel's routing table, and what it hears back.

namespace kestrel {

// A directly reachable router.
struct Gateway {
  Address address;
  unsigned interface = 0;
  std::vector<std::uint8_t> encapsulation{};  // as the kernel gave it, to be handed back

  auto operator<=>(const Gateway&) const = default;
};

// A route's MTU and the like, as the kernel gave them, to be handed back.
using PathMetrics = std::vector<std::uint8_t>;

// Names a kernel nexthop object: a gateway, or a group of them.
enum class NexthopId : std::uint32_t {};
inline constexpr NexthopId no_nexthop{};
inline constexpr NexthopId discard_nexthop{0xffff'ffff};  // a blackhole route
inline constexpr NexthopId inline_nexthop{0xffff'fffe};   // no object: the route names its gateway

// The objects of routes that lead nowhere: IPv4's, IPv6's unreachable ones, and IPv6's blackholes.
// Linux caches one fate for all IPv6 routes on an object.
using DeadEndIds = std::array<NexthopId, 3>;

// To remove an IPv4 object along with its routes, Linux walks the whole table. That costs as much
// as removing a 32nd of the table by name.
constexpr bool is_worth_a_walk(std::size_t routes, std::size_t table) {
  return 32 * routes >= table;
}

struct NexthopRequest {
  enum class Action : std::uint8_t { set_gateway, set_group, remove };

  Action action = Action::remove;
  NexthopId id{};
  Gateway gateway;
  std::vector<NexthopId> ecmp_set;  // that share a group's traffic
  NexthopId backup{};               // if there is one, it takes over when the last of them has gone
  NexthopId latch{};                // if there is one, the backup also takes over when it has gone
  bool is_inherited = false;        // a removal of what an earlier run made
  NexthopId model{};   // a group whose flows keep their next hops in this new one, if they can
  NexthopId filler{};  // a gateway outside the group, which holds its buckets while they are dealt
  std::vector<std::uint8_t> weights{};  // of `ecmp_set`, unless it shares evenly
  bool is_reweighed = false;            // only these differ from the model's

  // Of a group, in the kernel's order.
  [[nodiscard]] std::vector<NexthopId> members() const {
    std::vector<NexthopId> all = ecmp_set;
    if (latch != no_nexthop) all.push_back(latch);
    if (backup != no_nexthop) all.push_back(backup);
    return all;
  }
};

struct RouteRequest {
  // Only `replace` may overwrite a route, so that `add` can never take someone else's.
  enum class Action : std::uint8_t { add, replace, remove };

  Prefix prefix;
  Action action = Action::add;
  NexthopId via{};      // no_nexthop: the unreachable route that backs one of our own prefixes
  Gateway gateway;      // with inline_nexthop. Without an address, the prefix is on the link
  bool yields = false;  // with no_nexthop: it only sends Linux on to its next table
  // Half of a shadowed prefix, or a neighbor's or caller's exemption. These have a metric behind
  // all others.
  bool is_auxiliary = false;
  // An exemption keeps the source of the host's own route, if any, since sessions depend on it.
  bool is_exemption = false;
  std::optional<Address> source{};
  bool is_for_callers = false;  // and so in their table
  PathMetrics path_metrics{};
};

// A route of ours that keeps the host's way.
struct Exemption {
  Gateway gateway;
  std::optional<Address> source;
  PathMetrics path_metrics{};

  [[nodiscard]] bool throws() const { return gateway.interface == 0; }  // to the next table
  [[nodiscard]] bool has_options() const { return source || !path_metrics.empty(); }
  bool operator==(const Exemption&) const = default;
};

// Writes it, or removes the one that the prefix had.
inline RouteRequest exemption_request(const Prefix& prefix,
                                      const std::optional<Exemption>& wanted) {
  using enum RouteRequest::Action;
  if (!wanted) return {.prefix = prefix, .action = remove, .is_auxiliary = true};
  return {.prefix = prefix,
          .action = replace,
          .via = wanted->throws() ? no_nexthop : inline_nexthop,
          .gateway = wanted->gateway,
          .yields = wanted->throws(),
          .is_auxiliary = true,
          .is_exemption = true,
          .source = wanted->source,
          .path_metrics = wanted->path_metrics};
}

// See caller_routes.hpp.
constexpr std::uint32_t callers_table_for(std::uint32_t own_table) {
  return 1'790'000'000U + own_table;
}

// An `ip rule` that picks that table for the host's own TCP packets from a port. Without a port, it
// is for the host's own packets within a subnet, as which rp_filter looks up an ARP request.
struct CallersRule {
  Family family{};
  std::uint32_t priority = 0;
  std::uint16_t port = 0;
  Prefix from{};
  Prefix to{};
  unsigned shortest = 0;  // shorter routes are suppressed

  auto operator<=>(const CallersRule&) const = default;
};

// Applied in order, nexthops first.
struct KernelBatch {
  std::vector<NexthopRequest> nexthops;
  std::vector<RouteRequest> routes;
  PerFamily<std::optional<Address>> source;  // for the host's own packets on these routes
  DeadEndIds dead_ends{};                    // the writer makes them
  std::vector<CallersRule> new_rules{};
  std::vector<CallersRule> old_rules{};

  [[nodiscard]] bool empty() const {
    return nexthops.empty() && routes.empty() && new_rules.empty() && old_rules.empty();
  }
};

struct Refusal {
  std::size_t index = 0;  // in the batch's list
  int error = 0;          // errno
};

// Whatever is not listed was taken. Removing what is already gone is no refusal.
struct KernelOutcome {
  std::vector<Refusal> nexthops;
  std::vector<Refusal> routes;
  std::vector<NexthopId> vanished{};  // objects of refused routes that the kernel no longer has
};

}  // namespace kestrel
