#pragma once

#include "core/output/differences.hpp"
#include "core/output/export_judge.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

// Compares what a bank's recipients were sent under their old policies with what they are due now.
// It runs the policies once for all who are in one lot (shared_rules.hpp) under both.
class ExportComparison {
 public:
  struct Past {
    OfferId route = OfferId::none;
    SharedRules& rules;
  };

  explicit ExportComparison(const Table& table) : table_{table} {}

  // Both routes must have the same home. `with_other_changes` differ in more than their rules.
  Differences run(const Recipients& bank, Past past, OfferId route,
                  std::span<const PrefixGroup> ids, SlotMask among, SlotMask with_other_changes);

 private:
  struct Side;

  void compare(const Side& before, const Side& after, SlotMask those, Differences& found);
  SlotMask told_apart(const Side& before, const Attributes& old_route, const Side& after,
                      const Attributes& route, SlotMask those);

  const Table& table_;
  std::vector<PrefixGroup> places_;
  ExportJudge old_judge_{table_};
  ExportJudge judge_{table_};
  Attributes scratch_;
};

}  // namespace kestrel
