#pragma once

#include "shell/bfd/loss_counter.hpp"
#include "shell/bfd/packet.hpp"

namespace kestrel::bfd {

// Measures the link under one session between Kestrels (docs/links.md#poor-links).
//
// Each control packet carries a tally. When one goes missing, both ends add probes for a few
// seconds, since BFD's own packets are too few to tell 5% from 1%. Each end tells the other what it
// finds, so both avoid a link that is bad in one direction.
class Gauge {
 public:
  // For how many gauges may probe at once. It bounds the cost, whatever the neighbors ask for.
  class Turns {
   public:
    // Every gauge that waits must ask once in each round.
    void begin_round() { first_in_line_ = std::exchange(first_refused_, never); }
    // Returns the place that the caller may hold until `end`, if one is free and it is next.
    std::optional<std::size_t> take(Instant waiting_since, Instant now, Instant end);
    void give_back(std::size_t place) { taken_until_.at(place) = {}; }

   private:
    std::array<Instant, 8> taken_until_{};
    Instant first_in_line_ = never;
    Instant first_refused_ = never;
  };

  // While it is off, it sends no probes and finds nothing.
  void set_on(bool is_on);
  // For each control packet, just before it is sent.
  void stamp(Packet& packet, Instant now);
  void receive(const std::optional<Tally>& tally, std::uint32_t drops, Instant arrival);
  // The next probe that may go now; call until there is none.
  std::optional<Packet> poll_probe(Turns& turns, bool tries_large, Instant now);
  [[nodiscard]] Instant next_probe() const { return place_ ? probe_due_ : never; }
  // If there is news, and the last was not just now.
  std::optional<LinkReading> take_reading(Instant now);

 private:
  void review_turn(Turns& turns, Instant now);
  [[nodiscard]] Tally tally(Instant now) const;

  LossCounter counter_;
  bool is_on_ = false;
  bool is_answered_ = false;  // the neighbor's last packet had a tally
  Packet last_sent_;
  std::uint32_t serial_ = 0;
  std::uint16_t large_sent_ = 0;
  LinkFaults found_;  // by us, and told to the neighbor until
  Instant found_until_;

  std::uint16_t their_loss_ = Tally::unknown_loss;
  Instant wanted_until_;  // the neighbor wants probes
  Instant paused_until_;
  std::optional<std::size_t> place_;
  Instant turn_ends_;
  Instant waiting_since_ = never;
  Instant probe_due_;
  Instant large_sent_at_;

  LinkFaults unreported_;
  std::optional<float> reported_loss_;
  Instant next_reading_;
};

}  // namespace kestrel::bfd
