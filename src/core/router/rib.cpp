#include "core/router/rib.hpp"

#include <algorithm>

namespace kestrel {

Rib::Rib(std::uint64_t seed) : table_{seed} {
  installer_.add_observer(exporter_);
  installer_.add_observer(importer_.groups());
}

KernelTable& Rib::use_kernel_table(const NetworkView& view, const FibConfig& fib,
                                   std::function<void(const std::string&)> log) {
  KernelTable::Events events{.standing = std::bind_front(&Exporter::set_standing, &exporter_),
                             .resolution_changed = [this](Slot slot) { reassess(slot); },
                             .log = std::move(log)};
  kernel_ = std::make_unique<KernelTable>(table_, view, fib, std::move(events));
  installer_.add_observer(*kernel_);
  return *kernel_;
}

void Rib::reconfigure(const Config& config) {
  table_.sources[local_slot].asn = config.asn;
  if (kernel_ && config.fib) kernel_->reconfigure(*config.fib);
}

PrefixId Rib::reserve_id(const Prefix& prefix) {
  const PrefixId id = table_.prefixes.find_or_insert(prefix);
  table_.add_pages();
  return id;
}

void Rib::add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient) {
  const Slot slot = import_profile.source;
  assert(is_vacant(slot));  // old and new offers must never mix
  table_.sources.resize(std::max<std::size_t>(table_.sources.size(), slot + 1));
  import_profiles_.resize(table_.sources.size());
  table_.sources[slot] = source;
  import_profiles_[slot] = std::move(import_profile);
  exporter_.add_recipient(slot, std::move(recipient));
}

void Rib::remove_neighbor(Slot slot) {
  importer_.commit(slot);
  importer_.groups().remove_source(slot);
  exporter_.remove_recipient(slot);
  if (kernel_) kernel_->source_lost(slot);
  import_profiles_[slot] = {};
  reassessing_.erase(slot);
  to_reassess_.erase(slot);
  if (reassessing_.empty()) reassessment_ = {};
  sweeper_.change_state(slot, SourceState::lost);
}

void Rib::set_state(Slot slot, SourceState wanted) {
  const SourceState state = table_.sources[slot].state;
  if (state == SourceState::lost || state == wanted) return;
  if (kernel_) kernel_->source_judged(slot, wanted);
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
  exporter_.end_event();
  if (originator_.is_busy()) originator_.run_slice(rows_in_a_slice);
  exporter_.end_event();
  work_ = Work::sweeping;
  sweeper_.run_slice();
  work_ = Work::reassessing;
  reassess_slice();
  work_ = Work::offers;
  exporter_.end_event();
  const Instant kernel_due = kernel_ ? kernel_->advance(now) : never;
  if (kernel_) {
    for (const Slot slot : kernel_->take_changed_costs())
      sweeper_.change_state(slot, table_.sources[slot].state);
  }
  if (is_settled()) exporter_.clear_deadlines();
  const Instant exporter_due = exporter_.run(now, rows_in_a_slice);
  if (table_.is_about_to_collect(now)) importer_.groups().recount_ids_in_use();
  const auto ids_in_use = [this](PageId id) {
    exporter_.forget_definitions({id, table_.page(id).members(no_row)});
    const PrefixMask in_use = installer_.ids_in_use(id);
    const PrefixMask freed = table_.page(id).members(no_row) & table_.prefixes.used(id) & ~in_use;
    if (freed != 0 && before_freeing_) before_freeing_({id, freed});
    return in_use;
  };
  const Instant tidy_due = std::min(table_.tidy(now, rows_in_a_slice / 2, ids_in_use),
                                    table_.offers.tidy(now, rows_in_a_slice));
  const bool is_busy =
      sweeper_.is_busy() || originator_.is_busy() || !reassessing_.empty() || !to_reassess_.empty();
  return is_busy ? now : std::min({kernel_due, exporter_due, tidy_due});
}

bool Rib::is_settled() const {
  return !sweeper_.is_busy() && !originator_.is_busy() && reassessing_.empty() &&
         to_reassess_.empty() && exporter_.is_settled() && (!kernel_ || kernel_->is_settled());
}

void Rib::reassess_slice() {
  if (reassessing_.empty()) reassessing_.swap(to_reassess_);
  if (reassessing_.empty()) return;
  std::size_t rows = 0;  // once for each neighbor. Of many neighbors, few offer in one page
  const auto reassess_page = [&](PageId id) {
    const RoutePage& page = table_.page(id);
    std::size_t neighbors = 0;
    for (Column column = 0; column < page.column_count(); ++column) {
      const auto found = reassessing_.find(page.source_of(column));
      if (found == reassessing_.end()) continue;
      importer_.reassess(import_profiles_[found->first], id, found->second);
      ++neighbors;
    }
    rows += 1 + page.row_count() * std::max<std::size_t>(neighbors, 1);
  };
  while (rows < 4096 && !reassessing_.empty()) {
    if (reassessment_.advance(table_, reassess_page, 1)) reassessing_.clear();
  }
}

}  // namespace kestrel
