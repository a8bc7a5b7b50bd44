#pragma once

#include "core/decision/installer.hpp"
#include "core/import/import_policy.hpp"

namespace kestrel {

// Runs a stored offer, as it was received, through import for prefixes whose places are known. The
// policy runs once for all of them, unless it tells them apart by their class or their labels.
// What it makes keeps the offer's name, unless the policy changes the label.
class Assessor {
 public:
  explicit Assessor(Table& table) : Assessor{table, table.offers} {}
  // For a trial, whose offers stay out of the table.
  Assessor(const Table& table, OfferStore& results) : table_{table}, results_{results} {}

  // The profile must outlive the calls that follow.
  void begin(const ImportProfile& profile, OfferId route);
  // Appends what the places are to be offered.
  void assess(PrefixGroup places, std::vector<Edit>& edits);
  // `none` if the table is full.
  OfferId judge(Label label, PrefixClass prefix_class);
  // For a prefix that has another label in the table than it has in the route.
  OfferId judge_apart(PrefixId id, Label label);

 private:
  void assess_alike(PrefixGroup places, Label label, std::vector<Edit>& edits);
  Offer run_policy(Label label, PrefixClass prefix_class);

  const Table& table_;
  OfferStore& results_;
  ImportPolicy policy_;
  const ImportProfile* profile_ = nullptr;
  OfferId route_ = OfferId::none;
  bool reads_labels_ = false;
  Label label_;  // that these are for:
  boost::container::small_vector<std::pair<PrefixClass, OfferId>, 4> verdicts_;
  Attributes received_;
  std::vector<std::uint32_t> fitted_;
  std::vector<Prefix> prefixes_;
};

}  // namespace kestrel
