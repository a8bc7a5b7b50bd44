#pragma once

#include "core/router/roster.hpp"

namespace kestrel {

// Says how much work on the table, and how much output, one turn of the router does. That follows
// from the input and the times of the turns. Only output/crowding.hpp knows the host's load.
class Scheduler {
 public:
  Scheduler(RouterParts& parts, const Roster& roster) : parts_{parts}, roster_{roster} {}

  void note_read(std::size_t bytes) { bytes_read_ += bytes; }
  void note_round_trip(Duration worst) { parts_.rib.exporter().note_round_trip(worst); }
  // Call when the router's timers have run. Says when to begin the next turn.
  Instant finish_turn(Instant now, Instant timers_due);

 private:
  void import_tables(Instant now);
  [[nodiscard]] bool is_for_a_lone_change(Instant now, std::size_t bytes_read) const;
  Instant take_turn(Instant now, Instant timers_due, std::size_t bytes_read);
  bool send_rounds(Instant now, std::size_t bytes_read);
  std::size_t send_round(Instant now, bool only_lone_changes = false);
  std::size_t send_shared(Bank bank, const SharedRound& round, Instant now);

  RouterParts& parts_;
  const Roster& roster_;
  std::size_t bytes_read_ = 0;            // since the last turn
  std::size_t overdraft_ = 0;             // bytes of output that the input has yet to make up for
  Instant long_job_at_ = Instant::min();  // the last turn, if it did a slice and left more
};

}  // namespace kestrel
