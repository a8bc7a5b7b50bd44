#pragma once

#include "shell/bfd/tally.hpp"

namespace kestrel::bfd {

// Finds a link's faults in the serials of the packets that arrive (journal/poor-links.md).
//
// It counts packets and not time, so a sender or a reader that stalls shows no fault.
class LossCounter {
 public:
  // `drops` changes whenever our own socket has had no room for a packet. Returns what this packet
  // proves.
  LinkFaults count(const Tally& tally, std::uint32_t drops, Instant arrival);
  // Packets that are missing before the next one say nothing of the link.
  void skip() { highest_.reset(); }

  // It will want no more packets until another one is lost.
  void drop_doubts();

  // Whether more packets would settle a question.
  [[nodiscard]] bool is_in_doubt(Instant now) const;
  // In a tally's units.
  [[nodiscard]] std::uint16_t loss() const { return loss_; }

 private:
  void count_late(std::uint32_t behind);
  void count_gap(std::uint32_t missing, Instant arrival, LinkFaults& found);
  void end_trial();

  std::optional<std::uint32_t> highest_;
  std::uint64_t arrived_ = 0;  // a bit for each serial, counting back from the highest
  std::uint32_t drops_ = 0;
  Instant last_arrival_;
  Instant queued_until_;
  Instant watched_until_;
  Outages outages_;

  // A trial is Wald's sequential test of 5% loss against 1%.
  float evidence_ = 0;
  bool has_lost_in_trial_ = false;
  float sent_ = 0;  // each trial halves what the earlier ones have added to these two
  float lost_ = 0;
  std::uint16_t loss_ = 0;

  std::uint16_t large_sent_ = 0;
  unsigned large_missing_ = 0;  // in a row
};

}  // namespace kestrel::bfd
