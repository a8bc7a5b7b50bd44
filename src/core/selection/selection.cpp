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

std::optional<UniformChoice> Selection::find(const Prefix& prefix) const {
  const PrefixId id = prefixes().find(prefix);
  if (id == PrefixIndex::absent) return std::nullopt;
  const UniformChoice choice = choice_for(id);
  return choice.has_offers() ? std::optional{choice} : std::nullopt;
}

PrefixMask Selection::same_attributes_as_first(PrefixGroup group) const {
  const PrefixMask varying = table_->twins.with_several_labels(group.page);
  const PrefixMask first = group.prefixes & -group.prefixes;
  group.prefixes &= (varying & first) != 0 ? first : ~varying;
  PageLabels::Cursor{prefixes().labels(group.page)}.narrow(group.prefixes);
  return group.prefixes;
}

}  // namespace kestrel
