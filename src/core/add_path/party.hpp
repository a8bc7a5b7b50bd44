#pragma once

#include "core/add_path/path_writer.hpp"

namespace kestrel {

class PathSender;

// During one sender's round, the others of its bank that have its profile and room in their
// sockets. Wherever they hold what the leader holds and are due the same, they *ride* with it: they
// get a copy of its messages, and no decision is made for them.
class Party {
 public:
  Party(const Recipients& bank, unsigned leader) : bank_{bank}, leader_{bank[leader]} {}

  void add(unsigned position, PathSender& sender) {
    members_ |= bit(position);
    senders_[position] = &sender;
  }
  [[nodiscard]] SlotMask members() const { return members_; }
  PathSender& operator[](unsigned position) const { return *senders_[position]; }

  // These get what the leader writes from now on. End with none.
  void set_riders(SlotMask riders, PathWriter& writer) {
    if (riders == riders_) return;
    writer.finish();
    for (const unsigned position : SetBits{std::exchange(riders_, riders)}) {
      const Recipient& rider = bank_[position];
      rider.out->append(leader_.out->bytes().subspan(copied_));
      rider.counters->updates += leader_.counters->updates - counted_.updates;
      rider.counters->prefixes += leader_.counters->prefixes - counted_.prefixes;
    }
    copied_ = leader_.out->size();
    counted_ = *leader_.counters;
  }

 private:
  const Recipients& bank_;
  const Recipient& leader_;
  std::array<PathSender*, bank_size> senders_{};
  SlotMask members_ = 0;
  SlotMask riders_ = 0;
  std::size_t copied_ = 0;  // of the leader's bytes
  OutputCounters counted_;
};

}  // namespace kestrel
