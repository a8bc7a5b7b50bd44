#pragma once

#include "core/output/export_policy.hpp"

namespace kestrel {

// What one kind of recipient makes of a labelled offer, for all the entries of a catalog. Its
// policy runs once for each class of entries. It reuses its memory from one route to the next.
class ClassHeads {
 public:
  // Each head takes the next number. False unless each class has a head or is refused: then the
  // route must be encoded for each label.
  bool encode(const Table& table, const Catalog& catalog, OfferId offer,
              const ExportProfile& profile, std::uint64_t& last_number);
  [[nodiscard]] const StoredEntries& refused() const { return refused_; }
  // Calls `visit(part, route, number)` for each class with some of the entries. None may be
  // refused.
  template <typename Visit>
  void for_each(const EntrySet& entries, const Visit& visit) const {
    for (std::size_t index = 0; index < classes_->size(); ++index) {
      const EntrySet part{entries, (*classes_)[index].entries};
      if (!part.empty()) visit(part, routes_[index], first_number_ + index);
    }
  }

 private:
  LabelClasses classes_;
  std::vector<ExportedRoute> routes_;  // by class
  StoredEntries refused_{most_entries};
  std::uint64_t first_number_ = 0;
};

}  // namespace kestrel
