#include "core/router/rib.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Nothing is sent meanwhile, so small slices would gain nothing.
constexpr std::size_t rows_in_an_urgent_slice = 32768;

}  // namespace

void Rib::add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient) {
  // Rare, since a redial takes longer than a purge; but old and new offers must never mix.
  while (is_purging()) purge_slice(rows_in_an_urgent_slice);
  const Slot slot = import_profile.source;
  table.sources.resize(std::max<std::size_t>(table.sources.size(), slot + 1));
  import_profiles_.resize(table.sources.size());
  table.sources[slot] = source;
  import_profiles_[slot] = std::move(import_profile);
  exporter.add_recipient(slot, std::move(recipient));
}

void Rib::remove_neighbor(Slot slot) {
  importer.flush(slot);
  exporter.remove_recipient(slot);
  if (kernel) kernel->source_lost(slot);
  import_profiles_[slot] = {};
  reassessing_.erase(slot);
  to_reassess_.erase(slot);
  if (reassessing_.empty()) reassessment_ = {};
  is_gone_.resize(table.sources.size());
  is_gone_[slot] = true;
  purge_ = {};
}

void Rib::change_import_profile(ImportProfile profile) {
  const Slot slot = profile.source;
  import_profiles_[slot] = std::move(profile);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): try_emplace does move from it
void Rib::reassess(Slot slot, std::optional<AffectedRoutes> affected) {
  const auto [entry, is_new] = to_reassess_.try_emplace(slot, std::move(affected));
  if (!is_new) entry->second.reset();  // two changes have piled up
}

Instant Rib::run(Instant now, std::size_t rows_in_a_slice) {
  if (is_purging()) {
    purge_slice(has_dead_routes() ? rows_in_an_urgent_slice : rows_in_a_slice);
    if (has_dead_routes()) return now;
  }
  if (originator.is_busy()) originator.run_slice();
  reassess_slice();
  const Instant kernel_due = kernel ? kernel->advance(now) : never;
  exporter.pacer().note_table_size(installer.installed_count(), now);
  const Instant exporter_due = exporter.run(now, rows_in_a_slice);
  const auto ids_in_use = [this](PageId id) { return installer.ids_in_use(id); };
  const Instant tidy_due =
      exporter.pacer().is_swamped() ? never : table.tidy(now, rows_in_a_slice / 2, ids_in_use);
  const bool is_busy =
      is_purging() || originator.is_busy() || !reassessing_.empty() || !to_reassess_.empty();
  return is_busy ? now : std::min({kernel_due, exporter_due, tidy_due});
}

bool Rib::is_settled() const {
  return !is_purging() && !originator.is_busy() && reassessing_.empty() && to_reassess_.empty() &&
         exporter.is_settled() && (!kernel || kernel->is_settled());
}

bool Rib::has_dead_routes() const {
  for (std::size_t slot = 0; slot < is_gone_.size(); ++slot) {
    if (is_gone_[slot] && table.sources[slot].received > 0) return true;
  }
  return false;
}

void Rib::purge_slice(std::size_t rows) {
  const auto purge_page = [&](PageId id) {
    exporter.forget_removed(id);
    installer.remove_offers(id, is_gone_);
  };
  if (!purge_.advance(table, purge_page, rows)) return;
  is_gone_.clear();
  exporter.end_forgetting();
}

void Rib::reassess_slice() {
  if (reassessing_.empty()) reassessing_.swap(to_reassess_);
  if (reassessing_.empty()) return;
  const auto reassess_page = [&](PageId id) {
    for (const auto& [slot, affected] : reassessing_) {
      importer.reassess(import_profiles_[slot], id, affected);
    }
  };
  if (reassessment_.advance(table, reassess_page, 1 + 4096 / reassessing_.size()))
    reassessing_.clear();
}

}  // namespace kestrel
