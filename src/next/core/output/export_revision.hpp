#pragma once

#include "core/decision/change_feed.hpp"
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

  explicit ExportRevision(Table& table) : table_{table}, changes_{table} {}

  // Without `before`, all that it holds is sent again. Otherwise its next hops must be the same.
  void add(const Outbox& outbox, unsigned position, std::optional<ExportProfile> before);
  // Routes that have not changed may go to other neighbors than before.
  void recheck_audiences() { changes_.outdate_all().rechecks_audiences = true; }
  void remove_recipient(Slot slot);

  // Call for each decision. It returns nothing unless the row was under an earlier policy.
  std::span<const Finding> follow(const Decision& decision,
                                  std::span<const std::unique_ptr<Outbox>> banks);
  std::vector<Part> take_parts() { return std::exchange(parts_, {}); }
  void drop_finished() { changes_.drop_finished(); }

  [[nodiscard]] bool is_busy() const { return !changes_.empty(); }
  [[nodiscard]] SlotMask recipients_in(Bank bank) const;
  [[nodiscard]] bool is_for_new_roas() const {
    return changes_.any_of([](const Change& change) { return change.has_new_roas; });
  }

 private:
  // Recipients that were of one kind, and are so still.
  struct Group {
    Bank bank = 0;
    SlotMask recipients = 0;
    std::optional<ExportProfile> before;
  };
  struct Change {
    std::vector<Group> groups;
    bool rechecks_audiences = false;
    bool has_new_roas = false;
  };

  SlotMask differing(const Decision& decision, Outbox& outbox, Group& group);
  // Whether all the row's prefixes differ. Those that do are left in `different_`.
  bool differs(RowId row, OfferId old_route, const ExportProfile& before, OfferId route,
               const ExportProfile& after);

  const Table& table_;
  Generations<Change> changes_;
  std::vector<Finding> findings_;  // by bank
  std::vector<PrefixGroup> different_;
  std::vector<Part> parts_;
  ExportJudge old_judge_{table_};
  ExportJudge judge_{table_};
};

}  // namespace kestrel
