#pragma once

#include "core/output/export_policy.hpp"

namespace kestrel {

// What one kind of recipient makes of a tailed offer, for all the entries of a catalog. Its policy
// runs once for each class of labels. It reuses its memory from one route to the next.
class TailedHeads {
 public:
  enum class Outcome : std::uint8_t {
    headed,     // each class has a head
    refused,    // for every entry
    undecided,  // so the route must be encoded for each label, and spelled out
  };

  // Each head takes the next number.
  Outcome encode(const Table& table, const Catalog& catalog, OfferId offer,
                 const ExportProfile& profile, std::uint64_t& last_number);
  // If it is headed: calls `visit(part, route, number)` for each class with some of the entries.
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
  std::uint64_t first_number_ = 0;
};

}  // namespace kestrel
