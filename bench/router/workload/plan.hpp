#pragma once

#include <chrono>
#include <cstdint>

#include "core/base/address.hpp"

// Who is who on the benchmark's link.

namespace kestrel::bench {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;

inline double seconds(Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline constexpr std::uint32_t router_asn = 999;
inline constexpr std::uint16_t bgp_port = 179;
inline constexpr std::uint16_t rtr_port = 3323;

// A place on the link. Its IPv4 address is also its BGP identifier.
struct Host {
  std::uint32_t number = 0;

  [[nodiscard]] std::uint32_t id() const { return 0x0a000000 + number; }
  bool operator==(const Host&) const = default;
  [[nodiscard]] Address address(Family family) const {
    std::array<std::uint8_t, 16> bytes{0xfd};
    store_big_u32(&bytes[12], number);
    return family == Family::ipv4 ? Address::ipv4(id()) : Address{family, bytes};
  }
  [[nodiscard]] std::string text(Family family) const { return to_string(address(family)); }
};

// Sessions run over IPv4 unless the table has none of it.
constexpr Family transport(PerFamily<bool> families) {
  return families.ipv4 ? Family::ipv4 : Family::ipv6;
}

inline constexpr Host router_host{1};
inline constexpr Host cache_host{2};
// Another router of the same AS, whose only internal neighbor is the first.
constexpr Host inner_host(std::uint32_t index) { return {0x20001 + index}; }

// A neighbor of the router under test. An external feed is its provider, and an external
// receiver its customer.
struct Peer {
  Host host;
  std::uint32_t asn = 0;
  bool feeds = false;
  std::uint16_t tag = 0;      // if set, the router adds the community router_asn:tag for it alone
  bool client = false;        // of the router as a route server: it feeds, and receives too
  Host router = router_host;  // the one that it dials

  [[nodiscard]] bool receives() const { return client || !feeds; }
  [[nodiscard]] bool internal() const { return asn == router_asn; }
};

// Earlier feeds have lower identifiers, so they win ties.
inline Peer provider(std::uint32_t index) {
  return {.host = {0x10001 + index}, .asn = 1000 + index, .feeds = true};
}
inline Peer server_client(std::uint32_t index) {
  Peer peer = provider(index);
  peer.client = true;
  return peer;
}
inline Peer customer(std::uint32_t index) {
  return {.host = {0x11001 + index}, .asn = 4'000'000 + index};
}

}  // namespace kestrel::bench
