#pragma once

#include "core/output/holdings.hpp"

namespace kestrel {

// Keeps a swap of prefixes from taking one of a bank's recipients past its limit.
//
// While a recipient may be owed withdrawals that we have yet to find, it is *limited*: it gets a
// new prefix only for one that has been withdrawn. A worklist of new routes that does not fit is
// *stopped*. It goes on once the withdrawals that were in prospect then have left. It does not wait
// for later ones, so churn cannot put it off.
class Ceilings {
 public:
  explicit Ceilings(const Holdings& holdings) : holdings_{holdings} {}

  // For a walk that may be over before `set_walked` is next called.
  void begin_walk(SlotMask recipients);
  // A walk over the table may yet take routes from these. Returns those who have just waited out
  // an overdue one. They are *exempt*: no further walk stops their present worklist.
  SlotMask set_walked(SlotMask recipients, bool is_overdue);
  // For those whose worklist a new policy can make longer, since it is judged as it is sent.
  void end_exemption(SlotMask recipients) { exempt_ &= ~recipients; }
  [[nodiscard]] SlotMask exempt() const { return exempt_; }
  // These may lose a route that stays installed for now (holds.hpp).
  void add_stay(SlotMask recipients) { stays_.back() |= recipients; }
  // Call when all the stays that began before the last such call have ended.
  void end_lap_of_stays();
  // `recipients` have been through a worklist of replacements, which their filters might refuse.
  void end_lap_of_replacements(SlotMask recipients);

  // What the lanes have for them.
  struct Pending {
    SlotMask withdrawals = 0;
    SlotMask unfiltered_replacements = 0;
    SlotMask listed_additions = 0;
  };
  // Call before any withdrawal is sent, and before new routes are.
  void review(SlotMask ready, Pending pending);

  [[nodiscard]] SlotMask walked() const { return walked_; }
  [[nodiscard]] SlotMask limited() const { return limited_; }
  // A lone change waits for no long job, so only stays limit it.
  [[nodiscard]] SlotMask limited_by_stays() const { return stays_[0] | stays_[1] | stays_[2]; }
  [[nodiscard]] SlotMask stopped() const { return stopped_; }
  // Returns whether a limited recipient has room for so many more, and takes that.
  bool take_room(unsigned position, unsigned prefixes);
  // For a row of its worklist that found none.
  void stop(unsigned position, unsigned prefixes);
  void remove_recipient(unsigned position);

 private:
  struct Ceiling {
    std::uint32_t most = 0;   // that it has held since the last walk began
    std::uint32_t taken = 0;  // since the last review. Its filter may refuse some
    // While it is waiting.
    std::uint32_t wanted = 0;
    std::uint8_t laps_of_stays = 0;
    std::uint8_t laps_of_replacements = 0;
  };

  [[nodiscard]] bool has_room(unsigned position, unsigned prefixes) const {
    return holdings_.count(position) + all_[position].taken + prefixes <= all_[position].most;
  }

  const Holdings& holdings_;
  std::array<Ceiling, bank_size> all_{};
  SlotMask walked_ = 0;
  SlotMask starved_ = 0;             // stopped in an overdue walk
  SlotMask exempt_ = 0;              // the same, after its end
  std::array<SlotMask, 3> stays_{};  // that have ended, of the last lap, and of this one
  SlotMask limited_ = 0;
  SlotMask stopped_ = 0;
  SlotMask waiting_ = 0;  // their worklists are stopped, or go on only as room is made
  SlotMask cleared_ = 0;  // to finish their worklists
};

}  // namespace kestrel
