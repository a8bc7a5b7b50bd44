#include "core/output/recipients.hpp"

namespace kestrel {

namespace {

bool has_second_choice(const Table& table, const RoutePage& page, RowIndex row) {
  for (Column column = 0; column < page.column_count(); ++column) {
    const OfferId offer = page.offer(row, column);
    if (offer == OfferId::none || column == page.best_column(row)) continue;
    const Assessment assessment = table.offers[offer].assessment();
    if (assessment.is_served && assessment.rejection == Rejection::none &&
        table.sources[assessment.source].is_eligible()) {
      return true;
    }
  }
  return false;
}

}  // namespace

SlotMask Recipients::audience(const Table& table, const RoutePage& page, RowIndex row,
                              Family family) const {
  const SlotMask usual = audience(table, page.installed(row), family);
  const SlotMask left = masks_.clients_by_family[family] & ~usual;
  return left != 0 && has_second_choice(table, page, row) ? usual | left : usual;
}

}  // namespace kestrel
