#pragma once

#include <cstddef>

#include "core/base/time.hpp"

namespace kestrel {

// Tells when a router is swamped: from when it runs late during heavy losses, until they stop.
//
// Running on time again does not end that. A router that holds its announcements mostly sleeps, and
// a sleeper is woken promptly even on a host whose other routers are far behind.
//
// It also bounds for how long on end the router withholds routes, however storms follow each other.
class Storm {
 public:
  void note_loss(Instant now);
  void note_late_turn() { ++late_turns_; }
  void note_table_size(std::size_t routes, Instant now);
  // `hold_time` is how long a withdrawal that is on its way may take to arrive.
  void update(Instant now, Duration lag, Duration hold_time);
  bool grant_head_start(Instant now, Duration lag, Instant loss);

  [[nodiscard]] bool is_swamping() const { return is_swamping_; }

 private:
  bool try_withhold(Instant now, Instant until);

  unsigned losses_ = 0;
  Instant counting_since_;
  Instant last_heavy_loss_;
  std::size_t full_table_size_ = 0;
  unsigned late_turns_ = 0;
  bool is_depleted_ = false;
  Instant began_ = never;
  Instant withholding_since_;
  Instant withheld_until_;
  bool is_swamping_ = false;
};

}  // namespace kestrel
