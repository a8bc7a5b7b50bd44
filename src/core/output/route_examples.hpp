#pragma once

#include "core/base/private_asn.hpp"
#include "core/table/route_labels.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

// A route's distance grows on every session that it crosses: by an AS on eBGP, and otherwise by a
// step within the AS. So a question that is passed on only to a nearer route cannot come back.
inline RouteExample example_of(const Table& table, OfferId route, PrefixId id,
                               bool removes_private_as = false) {
  constexpr std::size_t steps_in_an_as = 32;
  Attributes attributes;
  table.unpack(route, attributes, label_of(table, route, id));
  if (removes_private_as) std::erase_if(attributes.path, is_private);
  const std::size_t steps = table.source_of(route).relationship == Relationship::internal
                                ? 1 + table.offers[route].attributes().cluster_list_length()
                                : 0;
  const std::size_t distance =
      attributes.path.size() * steps_in_an_as + std::min(steps, steps_in_an_as - 1);
  return {table.prefixes.prefix(id),
          static_cast<std::uint16_t>(std::min<std::size_t>(distance, UINT16_MAX))};
}

}  // namespace kestrel
