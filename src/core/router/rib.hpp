#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/fib/kernel_table.hpp"
#include "core/import/importer.hpp"
#include "core/import/originator.hpp"
#include "core/output/exporter.hpp"
#include "core/router/sweeper.hpp"

namespace kestrel {

// The three stages around their table, and the work on it that takes more than one slice.
class Rib {
 public:
  // What is changing the table at this moment.
  enum class Work : std::uint8_t { offers, sweeping, reassessing };

  explicit Rib(std::uint64_t seed) : table{seed} {
    installer.add_observer(exporter);
    exporter.follow_kernel([this](PageId id) { return kernel ? kernel->behind(id) : 0; });
    installer.add_observer(importer.groups());
  }

  void add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient);
  void remove_neighbor(Slot slot);
  // A suspect neighbor's offers are ineligible from this moment, but are kept.
  void set_suspect(Slot slot, bool is_suspect);
  // False while the offers of the slot's last session are being removed.
  [[nodiscard]] bool is_vacant(Slot slot) const { return !sweeper_.is_sweeping(slot); }
  void change_import_profile(ImportProfile profile);
  // Soon runs the neighbor's stored offers through its profile again: all, or the affected ones.
  void reassess(Slot slot, std::optional<AffectedRoutes> affected = {});
  [[nodiscard]] const ImportProfile& import_profile(Slot slot) const {
    return import_profiles_[slot];
  }

  // Does one slice of work, and says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice);
  // While this holds, some installed routes may be from sources that are no longer usable.
  [[nodiscard]] bool has_dead_routes() const { return sweeper_.is_busy(); }
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] Work work() const { return work_; }

  Table table;
  Installer installer{table};
  UpdateDecoder decoder;
  Importer importer{table, installer};
  Originator originator{table, installer};
  Exporter exporter{table};
  std::unique_ptr<KernelTable> kernel;              // null without [fib]
  std::function<void(PrefixGroup)> before_freeing;  // these ids, which others may then get

 private:
  void reassess_slice();

  std::vector<ImportProfile> import_profiles_;  // by slot
  Sweeper sweeper_{table, installer, exporter};
  std::map<Slot, std::optional<AffectedRoutes>> reassessing_;
  std::map<Slot, std::optional<AffectedRoutes>> to_reassess_;  // in the next walk
  PageWalk reassessment_;
  Work work_ = Work::offers;
};

}  // namespace kestrel
