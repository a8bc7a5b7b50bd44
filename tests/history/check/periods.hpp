#pragma once

#include "model/record.hpp"

namespace history {

// A set of stretches of time, such as all those in which a router was paused.
class Periods {
 public:
  struct Period {
    Millis from, until;
  };

  // These three build a set in order of time.
  void begin(Millis time);
  void end(Millis time);
  void add(Period period);  // which may overlap the last
  // The union, with gaps of up to `bridge` filled.
  static Periods join(const std::vector<const Periods*>& sets, Millis bridge = 0);

  [[nodiscard]] const std::vector<Period>& all() const { return periods_; }
  [[nodiscard]] bool contains(Millis time) const;
  [[nodiscard]] bool overlaps(Millis from, Millis until) const;
  [[nodiscard]] std::optional<Period> last_begun_by(Millis time) const;
  [[nodiscard]] Millis next_start(Millis time) const;  // `forever` if there is none
  // A stopwatch that stands still during the periods: what it shows from one time to another,
  // when it must have started to show `shown` at `time`, and when it will if started then.
  [[nodiscard]] Millis time_outside(Millis from, Millis until) const;
  [[nodiscard]] Millis rewind(Millis time, Millis shown) const;
  [[nodiscard]] Millis advance(Millis time, Millis shown) const;

 private:
  [[nodiscard]] std::span<const Period> begun_by(Millis time) const;
  std::vector<Period> periods_;
};

}  // namespace history
