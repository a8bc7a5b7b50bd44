#include "core/selection/selection.hpp"

namespace kestrel {

// Each load needs the one before it, so they are started a page apart.
void Selection::prefetch_from(PageId page) const {
  if (page + 2 < page_count()) table_->page(page + 2).prefetch_rows();
  if (page + 1 >= page_count()) return;
  const RoutePage& next = table_->page(page + 1);
  for (RowIndex row = 0; row < next.row_count(); ++row) {
    table_->offers.prefetch(next.installed(row));
  }
  prefixes().prefetch_run(prefix_id(page + 1, 0), page_size * sizeof(std::uint64_t));
}

PrefixGroup Selection::known_prefixes(PageId page) const {
  if (!table_->page(page).has_ids()) return {page, 0};
  return {page, ~table_->page(page).members(no_row) | table_->listed(page)};
}

std::size_t Selection::choice_count(PageId page) const {
  return table_->page(page).row_count() + (table_->page(page).use() == PageUse::entries ? 1 : 0);
}

bool Selection::may_offer_in(PageId page, Slot source) const {
  const RoutePage& routes = table_->page(page);
  return routes.use() == PageUse::entries ||
         (routes.has_ids() && routes.column_of(source) != no_column);
}

PrefixMask Selection::same_attributes_as_first(PrefixGroup group) const {
  const PrefixMask varying = table_->twins.with_several_labels(group.page);
  const PrefixMask first = group.prefixes & -group.prefixes;
  group.prefixes &= (varying & first) != 0 ? first : ~varying;
  PageLabels::Cursor{prefixes().labels(group.page)}.narrow(group.prefixes);
  return group.prefixes;
}

}  // namespace kestrel
