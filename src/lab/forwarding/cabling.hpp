#pragma once

#include <array>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// Each session has a cable of its own, with addresses from the ranges set aside for benchmarks.
inline constexpr std::size_t max_cables = 65536;

// One end of a cable. It has the number of the way that starts there.
class CableEnd {
 public:
  CableEnd(const Scenario& scenario, SessionIndex session, RouterIndex router)
      : number_{scenario.way_of(session, router)} {}
  explicit CableEnd(WayIndex way) : number_{way} {}

  [[nodiscard]] CableEnd other() const { return CableEnd{opposite(number_)}; }
  [[nodiscard]] std::string name() const { return "s" + std::to_string(number_ / 2); }
  [[nodiscard]] unsigned interface() const { return 2 + number_; }
  // An impaired cable is two, and their inner ends are in the lab's namespace. The one that faces
  // this end has the same index, and this name.
  [[nodiscard]] std::string inner_name() const { return "e" + std::to_string(number_); }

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
  WayIndex number_;
};

}  // namespace kestrel::lab
