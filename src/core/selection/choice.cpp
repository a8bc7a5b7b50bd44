#include "core/selection/choice.hpp"

namespace kestrel {

Choice::Choice(const Table& table, PrefixGroup among) : table_{&table}, group_{among} {
  if (!table.page(among.page).has_ids()) return;
  if (table.prefixes.has_tails(among.page)) {
    PageLabels::Cursor{table.prefixes.labels(among.page)}.narrow(among.prefixes);
  }
  Whereabouts some = whereabouts_of(table, among);
  state_ = keep_one_state(table, some);
  is_in_sets_ = some.is_in_sets();
  if (!is_in_sets_) {
    group_ = some.ids;
    if (has_state()) best_ = page().best_column(state_.row);
    return;
  }
  for (const CatalogOffer& offer : table.catalogs[some.catalog].offers) {
    if (some.keep_alike_in(offer.entries.in_block(some.block))) {
      gathered_.push_back(std::to_underlying(offer.id));
    }
  }
  group_ = some.ids;
  const OfferId installed = has_state() ? page().installed(state_.row) : OfferId::none;
  if (installed == OfferId::none) return;
  best_ = static_cast<Column>(std::ranges::find(gathered_, std::to_underlying(installed)) -
                              gathered_.begin());
  if (best_ != gathered_.size()) return;
  // Its offer has gone, and the next decision is yet to come. Until then it hides any newer offer
  // of its source, so that no source is seen with two.
  best_ = std::min(best_, column_of(table.offers[installed].source()));
  if (best_ == gathered_.size()) gathered_.emplace_back();
  gathered_[best_] = std::to_underlying(installed);
}

Column Choice::column_of(Slot source) const {
  if (!is_in_sets_) return has_state() ? page().column_of(source) : no_column;
  const auto found = std::ranges::find_if(gathered_, [&](std::uint32_t id) {
    return OfferId{id} != OfferId::none && table_->offers[OfferId{id}].source() == source;
  });
  return found == gathered_.end() ? no_column : static_cast<Column>(found - gathered_.begin());
}

}  // namespace kestrel
