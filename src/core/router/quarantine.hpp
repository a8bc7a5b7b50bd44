#pragma once

#include <cstddef>
#include <optional>

#include "core/base/time.hpp"

namespace kestrel {

// A neighbor that was closed for passing a limit will most likely send the same table again, and
// all of it up to the limit would leak each time. So its routes stay out of use until one whole
// table has kept within the limit.
class Quarantine {
 public:
  void impose() { is_in_force_ = true; }
  void lift() { is_in_force_ = false; }
  [[nodiscard]] bool is_in_force() const { return is_in_force_; }

  void begin_session();
  // Whether a table without an End-of-RIB has stood still for long enough to be taken for whole.
  // `longest_pause` is the hold time, if the neighbor has promised an End-of-RIB.
  [[nodiscard]] bool has_whole_table(std::size_t received, bool is_link_suspect,
                                     std::optional<Duration> longest_pause, Instant now);
  [[nodiscard]] Instant deadline() const { return is_in_force_ ? next_look_ : never; }
  void carry(auto& archive) {
    archive("in force", is_in_force_);
    archive("next look", next_look_);
    archive("received", received_);
    archive("first period ends?", first_period_ends_);
    archive("first burst?", first_burst_);
    std::optional<unsigned> unused;
    archive("looks", unused);
  }

 private:
  bool is_in_force_ = false;
  Instant next_look_ = never;
  std::size_t received_ = 0;  // when the wait for that look began
  Instant first_period_ends_ = never;
  std::size_t first_burst_ = 0;  // what came until then
};

}  // namespace kestrel
