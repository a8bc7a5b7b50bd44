#pragma once

#include "core/router/router.hpp"
#include "core/table/shelving.hpp"
#include "sim/model/catalog_book.hpp"

namespace kestrel::sim {

// What the router would send if the neighbor asked for the body of that NAME.
// This is all that the Monitor needs from behind the Selection.
inline Buffer catalog_body(const Router& router, Slot neighbor, const catalogs::Record& record) {
  const Table& table = router.rib().table();
  const catalogs::Name& name = record.name;
  const CatalogId id = table.catalogs.find({name.digest, name.count, family_of(name.family)});
  const Edition* edition = router.output().edition_named(neighbor, record.number);
  catalogs::require(id != no_catalog || edition != nullptr, "it names a catalog that it lacks");
  Buffer body;
  id != no_catalog ? write_body(table, table.catalogs[id], body) : edition->write_body(table, body);
  return body;
}

}  // namespace kestrel::sim
