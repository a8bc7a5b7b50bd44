#pragma once

#include <span>
#include <vector>

#include "core/base/buffer.hpp"

// The few messages that the neighbors send. None of the daemon's encoders is used.

namespace kestrel::bench::large {

inline constexpr std::uint32_t router_asn = 699'999;
inline constexpr std::uint32_t first_asn = 700'000;
inline constexpr std::uint32_t router_address = 0x0a000001;
inline constexpr std::uint32_t first_address = 0x0a010001;
inline constexpr std::uint32_t first_own_address = 0x0a020001;  // the router's, on separate links

inline std::uint64_t mix(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  value ^= value >> 32;
  value *= 0xd6e8feb86659fd93;
  return value ^ value >> 29;
}

// An IPv4 address and a length. In IPv6, the same bits follow 2a01::/16.
using Key = std::uint64_t;
inline Key key_of(std::uint32_t address, std::uint32_t length) {
  return Key{address} << 8 | length;
}
inline std::uint32_t address_of(Key key) { return key >> 8; }
inline std::uint32_t length_of(Key key) { return key & 0xff; }
Key take_key(Reader& nlri, bool is_ipv6);

// Unrelated changes are timed with the host routes of 198.18.0.0/15.
inline constexpr std::uint32_t first_probe = 0xc6120000;
inline constexpr std::uint32_t most_probes = 1 << 17;
inline bool is_probe(Key key) { return address_of(key) - first_probe < most_probes; }

struct Route {
  std::vector<std::uint32_t> path;
  std::vector<std::uint32_t> communities;

  // The order of the communities does not count.
  [[nodiscard]] std::uint64_t hash() const;
};

struct Sender {
  std::uint32_t session = 0;
  bool is_internal = false;
  bool is_ipv6 = false;
};

// Without a route, the prefixes are withdrawn.
void append_updates(Buffer& out, Sender sender, const Route* route, std::span<const Key> keys);
void append_end_of_rib(Buffer& out, bool is_ipv6);
void append_open(Buffer& out, Sender sender, bool takes_path_ids);
void append_keepalive(Buffer& out);

}  // namespace kestrel::bench::large
