#include "core/router/rib.hpp"

#include <algorithm>

namespace kestrel {

void Rib::add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient) {
  const Slot slot = import_profile.source;
  assert(is_vacant(slot));  // old and new offers must never mix
  table.sources.resize(std::max<std::size_t>(table.sources.size(), slot + 1));
  import_profiles_.resize(table.sources.size());
  table.sources[slot] = source;
  import_profiles_[slot] = std::move(import_profile);
  exporter.add_recipient(slot, std::move(recipient));
}

void Rib::remove_neighbor(Slot slot) {
  importer.commit(slot);
  importer.groups().remove_source(slot);
  exporter.remove_recipient(slot);
  if (kernel) kernel->source_lost(slot);
  import_profiles_[slot] = {};
  reassessing_.erase(slot);
  to_reassess_.erase(slot);
  if (reassessing_.empty()) reassessment_ = {};
  sweeper_.change_state(slot, SourceState::lost);
}

void Rib::set_suspect(Slot slot, bool is_suspect) {
  const SourceState state = table.sources[slot].state;
  const SourceState wanted = is_suspect ? SourceState::suspect : SourceState::usable;
  if (state == SourceState::lost || state == wanted) return;
  if (kernel) kernel->source_suspect(slot, is_suspect);
  sweeper_.change_state(slot, wanted);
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
  exporter.end_event();
  if (originator.is_busy()) originator.run_slice();
  exporter.end_event();
  work_ = Work::sweeping;
  sweeper_.run_slice();
  work_ = Work::reassessing;
  reassess_slice();
  work_ = Work::offers;
  exporter.end_event();
  const Instant kernel_due = kernel ? kernel->advance(now) : never;
  if (kernel) {
    for (const Slot slot : kernel->take_changed_costs())
      sweeper_.change_state(slot, table.sources[slot].state);
  }
  if (is_settled()) exporter.clear_deadlines();
  const Instant exporter_due = exporter.run(now, rows_in_a_slice);
  if (table.is_about_to_collect(now)) importer.groups().recount_ids_in_use();
  const auto ids_in_use = [this](PageId id) {
    exporter.forget_definitions({id, table.page(id).members(no_row)});
    const PrefixMask in_use = installer.ids_in_use(id);
    const PrefixMask freed = table.page(id).members(no_row) & table.prefixes.used(id) & ~in_use;
    if (freed != 0 && before_freeing) before_freeing({id, freed});
    return in_use;
  };
  const Instant tidy_due = std::min(table.tidy(now, rows_in_a_slice / 2, ids_in_use),
                                    table.offers.tidy(now, rows_in_a_slice));
  const bool is_busy =
      sweeper_.is_busy() || originator.is_busy() || !reassessing_.empty() || !to_reassess_.empty();
  return is_busy ? now : std::min({kernel_due, exporter_due, tidy_due});
}

bool Rib::is_settled() const {
  return !sweeper_.is_busy() && !originator.is_busy() && reassessing_.empty() &&
         to_reassess_.empty() && exporter.is_settled() && (!kernel || kernel->is_settled());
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
