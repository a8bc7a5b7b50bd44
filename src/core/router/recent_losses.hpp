#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/base/time.hpp"

namespace kestrel {

// Promise 2's deadlines for lost sessions whose withdrawals may still be unsent. A neighbor's own
// state would not do: its next session replaces that, and a reload or a range may remove it.
class RecentLosses {
 public:
  // Promise 2 allows this much after the hold time.
  static constexpr Duration time_to_repair = Seconds{5};

  // Losses of the same second share an entry, so that any number of them needs no memory.
  void note(Instant now, Instant deadline) {
    while (!losses_.empty() && !losses_.front().is_recent(now)) losses_.erase(losses_.begin());
    if (losses_.empty() || losses_.back().at < std::chrono::floor<Seconds>(now))
      losses_.emplace_back();
    losses_.back() = {now, std::min(deadline, losses_.back().deadline)};
  }

  [[nodiscard]] Instant earliest_deadline(Instant now) const {
    Instant earliest = never;
    for (const Loss& loss : losses_) {
      if (loss.is_recent(now)) earliest = std::min(earliest, loss.deadline);
    }
    return earliest;
  }

  void carry(auto& archive) { archive("recent loss?", losses_); }

 private:
  struct Loss {
    Instant at;
    Instant deadline = never;

    [[nodiscard]] bool is_recent(Instant now) const { return now < at + time_to_repair; }
    void carry(auto& archive) {
      archive("at", at);
      archive("deadline", deadline);
    }
  };

  boost::container::small_vector<Loss, time_to_repair / Seconds{1} + 1> losses_;
};

}  // namespace kestrel
