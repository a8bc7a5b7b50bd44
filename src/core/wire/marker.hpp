#pragma once

#include <cstdint>

namespace kestrel {

// The steps in which a router passes a large change on (docs/order.md). A colleague may bring out a
// spare route only when it hears of a loss, so each step inside an AS has a second round.
enum class Stage : std::uint8_t {
  below,         // customers' routes and our own, to colleagues
  spares_below,  // what colleagues' news of those has changed, to colleagues
  up,            // to providers and peers
  above,         // all other routes, to colleagues
  spares_above,
  down,  // to customers
  done
};

// A MARKER record.
struct Marker {
  Stage stage = Stage::done;  // the first that its sender has yet to finish for this neighbor
  std::uint8_t hops = 0;      // the ASes that the wave has crossed
  bool has_losses = false;    // the wave began with bad news
  bool abstains = false;      // the sender orders nothing, so its "done" vouches for nothing
  bool is_outside = false;    // the routes up to the next marker are no part of the wave

  void carry(auto& archive) {
    archive("stage", stage);
    archive("hops", hops);
    archive("has losses", has_losses);
    archive("abstains", abstains);
    archive("is outside?", is_outside);
  }
  bool operator==(const Marker&) const = default;
};

}  // namespace kestrel
