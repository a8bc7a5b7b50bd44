#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "core/table/rank.hpp"
#include "core/table/source.hpp"

// The decision of RFC 4271 §9.1.2.2, with RFC 4456 §9, for any offers of one prefix. A route's age
// never counts, so the result follows from the offers alone. `sources` are by slot.

namespace kestrel {

enum class DecisionStep : std::uint8_t {
  link,
  preference,
  path_length,
  origin,
  med,
  external,
  cost,
  identifier,
  cluster_list,
  address,
  next_hop,  // among one neighbor's paths
};

const char* to_string(DecisionStep step);

// An offer's index among those of a prefix.
using Column = std::uint16_t;
using Columns = boost::container::small_vector<Column, 8>;
inline constexpr Column no_column = 0xffff;

// Its order, given the state of its source. From Rank::ineligible on, it cannot be installed.
inline std::uint64_t order_of(Rank rank, const Source& source) {
  if (source.is_usable()) [[likely]]
    return rank.order();
  return rank.order() | (source.is_eligible() ? Rank::doubt : Rank::ineligible);
}

// The best eligible one apart from those `without`, or no_column.
Column best_among(std::span<const Offer> offers, std::span<const Source> sources,
                  const Columns& without = {});
inline std::optional<Offer> choose_best(std::span<const Offer> offers,
                                        std::span<const Source> sources) {
  const Column best = best_among(offers, sources);
  return best == no_column ? std::nullopt : std::optional{offers[best]};
}

// The offers that share the traffic, at most `most`: the installed one, and then those that lose to
// it on a tie-breaker other than the cluster list, in the decision's order.
Columns choose_ecmp_set(std::span<const Offer> offers, std::span<const Source> sources, Column best,
                        unsigned most);

// A `backup` with the next hop of `primary` fails together with it. The best route to another
// router then takes its place, among those of neighbors that may not have the primary from us. Any
// other neighbor could send the packets back, if only the primary's session ends.
Column backup_at_another_router(std::span<const Offer> offers, std::span<const Source> sources,
                                Column primary, Column backup);

// What a route server's clients choose from, the best first: `first`, and then the decision among
// the clients' remaining offers, again and again.
Columns rank_for_clients(std::span<const Offer> offers, std::span<const Source> sources,
                         Column first);

// Whether `one` comes before `other` whatever else is on offer, even if the other's link is sound.
bool is_surely_ahead(Offer one, Offer other, std::span<const Source> sources);

// Whether their MEDs are compared in a tie, and that of `one` is lower.
bool has_lower_med(Offer one, Offer other, std::span<const Source> sources);

// The step at which an eligible offer that is not installed lost.
DecisionStep step_lost_at(std::span<const Offer> offers, std::span<const Source> sources,
                          Column best, Column loser);

}  // namespace kestrel
