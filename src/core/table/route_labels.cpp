#include "core/table/route_labels.hpp"

#include "core/table/whereabouts.hpp"

namespace kestrel {

// The catalog in whose own page the twin is routed is not among its homes.
Label label_of_twin(const Table& table, CatalogId name, PrefixId row) {
  const Homes homes = table.twins.homes_of(row);
  const auto home = std::ranges::find(homes, name, &Home::catalog);
  return table.prefixes.label(
      home == homes.end() ? row : table.catalogs[name].place_of_entry(home->entry));
}

Label label_of(const Table& table, OfferId offer, PrefixId id) {
  const CatalogId name = table.offers[offer].catalog();
  if (name == no_catalog || name == table.catalogs.role(page_of(id)).catalog)
    return table.prefixes.label(id);
  return label_of_twin(table, name, first_of(whereabouts_of(table, group_of(id)).rows));
}

}  // namespace kestrel
