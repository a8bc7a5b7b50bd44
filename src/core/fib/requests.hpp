#pragma once

#include <cstdint>
#include <vector>

#include "core/base/address.hpp"

// What the core asks of the kernel's routing table, and what it hears back.

namespace kestrel {

// A directly reachable router.
struct Gateway {
  Address address;
  unsigned interface = 0;

  auto operator<=>(const Gateway&) const = default;
};

// Names a kernel nexthop object: a gateway, or a group of a primary and a backup.
enum class NexthopId : std::uint32_t {};
inline constexpr NexthopId no_nexthop{};

struct NexthopRequest {
  enum class Action : std::uint8_t { set_gateway, set_group, remove };

  Action action = Action::remove;
  NexthopId id{};
  Gateway gateway;
  NexthopId primary{};
  NexthopId backup{};
};

struct RouteRequest {
  // Only `replace` may overwrite a route, so that `add` can never take someone else's.
  enum class Action : std::uint8_t { add, replace, remove };

  Prefix prefix;
  Action action = Action::add;
  NexthopId via{};  // no_nexthop: the unreachable route that backs one of our own prefixes
};

// Applied in order, nexthops first.
struct KernelBatch {
  std::vector<NexthopRequest> nexthops;
  std::vector<RouteRequest> routes;

  [[nodiscard]] bool empty() const { return nexthops.empty() && routes.empty(); }
};

struct Refusal {
  std::size_t index = 0;  // in the batch's list
  int error = 0;          // errno
};

// Whatever is not listed was taken. Removing what is already gone is no refusal.
struct KernelOutcome {
  std::vector<Refusal> nexthops;
  std::vector<Refusal> routes;
};

}  // namespace kestrel
