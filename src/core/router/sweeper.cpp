#include "core/router/sweeper.hpp"

#include <algorithm>

#include "core/table/catalog_loads.hpp"

namespace kestrel {
namespace {

constexpr std::size_t rows_in_a_slice = 16384;

}  // namespace

void Sweeper::change_state(Slot source, SourceState state) {
  if (ends_.empty()) cursor_ = {};
  ends_[source] = {cursor_.lap + 1, cursor_.page};
  installer_.change_state(source, state);
}

void Sweeper::run_slice() {
  if (ends_.empty()) return;
  const bool has_doubts = std::ranges::any_of(ends_, [&](const auto& entry) {
    return table_.sources[entry.first].was_lately(SourceState::doubted);
  });
  const auto sweep = [&](PageId id) {
    if (table_.page(id).is_blank()) return;
    load_catalogs_ahead(table_, id, {.offers = true, .counts = true});
    exporter_.forget_removed(id);
    for (RowIndex row = 0; has_doubts && row < table_.page(id).row_count(); ++row)
      exporter_.follow_doubt({id, row});
    installer_.sweep(id);
  };
  PageWalk walk{cursor_.page};
  if (walk.advance(table_, sweep, rows_in_a_slice)) ++cursor_.lap;
  installer_.commit();
  cursor_.page = walk.next();
  std::erase_if(ends_, [&](const auto& entry) {
    const auto& [source, end] = entry;
    if (cursor_ < end) return false;
    installer_.end_sweep(source);
    exporter_.end_forgetting(source);
    return true;
  });
}

}  // namespace kestrel
