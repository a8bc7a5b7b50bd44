#pragma once

#include "core/table/table.hpp"

// Which label a labelled offer leaves to a prefix. That is the prefix's own, except for a twin
// whose catalogs list it with different ones: an offer that bears a name has the label of that
// catalog. So all of a catalog's routes are one offer and travel by name, whatever other origins
// say.
//
// These take the name, which may be `no_catalog`, and the places where the prefixes are routed.

namespace kestrel {

Label label_of_twin(const Table& table, CatalogId name, PrefixId row);

// Narrows the places to the lowest and some that share its label, and returns that.
inline Label narrow_to_label(const Table& table, CatalogId name, PrefixGroup& rows) {
  if (name != no_catalog) {
    const PrefixMask varying = table.twins.with_several_labels(rows.page);
    if ((varying & rows.prefixes & -rows.prefixes) != 0) {
      rows = group_of(first_of(rows));
      return label_of_twin(table, name, first_of(rows));
    }
    rows.prefixes &= ~varying;
  }
  return PageLabels::Cursor{table.prefixes.labels(rows.page)}.narrow(rows.prefixes);
}

// Calls `visit(part, label)` until each of the places has been in a part.
template <typename Visit>
void for_each_label(const Table& table, CatalogId name, PrefixGroup rows, const Visit& visit) {
  const PrefixMask varying =
      name == no_catalog ? 0 : rows.prefixes & table.twins.with_several_labels(rows.page);
  table.prefixes.labels(rows.page).for_each(rows.prefixes & ~varying, visit);
  for (const unsigned place : SetBits{varying}) {
    visit(bit(place), label_of_twin(table, name, prefix_id(rows.page, place)));
  }
}

// The same for an offer for the prefix with this id.
Label label_of(const Table& table, OfferId offer, PrefixId id);

}  // namespace kestrel
