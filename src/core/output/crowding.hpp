#pragma once

#include "core/base/time.hpp"

namespace kestrel {

// When work that can wait *gives way* to other routers on the same processors.
//
// A large failure can give them all more work than fits in promise 2's deadline, and Linux shares
// the processors evenly between what that promise covers and what it does not. So for a while each
// pauses the latter whenever it has had to wait for a processor. The processors stay busy, but
// their queues stay short for whoever has a failed link (journal/giving-way.md).
class Crowding {
 public:
  [[nodiscard]] bool wants_sample(Instant now) const;
  // `waited` is all the time that the router has so far waited for a processor.
  void sample(Duration waited, Instant now);
  // The rows whose routes were lost or got worse, less those that were gained or got better.
  void note_bad_news(int rows, Instant now);

  // A large loss has lately met an overloaded host.
  [[nodiscard]] bool is_crowded(Instant now) const { return now < crowded_until(); }
  [[nodiscard]] bool gives_way(Instant now) const { return now < pause_until_ && is_crowded(now); }
  [[nodiscard]] Instant next_run(Instant now) const;

 private:
  [[nodiscard]] Instant crowded_until() const;

  Duration waited_{};
  Instant sampled_at_ = Instant::min();
  Instant overloaded_until_ = Instant::min();
  Instant pause_until_ = Instant::min();
  Instant repair_began_ = Instant::min();
  Instant news_at_;
  double bad_news_ = 0;  // as of then
};

}  // namespace kestrel
