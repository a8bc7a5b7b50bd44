#pragma once

#include <array>
#include <chrono>
#include <optional>

#include "core/base/bytes.hpp"
#include "shell/bfd/tally.hpp"

namespace kestrel::bfd {

using Microseconds = std::chrono::microseconds;

enum class State : std::uint8_t { admin_down, down, init, up };

enum class Diagnostic : std::uint8_t {
  none = 0,
  detection_time_expired = 1,
  neighbor_signaled_down = 3,
  administratively_down = 7,
};

const char* to_string(State state);

// A control packet (RFC 5880 §4.1). We use neither authentication nor the echo function.
struct Packet {
  static constexpr std::size_t size = 24;

  Diagnostic diagnostic = Diagnostic::none;
  State state = State::down;
  bool poll = false;
  bool final = false;
  bool demand = false;
  std::uint8_t multiplier = 0;
  std::uint32_t my_discriminator = 0;
  std::uint32_t your_discriminator = 0;
  Microseconds desired_transmit{};
  Microseconds required_receive{};
  std::optional<Tally> tally{};  // it follows the packet, and encode() leaves it out

  // Nothing for a packet that RFC 5880 §6.8.6 says to discard.
  static std::optional<Packet> decode(Bytes bytes);
  [[nodiscard]] std::array<std::uint8_t, size> encode() const;

  bool operator==(const Packet&) const = default;
};

}  // namespace kestrel::bfd
