#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "core/config/config.hpp"
#include "core/policy/roa_table.hpp"
#include "core/session/host.hpp"

// What an operator wants of one router. The router gets it as a Config; the reference reads it
// directly.

namespace kestrel::sim {

using RouterIndex = std::uint32_t;

using Communities = std::vector<Community>;

constexpr Community community(std::uint32_t high, std::uint32_t low) {
  return Community{high << 16 | (low & 0xffff)};
}

// Like "2:0-99" or "*:*".
struct CommunityRange {
  Community first{};
  Community last{0xffffffff};

  [[nodiscard]] bool contains(Community one) const { return first <= one && one <= last; }
};

struct Rule {
  std::optional<Prefix> within;
  std::optional<Asn> path_contains;
  std::optional<CommunityRange> has_community;
  std::optional<Validity> rpki;
  bool has_member_tag = false;  // in place of `has_community`. No other AS can see it

  bool reject = false;
  std::optional<std::uint32_t> preference;
  std::optional<std::uint32_t> med;
  unsigned prepend = 0;
  std::optional<CommunityRange> remove_communities;
  std::optional<Community> add_community;
  bool keeps_next_hop = false;
};
using Policy = std::vector<Rule>;

struct Identity {
  RouterIndex index = 0;
  Asn asn{};
  RouterId id{};
  Address address;  // several routers may share one

  static constexpr std::uint16_t first_port = 1024;
  [[nodiscard]] std::uint16_t port() const { return first_port + index; }
  [[nodiscard]] Address next_hop(Family family) const {
    std::array<std::uint8_t, 16> ipv6{0xfd};
    std::ranges::copy(address.bytes(), &ipv6[12]);
    return family == Family::ipv4 ? address : Address{family, ipv6};
  }
};

inline RouterIndex index_of(std::uint16_t port) { return port - Identity::first_port; }

struct NeighborPlan {
  Identity who;
  Relationship relationship = Relationship::internal;
  Seconds hold_time{9};
  PerFamily<bool> families{true, true};
  bool is_configured = true;
  bool passive = false;
  bool reflector_client = false;
  bool route_groups = true;
  std::optional<std::uint32_t> max_prefixes;
  PerFamily<std::optional<std::uint32_t>> max_prefixes_of;
  std::optional<Asn> local_as;
  std::optional<Prefix> range;  // in place of its address
  bool blackhole = false;
  std::set<Prefix> allowed;  // down to /24 or /48; if there are none, everything is
  Policy imports;
  Policy exports;
};

enum class DeadEnd : std::uint8_t { unreachable, blackhole };

struct HostState {
  std::map<Address, std::uint32_t> costs;  // of the next hops that are behind gateway_to()
  std::map<Address, DeadEnd> dead_ends;    // routes for single next hops
  PerFamily<bool> forwards{true, true};    // false only with a kernel
  // The rest is on a link without neighbors.
  bool has_carrier = true;
  std::set<Prefix> subnets;
  std::set<Prefix> statics;

  bool operator==(const HostState&) const = default;
};

inline Address gateway_to(const Address& hop) {
  std::array<std::uint8_t, 16> gateway{0xfe, 0x80, static_cast<std::uint8_t>(hop.family())};
  std::ranges::copy(hop.bytes().last(4), &gateway[12]);
  return {Family::ipv6, gateway};
}

// An [[originate]] with prefixes.
struct Conditional {
  std::map<Prefix, Communities> prefixes;
  std::set<Prefix> witnesses;
};

// An [[originate]] with `while_learned`.
struct Aggregate {
  Prefix range;  // and all its parts. It lies in the aggregate
  bool hides_specifics = false;
};

// What `kestrelctl announce` has said.
struct Announced {
  Communities communities;
  Instant lease_ends = never;
};

struct Blueprint {
  Identity self;
  std::map<RouterIndex, NeighborPlan> neighbors;
  std::map<Prefix, Communities> originated;
  std::optional<Asn> second_number;  // of its member
  std::vector<Conditional> conditional;
  std::map<Prefix, Aggregate> aggregates;
  std::optional<Policy> host_policy;  // originates connected and static routes
  std::map<Prefix, Announced> announced;
  HostState host;
  std::set<Roa> roas;
  // Only for a router with a kernel.
  unsigned multipath = 1;
  bool has_source = false;
  bool passes_no_export = false;  // as a route server
  bool has_standard_meds = false;

  [[nodiscard]] Link link_to(RouterIndex neighbor) const {
    const Identity& remote = neighbors.at(neighbor).who;
    return {.local = {self.address, self.port()},
            .remote = {remote.address, remote.port()},
            .ipv4 = self.address,
            .ipv6 = self.next_hop(Family::ipv6)};
  }

  [[nodiscard]] bool reflects() const {
    return std::ranges::any_of(neighbors, [](const auto& entry) {
      return entry.second.is_configured && entry.second.reflector_client;
    });
  }

  [[nodiscard]] bool blackholes() const {
    return std::ranges::any_of(neighbors, [](const auto& entry) {
      return entry.second.is_configured && entry.second.blackhole;
    });
  }
};

// The simulation has only standard communities, so N more prepends are asked for by 10+N:PEER.
inline constexpr std::uint32_t no_prepends = 10;

inline unsigned usual_length(Family family) { return family == Family::ipv4 ? 24 : 48; }

// The rules, as the configuration file has them.
std::string filters_as_toml(const NeighborPlan& plan);
FibConfig fib_of(const Blueprint& blueprint);
std::shared_ptr<const Config> make_config(const Blueprint& blueprint);

}  // namespace kestrel::sim
