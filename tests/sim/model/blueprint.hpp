#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/config/config.hpp"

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

  bool reject = false;
  std::optional<std::uint32_t> preference;
  std::optional<std::uint32_t> med;
  unsigned prepend = 0;
  std::optional<CommunityRange> remove_communities;
  std::optional<Community> add_community;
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
  Policy imports;
  Policy exports;
};

struct Blueprint {
  Identity self;
  std::map<RouterIndex, NeighborPlan> neighbors;
  std::map<Prefix, Communities> originated;
  // Only for a router with a kernel.
  unsigned multipath = 1;
  std::map<Address, std::uint32_t> costs;  // of the next hops that are not on its link
};

// The rules, as the configuration file has them.
std::string filters_as_toml(const NeighborPlan& plan);
std::shared_ptr<const Config> make_config(const Blueprint& blueprint);

}  // namespace kestrel::sim
