#pragma once

#include <set>

#include "core/config/config.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The table's catalogs that CatalogCutter would arrive at, if `config` replaced `running`. It
// hashes every new prefix.
[[nodiscard]] std::set<CatalogId> shared_catalogs(const Table& table, const Config& running,
                                                  const Config& config);
// Whether own prefixes are listed in catalogs at all.
[[nodiscard]] inline bool cuts_catalogs(const Config& config) {
  return !config.server && std::ranges::any_of(config.neighbors, [](const auto& neighbor) {
    return neighbor.session.route_groups;
  });
}

}  // namespace kestrel
