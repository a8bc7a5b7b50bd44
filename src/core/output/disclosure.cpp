#include "core/output/disclosure.hpp"

#include "core/base/effort.hpp"
#include "core/output/entry_rows.hpp"

namespace kestrel {

EntrySet entries_named_by(const Table& table, const Catalog& catalog, Slot source) {
  if (!catalog.has_had_editions || !table.sources[source].takes_catalogs)
    return EntrySet::all(catalog.size);
  const Binding* binding = catalog.binding_of(source);
  if (binding == nullptr) return {};  // its routes have outlasted its number
  return binding->edition ? EntrySet{binding->edition->shared()} : EntrySet::all(catalog.size);
}

SlotMask may_see_entries(const Table& table, const Recipients& bank, const Catalog& catalog,
                         Slot source, SlotMask recipients, EntrySet& shown) {
  if (!table.offers.has_restricted() && catalog.unwanted.empty()) return recipients;
  effort::spend(catalog.spilled.count());
  EntrySet rejected{catalog.unwanted};
  EntrySet wanted;
  const auto heed = [&](OfferId id, const auto& entries) {
    if (id == OfferId::none || entries.empty()) return;
    const Assessment assessment = table.offers[id].assessment();
    if (assessment.source == source && is_confined(assessment))
      recipients &= bank.audience(table, id, catalog.family);
    (is_unwanted(assessment) ? rejected : wanted) |= entries;
  };
  for (const CatalogOffer& offer : catalog.offers) heed(offer.id, offer.entries);
  for_each_row_part(table, catalog, EntrySet{catalog.spilled}, [&](const RowPart& part) {
    for (const std::uint32_t id : table.page(part.row.page).offers(part.row.row))
      heed(OfferId{id}, part.entries);
  });
  rejected -= wanted;
  shown -= rejected;
  return recipients;
}

}  // namespace kestrel
