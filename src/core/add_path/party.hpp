#pragma once

#include "core/add_path/path_sender.hpp"

namespace kestrel {

// During one recipient's own round, the others of its bank that have its profile and room in their
// sockets. They ride wherever they are owed the same, hold the same and are due the same. That
// serves those who are in no group, or have all fallen behind theirs.
class Party final : public Riders {
 public:
  explicit Party(PathSender& leader) : leader_{leader} {}

  // For one of the same bank.
  void admit_if_alike(PathSender& sender);
  [[nodiscard]] SlotMask members() const { return members_; }
  PathSender& operator[](unsigned position) const { return *senders_[position]; }

  // Appends one round of the leader's messages, of which the others get their share. Some may be
  // in their bank's round.
  void fill(SharedRound& round);

 private:
  void board(PrefixGroup& ids, Queue queue) override { set_riders(choose_riders(ids, queue)); }
  void conclude(const Outcome& outcome, Queue queue) override;
  void alight() override { set_riders(0); }
  SlotMask choose_riders(PrefixGroup& ids, Queue queue) const;
  void set_riders(SlotMask riders) {
    leader_.addressees_ = mask_of(leader_.slot_) | (riders_ = riders);
  }

  PathSender& leader_;
  std::array<PathSender*, bank_size> senders_{};
  SlotMask members_ = 0;
  SlotMask riders_ = 0;
};

}  // namespace kestrel
