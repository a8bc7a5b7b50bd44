#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/support/bgp.hpp"
#include "workload/key.hpp"
#include "workload/plan.hpp"

// UPDATEs to and from the benchmark's keys and fingerprints.

namespace kestrel::bench {

using namespace lab::bgp;

// A hash of a route's ORIGIN, path and communities, which is what a receiver checks.
using Fingerprint = std::uint32_t;
inline constexpr Fingerprint no_route = 0;

// With `next_hop`, the hash also covers that and the MED, which a route server leaves alone.
Fingerprint fingerprint(const Route& route, std::optional<Host> next_hop = std::nullopt);

// The prefixes are of one family, and take as many messages as they need.
void append_announcement(Stream& out, const Route& route, Host next_hop, std::span<const Key> keys);
void append_withdrawals(Stream& out, std::span<const Key> ipv4_keys);
inline void append_withdrawal(Stream& out, Key ipv4_key) {
  append_withdrawals(out, {&ipv4_key, 1});
}

struct Change {
  Key key{};
  Fingerprint fingerprint = no_route;
};

// What the router must have added to each route, which the fingerprint leaves out.
struct Additions {
  bool own_as = false;
  std::uint16_t tag = 0;
  // If set, the router is a route server, and the receiver has this AS. It drops routes that start
  // with it, as a real one would.
  std::uint32_t client_asn = 0;
};

// Appends an UPDATE's changes in order. Throws if it is malformed.
void decode_update(Bytes message, Additions additions, std::vector<Change>& changes);

}  // namespace kestrel::bench
