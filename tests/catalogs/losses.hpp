#pragma once

#include <chrono>
#include <deque>

#include "catalogs/reader.hpp"

namespace catalogs {

// Holds the LOSS records of one direction of a session to their rate. Throws Breach.
class LossRate {
 public:
  using Time = std::chrono::milliseconds;

  // `slack` is for an onlooker who sees them later than they were sent.
  void send(const Loss& loss, Time now, Time slack) {
    while (!sent_.empty() && now - sent_.front().second > memory) sent_.pop_front();
    for (std::int64_t count = std::ssize(sent_) + 1; const auto& [id, time] : sent_) {
      require(id != loss.id, "a LOSS is sent twice");
      require(std::chrono::seconds{count-- - burst} <= now - time + slack,
              "LOSS is sent too often");
    }
    sent_.emplace_back(loss.id, now);
  }

 private:
  static constexpr std::int64_t burst = 3;
  static constexpr Time memory = std::chrono::seconds{20};

  std::deque<std::pair<std::uint32_t, Time>> sent_;
};

}  // namespace catalogs
