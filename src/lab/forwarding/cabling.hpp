#pragma once

#include <array>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// Each session has a cable of its own, with addresses from the ranges set aside for benchmarks.
inline constexpr std::size_t max_cables = 65536;

// One end of a cable. Ends 2N and 2N + 1 belong to session N.
class CableEnd {
 public:
  CableEnd(const Scenario& scenario, SessionIndex session, RouterIndex router)
      : number_{2 * session + (scenario.sessions[session].a == router ? 0 : 1)} {}

  [[nodiscard]] CableEnd other() const { return CableEnd{number_ ^ 1U}; }
  [[nodiscard]] std::string name() const { return "s" + std::to_string(number_ / 2); }
  [[nodiscard]] unsigned interface() const { return 2 + number_; }

  [[nodiscard]] Address address(Family family) const {
    if (family == Family::ipv4) return Address::ipv4(0xc6120000 + number_);  // 198.18.0.0/15
    std::array<std::uint8_t, 16> bytes{0x20, 0x01, 0x00, 0x02};              // 2001:2::/48
    bytes[11] = 1;
    store_big_u32(&bytes[12], number_);
    return {family, bytes};
  }
  [[nodiscard]] std::array<std::uint8_t, 6> hardware_address() const {
    std::array<std::uint8_t, 6> bytes{2};
    store_big_u32(&bytes[2], number_);
    return bytes;
  }

 private:
  explicit CableEnd(std::uint32_t number) : number_{number} {}

  std::uint32_t number_;
};

}  // namespace kestrel::lab
