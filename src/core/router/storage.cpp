#include "core/router/storage.hpp"

#include "core/import/shared_catalogs.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

constexpr std::size_t bytes_for_a_twin = 20;
constexpr std::size_t bytes_in_an_annex = 60;  // a copy, its homes, and a row without its offers

}  // namespace

std::set<CatalogId> shared_catalogs(const Router& router, const Config& config) {
  return shared_catalogs(router.rib().table(), router.config(), config);
}

// Each run of them in one page may split the rows that it meets, until those merge again.
std::size_t bytes_to_join(const Router& router, std::span<const Prefix> prefixes,
                          const std::set<CatalogId>& shared) {
  const Table& table = router.rib().table();
  std::size_t bytes = 0;
  PrefixGroup met;
  for (const Prefix& prefix : prefixes) {
    const PrefixId id = table.prefixes.find(prefix);
    if (id == PrefixIndex::absent || offer_of(table, id, local_slot) != OfferId::none) continue;
    const Whereabouts one = whereabouts_of(table, group_of(id));
    if (shared.contains(one.catalog)) continue;
    bytes += bytes_for_a_twin;
    if (one.is_in_sets()) {
      const std::size_t sources =
          std::min(table.catalogs[one.catalog].offers.size(), table.sources.size());
      bytes += bytes_in_an_annex + (sources + 1) * sizeof(OfferId) * 5 / 4;
      continue;
    }
    const RoutePage& page = table.page(one.rows.page);
    const RowIndex row = page.row_at(lowest_bit(one.rows.prefixes));
    if (met.page != one.rows.page) met = {one.rows.page, 0};
    if (row == no_row || (met.prefixes & one.rows.prefixes) != 0) continue;
    const PrefixMask members = page.members(row);
    met.prefixes |= members;
    // A further column can widen every row by a quarter.
    bytes += page.bytes_in_a_row() * (std::has_single_bit(members) ? 1 : 6) / 4;
  }
  return bytes;
}

}  // namespace kestrel
