#include "core/output/disclosure.hpp"

namespace kestrel {
namespace {

// False if there is none.
bool are_all_unwanted(const Table& table, std::span<const std::uint32_t> offers) {
  bool has_any = false;
  for (const std::uint32_t id : offers) {
    if (OfferId{id} == OfferId::none) continue;
    if (!is_unwanted(table.offers[OfferId{id}].assessment())) return false;
    has_any = true;
  }
  return has_any;
}

}  // namespace

SlotMask may_see_all_entries(const Table& table, const Recipients& bank, const Catalog& catalog,
                             Slot source, SlotMask recipients) {
  if (!table.offers.has_restricted()) return recipients;
  const auto heed_marks = [&](OfferId id) {
    if (id != OfferId::none && table.offers[id].source() == source &&
        is_confined(table.offers[id].assessment()))
      recipients &= bank.audience(table, id, catalog.family);
  };
  EntrySet rejected;
  EntrySet wanted;
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.entries.empty()) continue;
    heed_marks(offer.id);
    (is_unwanted(table.offers[offer.id].assessment()) ? rejected : wanted) |= offer.entries;
  }
  rejected -= wanted;
  if (!rejected.empty()) return 0;
  catalog.for_each_spilled([&](PrefixGroup rows) {
    for_each_row(table, rows, [&](PrefixGroup /*part*/, RowIndex row) {
      if (row == no_row) return;
      const auto offers = table.page(rows.page).offers(row);
      for (const std::uint32_t id : offers) heed_marks(OfferId{id});
      if (are_all_unwanted(table, offers)) recipients = 0;
    });
  });
  return recipients;
}

}  // namespace kestrel
