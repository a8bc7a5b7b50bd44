#pragma once

#include "core/output/export_survey.hpp"
#include "core/output/outbox.hpp"

namespace kestrel {

// After an export policy has changed, finds the routes that it really changes, so that only those
// are sent.
class ExportRevision {
 public:
  ExportRevision(Slot slot, ExportProfile before, ExportProfile after,
                 std::shared_ptr<ExportSurvey> survey)
      : bank_{bank_of(slot)},
        recipients_{mask_of(slot)},
        before_{std::move(before)},
        after_{std::move(after)},
        survey_{std::move(survey)} {}

  // Takes on another recipient, if it has undergone the same change and the walk has not begun.
  bool try_include(Slot slot, const ExportProfile& before, const ExportProfile& after);
  [[nodiscard]] bool includes(Slot slot) const {
    return bank_of(slot) == bank_ && (recipients_ & mask_of(slot)) != 0;
  }
  void exclude(Slot slot) {
    if (includes(slot)) recipients_ &= ~mask_of(slot);
  }
  // One slice, which it takes from `rows_left`. True when done.
  bool advance(Table& table, Outbox& outbox, std::size_t& rows_left);
  [[nodiscard]] Bank bank() const { return bank_; }
  [[nodiscard]] SlotMask recipients() const { return recipients_; }
  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] bool is_for_new_roas() const { return before_.roas != after_.roas; }
  // Null if it looks at every route.
  [[nodiscard]] const std::shared_ptr<ExportSurvey>& survey() const { return survey_; }
  // For a row that has come from another page, perhaps to one that the walk has passed: those whose
  // route for it may have changed.
  SlotMask outdated_on(const Table& table, RowRef row);
  // Those who may still hold what an old filter made of a route.
  [[nodiscard]] SlotMask formerly_filtered() const { return before_.filter ? recipients_ : 0; }

 private:
  [[nodiscard]] PrefixMask in_question(PageId id) const {
    return survey_ ? survey_->found_in(id) : ~PrefixMask{0};
  }
  void revise_for_clients(Table& table, Outbox& outbox, PageId id, RowIndex row);
  PrefixMask changed_prefixes(const Table& table, PrefixGroup group, OfferId offer);
  PrefixMask changed_prefixes(const Table& table, PrefixGroup group, OfferId offer, Label label);
  // The bytes that a message has left for a prefix, by the better of the two policies. Else 0.
  std::size_t room_if_changed(const Table& table, OfferId offer, Family family, Label label,
                              PrefixClass old_class, PrefixClass new_class);
  bool differs(const Table& table, OfferId offer, Family family, Label label, PrefixClass old_class,
               PrefixClass new_class);

  Bank bank_;
  SlotMask recipients_;
  ExportProfile before_;
  ExportProfile after_;
  std::shared_ptr<ExportSurvey> survey_;
  PageWalk walk_;
  bool has_started_ = false;
  ExportedRoute old_route_;
  ExportedRoute new_route_;
  Attributes unfiltered_;
};

}  // namespace kestrel
