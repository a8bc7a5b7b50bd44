#pragma once

#include <deque>
#include <expected>
#include <list>
#include <string_view>

#include "core/decision/table_observer.hpp"
#include "core/output/export_revision.hpp"
#include "core/output/outbox.hpp"
#include "core/output/pacer.hpp"

namespace kestrel {

// The third stage: from installed routes to each neighbor's UPDATEs.
class Exporter : public TableObserver {
 public:
  explicit Exporter(Table& table) : table_{table} {}

  void add_recipient(Slot slot, Recipient recipient);
  // Sends the neighbor only what the change makes different.
  void change_profile(Slot slot, const ExportProfile& profile);
  // Call when routes that have not changed may go to other neighbors than before.
  void recheck_audiences();
  void resend(Slot slot, Family family);
  // Then forget_removed() must visit every page, and end_forgetting() be called, before the slot
  // is used again.
  void remove_recipient(Slot slot);
  void forget_removed(PageId id);
  void end_forgetting();

  // Holds count from here.
  void set_time(Instant now) { now_ = now; }
  void route_changed(const RouteChange& change) override;
  // Only what the kernel forwards may be advertised. It may split rows.
  void set_standing(PrefixGroup group, Standing standing);

  // Does one slice of marking and ends the holds that are due. Says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice);
  // Appends one round of messages for each recipient whose buffer is empty.
  void fill(bool withdrawals_only, std::size_t rows_in_a_slice);
  [[nodiscard]] bool can_fill() const;
  // Nothing is pending, for anyone.
  [[nodiscard]] bool is_settled() const;

  [[nodiscard]] Pacer& pacer() { return pacer_; }
  [[nodiscard]] std::size_t advertised(Slot slot) const;
  // By slot, the prefixes on which each recipient is out of date.
  [[nodiscard]] std::vector<std::size_t> backlogs() const;
  // The installed route as this recipient gets it, or why it does not. Valid until `scratch`
  // changes.
  std::expected<const Attributes*, std::string_view> preview(Slot slot, PrefixId id,
                                                             ExportedRoute& scratch) const;
  // Null unless the neighbor is a recipient.
  [[nodiscard]] const ExportProfile* profile(Slot slot) const;
  [[nodiscard]] const Recipients& recipients(Bank bank) const {
    return banks_[bank].outbox.recipients();
  }

 private:
  // What a walk over the table does for a bank.
  struct Marking {
    PerFamily<SlotMask> resend;
    bool recheck_audience = false;

    bool operator==(const Marking&) const = default;
  };
  struct BankState {
    BankState(Table& table, Bank bank) : outbox{table, bank} {}

    Outbox outbox;
    SlotMask removed = 0;
    Marking requested;  // for the next walk
    Marking marking;
    PageWalk walk;
  };

  [[nodiscard]] bool look_alike_outside(const RouteChange& change);
  [[nodiscard]] static SlotMask ready(const Outbox& outbox);
  void flush_held_routes();
  void advance_marking(BankState& bank, std::size_t rows_in_a_slice);
  void mark_page(Outbox& outbox, const Marking& marking, PageId id);
  [[nodiscard]] bool is_marking() const;

  Table& table_;
  std::deque<BankState> banks_;
  std::list<ExportRevision> revisions_;
  Pacer pacer_;
  Instant now_;
  ExportedRoute before_;
  ExportedRoute after_;
};

}  // namespace kestrel
