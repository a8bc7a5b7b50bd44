#pragma once

#include <cstdint>
#include <utility>

#include "core/output/stay_laps.hpp"

namespace kestrel {

// Follows a change of import policy for as long as it may yet take routes from a neighbor: through
// its walk, however short, and through the stays that the walk has begun.
class ImportChange {
 public:
  void begin() { is_walking_ = true; }
  [[nodiscard]] bool is_walking() const { return is_walking_; }
  [[nodiscard]] bool is_under_way() const { return is_walking_ || laps_of_stays_ != 0; }
  void note_stay() {
    if (may_grow_) laps_of_stays_ = StayLaps::laps_to_wait;
  }
  void end_lap_of_stays() {
    if (laps_of_stays_ != 0) --laps_of_stays_;
  }

  // Returns whether the change was under way in this turn. A walk that follows closely on another
  // adds no stays to wait for, so that one reload after another cannot make it last for ever.
  bool end_turn(bool walk_goes_on) {
    const bool has_walked = std::exchange(is_walking_, is_walking_ && walk_goes_on);
    if (!is_walking_) may_grow_ = laps_of_stays_ == 0;
    return has_walked || laps_of_stays_ != 0;
  }

 private:
  std::uint8_t laps_of_stays_ = 0;
  bool is_walking_ = false;
  bool may_grow_ = true;
};

}  // namespace kestrel
