#pragma once

#include "core/import/import_job.hpp"

namespace kestrel {

// The UPDATEs of full tables that this turn has read, divided into jobs by their bytes alone.
// Until the turn imports them, they count as not yet read.
class ImportJobs {
 public:
  using List = std::vector<std::unique_ptr<ImportJob>>;

  ImportJobs(Table& table, Installer& installer) : table_{table}, installer_{installer} {}

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] std::size_t bytes_of(Slot source) const {
    return source < bytes_.size() ? bytes_[source] : 0;
  }
  void add(Slot source, Bytes body);
  // In the order in which they came.
  List take_all();
  List take(Slot source);
  // Their memory serves the next ones. An empty list frees it.
  void reuse(List done) { spare_ = std::move(done); }

 private:
  Table& table_;
  Installer& installer_;
  List waiting_;
  List spare_;
  std::vector<std::size_t> bytes_;  // by slot
};

}  // namespace kestrel
