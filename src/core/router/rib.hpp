#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/fib/kernel_table.hpp"
#include "core/import/importer.hpp"
#include "core/import/originator.hpp"
#include "core/output/exporter.hpp"

namespace kestrel {

// The three stages around their table, and the work on it that takes more than one slice.
class Rib {
 public:
  explicit Rib(std::uint64_t seed) : table{seed} { installer.add_observer(exporter); }

  void add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient);
  void remove_neighbor(Slot slot);
  void change_import_profile(ImportProfile profile);
  // Soon runs the neighbor's stored offers through its profile again: all, or the affected ones.
  void reassess(Slot slot, std::optional<AffectedRoutes> affected = {});
  [[nodiscard]] const ImportProfile& import_profile(Slot slot) const {
    return import_profiles_[slot];
  }

  // Does one slice of work, and says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice);
  [[nodiscard]] bool is_purging() const { return !is_gone_.empty(); }
  // While this holds, nothing may be sent.
  [[nodiscard]] bool has_dead_routes() const;
  [[nodiscard]] bool is_settled() const;

  Table table;
  Installer installer{table};
  UpdateDecoder decoder;
  Importer importer{table, installer};
  Originator originator{table, installer};
  Exporter exporter{table};
  std::unique_ptr<KernelTable> kernel;  // null without [fib]

 private:
  void purge_slice(std::size_t rows);
  void reassess_slice();

  std::vector<ImportProfile> import_profiles_;  // by slot
  std::vector<bool> is_gone_;                   // by slot; empty when nobody is
  PageWalk purge_;
  std::map<Slot, std::optional<AffectedRoutes>> reassessing_;
  std::map<Slot, std::optional<AffectedRoutes>> to_reassess_;  // in the next walk
  PageWalk reassessment_;
};

}  // namespace kestrel
