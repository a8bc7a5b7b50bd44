#pragma once

#include <array>
#include <cstdint>

#include "core/base/time.hpp"

namespace kestrel {

// Bounds the bytes that a socket has queued or in flight by what its link has just delivered.
//
// The kernel sends them even after we have stopped, and the neighbor takes them for signs of life.
// A withdrawal or a keepalive waits behind them too. So they must drain in about a second, on a
// link of any speed (journal/bugs/010-cut-heals-during-pause.md).
class SendWindow {
 public:
  struct Figures {
    std::uint64_t acknowledged = 0;  // bytes, ever
    std::size_t queued = 0;          // unsent or unacknowledged
    std::size_t neighbors_window = 0;
    std::size_t segment_size = 0;
    Duration round_trip{};  // the least
  };
  static Figures figures_of(int socket);

  // What may be written without another look.
  [[nodiscard]] std::size_t room(Instant now) const;
  void look(const Figures& figures, Instant now);
  void note_written(std::size_t bytes);
  // For when there is no room. No event tells of an acknowledgement.
  [[nodiscard]] Instant next_look() const;

 private:
  struct Sample {
    Duration at{};
    std::uint64_t proven = 0;
  };

  void note_progress(std::uint64_t acknowledged, Instant now);
  std::uint64_t recently_proven(Duration round_trip);

  Sample present_;                 // on a clock that runs slowly while the link is not being timed
  std::array<Sample, 8> samples_;  // the oldest first
  std::uint64_t written_ = 0;
  std::uint64_t filled_until_ = 0;  // the end of the last write that used up the room
  Instant looked_at_ = Instant::min();
  Instant progressed_at_;
  std::uint64_t acknowledged_ = 0;
  std::size_t room_ = 0;
  std::size_t lasting_room_ = 0;  // the part that rests on no measurement
};

}  // namespace kestrel
