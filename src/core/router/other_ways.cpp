#include "core/router/other_ways.hpp"

#include "core/table/output_view.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

// Of rows, and of prefixes that need an aggregate. They are checked in one turn.
constexpr std::size_t most_checks_for_other_ways = 16384;

struct PathEnds {
  Asn first{};
  Asn origin{};
};

PathEnds path_ends(const Table& table, OfferId route, PrefixId id) {
  Attributes attributes;
  table.unpack(route, attributes, label_of(table, route, id));
  if (attributes.path.empty()) return {};
  return {attributes.path.front(), attributes.path.back()};
}

// A second link to the same AS does not count. It needs no withdrawal to take over, and it may
// well flap along with the first.
bool has_detour(const Table& table, PrefixId id, PathEnds ours) {
  return std::ranges::any_of(table.rows[table.rows.row_of(id)].offers(), [&](OfferId offer) {
    if (!table.is_eligible(offer)) return false;
    const PathEnds theirs = path_ends(table, offer, id);
    return theirs.origin == ours.origin && theirs.first != ours.first;
  });
}

bool has_aggregate_that(const Table& table, PrefixId id, const auto& will_do) {
  const Prefix prefix = table.prefixes.prefix(id);
  for (unsigned length = 1; length < prefix.length(); ++length) {
    const PrefixId aggregate = table.prefixes.find({prefix.address(), length});
    if (aggregate != PrefixIndex::absent && will_do(aggregate)) return true;
  }
  return false;
}

}  // namespace

bool has_other_way(const Table& table, Slot neighbor) {
  std::size_t checks = 0;
  std::size_t found = 0;
  for (RowId row = 0; row < table.rows.end() && found < table.sources[neighbor].accepted; ++row) {
    const OfferId route = table.offer_of(neighbor, row);
    if (!table.offers.rank(route).is_eligible() || table.rows.size_of(row) == 0) continue;
    if (++checks > most_checks_for_other_ways) return false;
    found += table.rows.size_of(row);
    PrefixGroup room;
    const std::span<const PrefixGroup> groups = table.rows.members(row, room);
    const PrefixId first = first_of(groups.front());
    if (has_detour(table, first, path_ends(table, route, first))) continue;
    for (const PrefixGroup group : groups) {
      for (const unsigned place : SetBits{group.prefixes}) {
        const PrefixId id = prefix_id(group.page, place);
        const PathEnds ours = path_ends(table, route, id);
        const auto will_do = [&](PrefixId aggregate) { return has_detour(table, aggregate, ours); };
        if (++checks > most_checks_for_other_ways || !has_aggregate_that(table, id, will_do))
          return false;
      }
    }
  }
  return found > 0;
}

bool is_all_sent_elsewhere(const Table& table, Slot provider, std::size_t sent,
                           std::span<const Slot> others) {
  const auto is_sent_elsewhere = [&](PrefixId id) {
    return std::ranges::any_of(others, [&](Slot other) {
      return table.output->is_advertised(table.rows.row_of(id), id, other);
    });
  };
  std::size_t checks = 0;
  const auto have_aggregates = [&](PrefixGroup ids) {
    // NOLINTNEXTLINE(readability-use-anyofallof): SetBits is no standard range
    for (const unsigned place : SetBits{ids.prefixes}) {
      if (++checks > most_checks_for_other_ways ||
          !has_aggregate_that(table, prefix_id(ids.page, place), is_sent_elsewhere))
        return false;
    }
    return true;
  };
  std::size_t found = 0;
  for (RowId row = 0; row < table.rows.end() && found < sent; ++row) {
    if (table.rows.size_of(row) == 0) continue;
    PrefixGroup room;
    for (PrefixGroup left : table.rows.members(row, room)) {
      for (PrefixGroup alike; left.prefixes != 0; left.prefixes &= ~alike.prefixes) {
        table.output->narrow(alike = left);
        if (!table.output->is_advertised(row, first_of(alike), provider)) continue;
        found += count_bits(alike.prefixes);
        if (!is_sent_elsewhere(first_of(alike)) && !have_aggregates(alike)) return false;
      }
    }
  }
  return found >= sent;
}

}  // namespace kestrel
