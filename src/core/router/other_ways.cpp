#include "core/router/other_ways.hpp"

#include "core/table/route_labels.hpp"

namespace kestrel {
namespace {

// A sample, so that a full table costs little more than a customer's.
constexpr std::size_t most_rows = 1024;

Asn origin_of(const Table& table, OfferId route, PrefixId id) {
  Attributes attributes;
  table.unpack(route, attributes, label_of(table, route, id));
  return attributes.path.empty() ? Asn{} : attributes.path.back();
}

bool is_alternative(const Table& table, OfferId offer, Slot neighbor) {
  const Slot source = table.offers.source_of(offer);
  return source != local_slot && table.neighbor_of(source) != neighbor && table.is_eligible(offer);
}

// By the origin's own aggregate, or by a neighbor that sends only a default route, and so would
// never show us a backup.
bool is_covered(const Table& table, OfferId route, PrefixId id, Slot neighbor) {
  const Prefix prefix = table.prefixes.prefix(id);
  for (unsigned length = 0; length < prefix.length(); ++length) {
    const PrefixId cover = table.prefixes.find({prefix.address(), length});
    if (cover == PrefixIndex::absent) continue;
    for (const OfferId offer : table.rows[table.rows.row_of(cover)].offers()) {
      if (is_alternative(table, offer, neighbor) &&
          (length == 0 ? table.source_of(offer).received_of[prefix.family()] == 1
                       : origin_of(table, offer, cover) == origin_of(table, route, id)))
        return true;
    }
  }
  return false;
}

}  // namespace

bool has_other_way(const Table& table, Slot neighbor) {
  const bool needs_most = table.sources[neighbor].relationship == Relationship::provider;
  std::size_t rows = 0;
  std::ptrdiff_t majority = 0;  // the prefixes with another way, less those without
  for (RowId row = 0; row < table.rows.end() && rows < most_rows; ++row) {
    const OfferId route = table.offer_of(neighbor, row);
    if (!table.offers.rank(route).is_eligible() || table.rows.size_of(row) == 0) continue;
    ++rows;
    PrefixGroup room;
    const bool has_one =
        std::ranges::any_of(
            table.rows[row].offers(),
            [&](OfferId offer) { return is_alternative(table, offer, neighbor); }) ||
        is_covered(table, route, first_of(table.rows.members(row, room).front()), neighbor);
    if (has_one && !needs_most) return true;
    majority += (has_one ? 1 : -1) * std::ptrdiff_t{table.rows.size_of(row)};
  }
  return majority > 0;
}

}  // namespace kestrel
