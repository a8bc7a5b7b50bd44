#pragma once

#include <set>

#include "core/decision/change_feed.hpp"
#include "core/output/export_comparison.hpp"
#include "core/output/export_sieve.hpp"
#include "core/output/outbox.hpp"
#include "core/table/generations.hpp"

namespace kestrel {

// After export policies have changed, compares what each row's old route was under the old policy
// with what its new route is under the new one, so that only differences are sent.
class ExportRevision {
 public:
  // For one bank and one row.
  struct Finding {
    SlotMask compared = 0;
    SlotMask differing = 0;
  };

  // Some of a row's prefixes, which differ while its others do not.
  struct Part {
    Bank bank = 0;
    SlotMask recipients = 0;
    std::vector<PrefixGroup> ids;
  };

  explicit ExportRevision(Table& table) : table_{table}, generations_{table} {}

  // Without `before`, all that it holds is sent again. Otherwise its next hops must be the same.
  void add(Outbox& outbox, unsigned position, std::optional<ExportProfile> before);
  // Routes that have not changed may go to other neighbors than before.
  void recheck_audiences() {
    generations_.outdate_all();
    rechecks_audiences_ = true;
  }
  // An audience is judged by a path's head, so this finds the prefixes with its AS in their tails.
  void recheck_tails(Slot slot) {
    recheck_audiences();
    with_tails_in_question_.insert(slot);
  }
  void remove_recipient(Slot slot);

  // Call for each decision. It returns nothing unless the row was under an earlier policy.
  std::span<const Finding> follow(const Decision& decision,
                                  std::span<const std::unique_ptr<Outbox>> banks);
  std::vector<Part> take_parts() { return std::exchange(parts_, {}); }
  void drop_finished();

  [[nodiscard]] bool is_busy() const { return !groups_.empty() || rechecks_audiences_; }
  // How many changes have come since the first of this walk. Each keeps old policies in memory.
  [[nodiscard]] Generation later_changes() const {
    return groups_.empty() ? 0 : groups_.back().generation;
  }
  [[nodiscard]] SlotMask recipients_in(Bank bank) const;
  [[nodiscard]] bool is_for_new_roas() const { return has_new_roas_; }

 private:
  struct Sifting {
    std::shared_ptr<ExportSieve> sieve;  // from the old policy to the present one
    SlotMask recipients = 0;
  };
  // Those of a bank's recipients whose policies have changed together.
  struct Group {
    Generation generation = 0;
    Bank bank = 0;
    bool has_clients = false;  // of a route server, and then no others
    SlotMask recipients = 0;
    std::shared_ptr<SharedRules> before;
    SlotMask with_other_changes = 0;  // than to their rules
    std::vector<Sifting> siftings;
    bool has_too_many_edits = false;  // for a sieve each
  };

  Group& group_for(Outbox& outbox, unsigned position, Generation generation, bool has_old_policy);
  void note_change(Group& group, unsigned position, const ExportProfile* before,
                   const ExportProfile& after);
  std::shared_ptr<ExportSieve> sieve_for(const ExportProfile& before, const ExportProfile& after);
  void find_in_tails(const Decision& decision, const Recipients& bank, Slot slot);
  SlotMask differing(const Decision& decision, Outbox& outbox, Group& group, SlotMask recipients);
  // Returns those for whom the whole row differs.
  SlotMask compare(const Decision& decision, Outbox& outbox, Group& group,
                   std::span<const PrefixGroup> ids, SlotMask recipients);

  const Table& table_;
  Generations generations_;
  std::vector<Group> groups_;  // the oldest first
  std::vector<std::shared_ptr<ExportSieve>> sieves_;
  std::set<Slot> with_tails_in_question_;
  bool rechecks_audiences_ = false;
  bool has_new_roas_ = false;
  std::uint64_t rows_followed_ = 0;
  std::vector<Finding> findings_;  // by bank
  std::vector<Part> parts_;
  ExportComparison comparison_{table_};
};

}  // namespace kestrel
