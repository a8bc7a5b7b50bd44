#pragma once

#include <boost/container/flat_map.hpp>

#include "core/import/assessor.hpp"
#include "core/policy/roa_table.hpp"
#include "core/table/generations.hpp"

namespace kestrel {

// Runs stored offers through import again, after their sources' policies have changed.
class Reassessment {
 public:
  Reassessment(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, changes_{table}, assessor_{table} {}

  // For all the source's offers, or the affected ones.
  void add(Slot source, std::optional<AffectedRoutes> affected);
  void remove_source(Slot source);
  void drop_finished() { changes_.drop_finished(); }
  [[nodiscard]] bool is_busy() const { return !changes_.empty(); }

  // Judges the rows that are about to be decided. `profiles` are by slot.
  void judge_undecided(std::span<const ImportProfile> profiles);

 private:
  using Change = boost::container::flat_map<Slot, std::optional<AffectedRoutes>>;
  struct Due {
    OfferId offer = OfferId::none;
    PrefixGroup places;
  };

  void pick_out(RowId row, OfferId offer, const std::optional<AffectedRoutes>& affected,
                const ImportProfile& profile);
  PrefixMask affected_among(PrefixGroup places, OfferId offer, const AffectedRoutes& affected,
                            const ImportProfile& profile);
  void judge(std::span<const Due> due, const ImportProfile& profile);

  Table& table_;
  Installer& installer_;
  Generations<Change> changes_;
  Assessor assessor_;
  std::vector<Due> due_;
  std::vector<Edit> edits_;
  Attributes received_;
};

// Not only the installed ones: a route server's client may use another, and so may a repair.
RoaTable::Routes accepted_routes(const Table& table);

}  // namespace kestrel
