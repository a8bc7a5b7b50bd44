#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "core/base/time.hpp"

namespace kestrel {

// The ways in which a link can work badly (docs/links.md#poor-links).
enum class LinkFault : std::uint8_t { flapping, lossy, large_packets_lost, silent };

inline constexpr std::array all_link_faults{LinkFault::flapping, LinkFault::lossy,
                                            LinkFault::large_packets_lost, LinkFault::silent};

struct LinkFaults {
  std::uint8_t bits = 0;

  [[nodiscard]] bool any() const { return bits != 0; }
  [[nodiscard]] bool has(LinkFault one) const { return (bits & bit_of(one)) != 0; }
  void add(LinkFault one) { bits |= bit_of(one); }
  bool operator==(const LinkFaults&) const = default;

 private:
  static unsigned bit_of(LinkFault one) { return 1U << std::to_underlying(one); }
};

// What counting a link's packets has shown.
struct LinkReading {
  std::optional<float> loss;  // in the worse direction, from 0 to 1
  LinkFaults found;           // since the last reading
};

// Tells flapping from outages that have nothing to do with each other.
class Outages {
 public:
  // Returns whether one that begins now makes the link a flapping one.
  bool add(Instant now) {
    const bool flaps = now < last_ + Seconds{10} || now < before_last_ + Seconds{60};
    before_last_ = std::exchange(last_, now);
    return flaps;
  }
  void carry(auto& archive) {
    archive("last", last_);
    archive("before last", before_last_);
  }

 private:
  Instant last_ = Instant::min();
  Instant before_last_ = Instant::min();
};

}  // namespace kestrel
