#include "core/table/same_route.hpp"

namespace kestrel {
namespace {

// Empty if its catalog has been dropped.
Offer::Words spell_out(const Table& table, OfferId offer, PrefixId id,
                       std::vector<std::uint32_t>& room) {
  Offer::Words words;
  table.twins.for_each_home(id, [&](auto home) {
    if (home.number == home_of(offer))
      words = table.offers[offer].spelled_out(table.prefixes.label(home.place), room);
  });
  return words;
}

}  // namespace

bool is_same_route(const Table& table, RowId row, OfferId one, OfferId other) {
  if (one == OfferId::none || other == OfferId::none || family_of(one) != family_of(other))
    return false;
  if (is_named(one) == is_named(other) && home_of(one) == home_of(other)) return one == other;
  if (!table.offers.rank(one).is_tailed() && !table.offers.rank(other).is_tailed() &&
      !std::ranges::equal(table.offers[one].attributes().path(),
                          table.offers[other].attributes().path()))
    return false;
  std::array<std::vector<std::uint32_t>, 2> rooms;
  for (PrefixGroup room; const PrefixGroup ids : table.rows.members(row, room)) {
    for (const unsigned place : SetBits{ids.prefixes}) {
      const PrefixId id = prefix_id(ids.page, place);
      const Offer::Words words = spell_out(table, one, id, rooms[0]);
      if (words.empty() || !std::ranges::equal(words, spell_out(table, other, id, rooms[1])))
        return false;
    }
  }
  return true;
}

}  // namespace kestrel
