#pragma once

#include "core/import/assignments.hpp"
#include "core/import/import_policy.hpp"

namespace kestrel {

// Runs one route through import for prefixes whose ids are known. The policy runs once for all of
// them, unless it tells them apart by their class or their labels.
class Assessor {
 public:
  Assessor(const Table& table, Assignments& assignments)
      : table_{table}, assignments_{assignments} {}

  // The profile and the attributes must outlive the calls of assess() that follow. Prefixes for
  // which the outcome is `current` are left alone. Labelled outcomes bear the name of `catalog`.
  // One of those two must be given.
  void begin(const ImportProfile& profile, const Attributes& received, PathFault fault,
             OfferId current, CatalogId catalog);
  // With `is_labelled`, each prefix has a label, which comes before the route's communities.
  void assess(PrefixGroup group, bool is_labelled) {
    if (is_labelled && usual_batch_ == assignments_.batch() &&
        !table_.prefixes.has_default_route(group)) {
      assignments_.add(group, usual_);
    } else {
      assess_by_class(group, is_labelled);
    }
  }
  // These communities come before the route's.
  void assess_with(PrefixGroup group, Label label, bool may_keep_name);
  // Starts loading what the policy will read about these prefixes.
  void prefetch(PrefixGroup group) {
    if (depends_on_prefix_) prefetch(*profile_, group);
  }
  // The same before begin().
  void prefetch(const ImportProfile& profile, PrefixGroup group);

 private:
  void assess_by_class(PrefixGroup group, bool is_labelled);
  template <typename Visit>
  void for_each_class(PrefixGroup group, const Attributes& attributes, const Visit& visit) const;
  void judge(PrefixClass prefix_class);
  bool try_assign_named(PrefixGroup group, Offer offer, Label label);
  void assign_fitted(PrefixGroup group, Offer::Words offer);
  void assign(PrefixGroup group, Offer::Words offer);

  const Table& table_;
  Assignments& assignments_;
  ImportPolicy policy_;
  const ImportProfile* profile_ = nullptr;
  ImportProfile without_records_;
  const Attributes* received_ = nullptr;
  PathFault fault_ = PathFault::none;
  OfferId current_ = OfferId::none;
  CatalogId catalog_ = no_catalog;
  bool depends_on_prefix_ = false;
  bool reads_labels_ = false;
  std::optional<PrefixClass> judged_class_;  // what the two below are for
  Offer::Words judged_;
  std::vector<std::uint32_t> labelled_;
  Assignments::Ticket usual_{};  // for `labelled_`, if the policy treats all prefixes alike
  std::optional<std::uint64_t> usual_batch_;
  std::vector<std::uint32_t> fitted_;
  std::vector<Prefix> prefixes_;
  Attributes whole_;
};

}  // namespace kestrel
