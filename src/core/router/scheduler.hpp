#pragma once

#include "core/router/roster.hpp"

namespace kestrel {

// Says how much work on the table, and how much output, one turn of the router does.
class Scheduler {
 public:
  Scheduler(RouterParts& parts, const Roster& roster) : parts_{parts}, roster_{roster} {}

  // Call these before and after each read.
  void note_reading(bool more_waiting, Instant now);
  void note_read(std::size_t bytes) {
    reading_.bytes += bytes;
    bytes_read_ += bytes;
  }
  void note_round_trip(Duration worst) { parts_.rib.exporter().pacer().note_round_trip(worst); }
  void set_own_id(RouterId id) { parts_.rib.exporter().holds().set_own_id(id); }
  void set_crowded(bool is_crowded) { parts_.rib.exporter().holds().set_crowded(is_crowded); }

  // The router's timers run between these two. The second says when to begin the next.
  void begin_turn(Instant now);
  Instant finish_turn(Instant now, Instant timers_due);

 private:
  // The input that has gone ahead of waiting additions.
  struct Reading {
    Instant since = never;
    std::size_t bytes = 0;
  };

  bool is_catching_up(Instant now);
  void send_urgent_news(Duration lag, std::size_t slice, Instant now);
  [[nodiscard]] bool should_gather_changes(std::size_t bytes_read, Instant now) const;
  bool send_output(std::size_t bytes_read, std::size_t slice, Instant now);
  bool send_round(Outbox::Scope scope, std::size_t slice, Instant now);
  void send_to_clients(Bank bank, SlotMask clients, const SharedMessages& shared);
  bool should_finish_reading(Instant now);

  RouterParts& parts_;
  const Roster& roster_;
  Instant now_;
  Instant due_ = never;
  Instant caught_up_at_;             // when a round last left nothing to send
  Instant first_read_at_ = never;    // since the last run()
  Instant on_time_since_ = never;    // while it is not swamped
  Instant announcing_from_ = never;  // these two while it is swamped
  Instant announcing_until_ = never;
  bool is_input_waiting_ = false;
  Reading reading_;
  std::size_t bytes_read_ = 0;  // since the last run()
};

}  // namespace kestrel
