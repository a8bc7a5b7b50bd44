#include "core/decision/best_path.hpp"

#include <boost/container/small_vector.hpp>
#include <tuple>

namespace kestrel {
namespace {

// Steps 1 to 3 as one number: higher is better, and zero is out of the running.
std::uint64_t rank(const Table& table, OfferId id) {
  if (id == OfferId::none) return 0;
  const Offer offer = table.offers[id];
  if (!offer.is_eligible() || !table.sources[offer.source()].is_usable()) return 0;
  if (offer.assessment().reach == Reach::default_route_takers) return 1;  // our made-up default
  const std::uint64_t shortness = 0xffff - offer.attributes().path().size();
  return std::uint64_t{offer.assessment().preference} << 32 | shortness << 8 |
         (3 - static_cast<unsigned>(offer.origin()));
}

// Step 4 compares MEDs only within one neighboring AS, so it is not an ordering.
std::uint32_t neighboring_as(Offer offer) {
  const auto path = offer.attributes().path();
  return path.empty() ? 0 : path.front();
}

bool beats_on_med(Offer one, Offer other) {
  return one.attributes().med() < other.attributes().med() &&
         neighboring_as(one) == neighboring_as(other);
}

// The remaining steps: lower is better. With no interior protocol, every next hop costs the same.
auto tie_break(const Table& table, Offer offer) {
  const Source& source = table.sources[offer.source()];
  const bool is_learned_internally =
      offer.source() != local_slot && source.relationship == Relationship::internal;
  return std::tuple<bool, RouterId, std::uint32_t, const Address&, std::uint16_t, Asn, Slot>{
      is_learned_internally,
      offer.attributes().originator().value_or(source.id),
      offer.attributes().cluster_list_length(),
      source.address,
      source.port,
      source.asn,
      offer.source()};  // parallel sessions to one address
}

using Columns = boost::container::small_vector<Column, 16>;

Columns best_ranked(const Table& table, const RoutePage& page, RowIndex row,
                    Column without = no_column) {
  table.prefetch_offers(page, row);
  Columns tied;
  std::uint64_t best = 1;
  for (Column column = 0; column < page.column_count(); ++column) {
    const std::uint64_t candidate = rank(table, page.offer(row, column));
    if (candidate < best || column == without) continue;
    if (std::exchange(best, candidate) < candidate) tied.clear();
    tied.push_back(column);
  }
  return tied;
}

bool loses_on_med(const Table& table, const RoutePage& page, RowIndex row, const Columns& tied,
                  Offer offer) {
  return offer.attributes().med() > 0 && std::ranges::any_of(tied, [&](Column other) {
           return beats_on_med(table.offers[page.offer(row, other)], offer);
         });
}

}  // namespace

const char* to_string(DecisionStep step) {
  constexpr std::array names{
      "preference",     "AS path length",      "origin",          "MED", "external over internal",
      "BGP identifier", "cluster list length", "neighbor address"};
  return names.at(std::to_underlying(step));
}

Column choose_best(const Table& table, const RoutePage& page, RowIndex row, Column without) {
  const Columns tied = best_ranked(table, page, row, without);
  if (tied.size() == 1) return tied.front();
  Column best = no_column;
  for (const Column column : tied) {
    const Offer offer = table.offers[page.offer(row, column)];
    const bool is_ahead =
        best == no_column ||
        tie_break(table, offer) < tie_break(table, table.offers[page.offer(row, best)]);
    if (is_ahead && !loses_on_med(table, page, row, tied, offer)) best = column;
  }
  return best;
}

Column revise_best(const Table& table, const RoutePage& page, RowIndex row, Column changed,
                   OfferId replaced) {
  const Column best = page.best_column(row);
  const OfferId newcomer = page.offer(row, changed);
  const std::uint64_t new_rank = rank(table, newcomer);
  if (best == no_column) return new_rank == 0 ? no_column : changed;

  const OfferId installed = best == changed ? replaced : page.offer(row, best);
  const std::uint64_t best_rank = rank(table, installed);
  if (new_rank > best_rank) return changed;
  // An offer that tied with the best may have been eliminating others on MED.
  if (rank(table, replaced) == best_rank) return choose_best(table, page, row);
  if (new_rank < best_rank) return best;

  const Offer challenger = table.offers[newcomer];
  const Offer holder = table.offers[installed];
  if (tie_break(table, holder) < tie_break(table, challenger)) {
    if (!beats_on_med(challenger, holder)) return best;
  } else if (challenger.attributes().med() == 0) {
    return changed;  // nothing can eliminate it, and the holder was ahead of all that survive
  }
  return choose_best(table, page, row);
}

DecisionStep step_lost_at(const Table& table, const RoutePage& page, RowIndex row, Column loser) {
  using enum DecisionStep;
  const Offer lost = table.offers[page.offer(row, loser)];
  const Offer won = table.offers[page.installed(row)];
  if (lost.assessment().preference != won.assessment().preference ||
      lost.assessment().reach == Reach::default_route_takers) {
    return preference;
  }
  if (lost.attributes().path().size() != won.attributes().path().size()) return path_length;
  if (lost.origin() != won.origin()) return origin;
  if (loses_on_med(table, page, row, best_ranked(table, page, row), lost)) return med;
  const auto losing = tie_break(table, lost);
  const auto winning = tie_break(table, won);
  if (std::get<0>(losing) != std::get<0>(winning)) return external;
  if (std::get<1>(losing) != std::get<1>(winning)) return identifier;
  return std::get<2>(losing) != std::get<2>(winning) ? cluster_list : address;
}

}  // namespace kestrel
