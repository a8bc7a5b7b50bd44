#pragma once

#include <algorithm>
#include <compare>
#include <optional>
#include <vector>

#include "core/base/address.hpp"
#include "core/base/identity.hpp"

namespace kestrel {

enum class Origin : std::uint8_t { igp, egp, incomplete };

enum class Community : std::uint32_t {
  graceful_shutdown = 0xffff0000,    // RFC 8326
  blackhole = 0xffff029a,            // RFC 7999
  no_export = 0xffffff01,            // RFC 1997
  no_advertise = 0xffffff02,         // RFC 1997
  no_export_subconfed = 0xffffff03,  // RFC 1997
};

struct LargeCommunity {
  std::uint32_t global = 0;
  std::uint32_t first = 0;
  std::uint32_t second = 0;

  auto operator<=>(const LargeCommunity&) const = default;
};

// A route's path attributes, as decoding, policy and encoding work on them. The table stores them
// packed. Hot paths reuse one object, so its vectors stop allocating.
struct Attributes {
  Origin origin = Origin::igp;
  std::vector<Asn> path;  // nearest first. A set's members are in line; see wire/path_sets.hpp
  Address next_hop;
  std::optional<Address> link_local_next_hop;
  std::optional<std::uint32_t> med;
  std::optional<std::uint32_t> local_pref;
  std::optional<Asn> only_to_customer;
  std::optional<RouterId> originator;
  std::vector<RouterId> cluster_list;
  std::vector<Community> communities;
  std::vector<LargeCommunity> large_communities;  // sorted, without duplicates
  // Transitive attributes that are only passed on, in wire form and in order of type:
  // ATOMIC_AGGREGATE, AGGREGATOR (four-byte form), extended communities and unknown ones.
  std::vector<std::uint8_t> opaque;
  // Which of the parsed attributes arrived with the partial bit, which must never be cleared.
  std::uint8_t partial = 0;

  [[nodiscard]] bool has(Community community) const {
    return std::ranges::find(communities, community) != communities.end();
  }
  [[nodiscard]] Asn origin_as(Asn own) const { return path.empty() ? own : path.back(); }
  [[nodiscard]] bool path_contains(Asn asn) const {
    return std::ranges::find(path, asn) != path.end();
  }

  // These two leave a community that is already there as it is.
  void add(Community community) {
    if (!has(community)) communities.push_back(community);
  }
  void add(const LargeCommunity& community) {
    const auto place = std::ranges::lower_bound(large_communities, community);
    if (place == large_communities.end() || *place != community) {
      large_communities.insert(place, community);
    }
  }

  // Back to the default value, keeping the vectors' memory.
  void clear() {
    origin = Origin::igp;
    path.clear();
    next_hop = {};
    link_local_next_hop.reset();
    med.reset();
    local_pref.reset();
    only_to_customer.reset();
    originator.reset();
    cluster_list.clear();
    communities.clear();
    large_communities.clear();
    opaque.clear();
    partial = 0;
  }

  bool operator==(const Attributes&) const = default;
};

}  // namespace kestrel
