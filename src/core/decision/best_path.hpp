#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>

#include "core/table/table.hpp"

// The decision of RFC 4271 §9.1.2.2, with RFC 4456 §9. A route's age never counts, so the result
// follows from the offers alone.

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
};

const char* to_string(DecisionStep step);

// The offers for some prefixes, by column. Some may be `none`.
using OfferIds = std::span<const std::uint32_t>;

// The best eligible one, or no_column.
Column choose_best(const Table& table, OfferIds offers);
// The best of the others, which is the backup for these.
Column choose_best_without(const Table& table, OfferIds offers, std::span<const Column> without);
// For two eligible offers, as if there were no others.
bool is_better(const Table& table, OfferId one, OfferId other);
// choose_best() for offers that are in no table. `sources` are by slot.
std::optional<Offer> choose_best(std::span<const Offer> offers, std::span<const Source> sources);

// The row's best, after the offer in `changed` has replaced `replaced` and nothing else has
// changed. It usually reads only those two and the installed one.
Column revise_best(const Table& table, const RoutePage& page, RowIndex row, Column changed,
                   OfferId replaced);

using Columns = boost::container::small_vector<Column, 8>;

// The decision for many prefixes at once, of which each has only some of the offers. It calls
// `visit(column, rivals)` for the eligible ones, the best first, until that returns false. A prefix
// goes to the first that it has without any of the `rivals()`, which beat that one on MED.
using MedRivalsOf = std::function<Columns()>;
void for_each_contender(const Table& table, OfferIds ids,
                        const std::function<bool(Column, const MedRivalsOf&)>& visit);

// What a route server's clients choose from, the best first: `first`, and then the decision among
// the clients' remaining offers, again and again. It is worked out only as far as it is read.
class Ranking {
 public:
  Ranking(const Table& table, OfferIds offers, Column first)
      : table_{table}, offers_{offers}, columns_{first} {}

  // no_column past the end.
  Column at(std::size_t rank);
  OfferId offer_at(std::size_t rank) {
    const Column column = at(rank);
    return column == no_column ? OfferId::none : OfferId{offers_[column]};
  }

 private:
  void rank_the_rest();

  const Table& table_;
  OfferIds offers_;
  Columns columns_;
};

// The offers that share the traffic, at most `most`: the installed one, and then those that lose to
// it on a tie-breaker alone, in the decision's order.
Columns choose_ecmp_set(const Table& table, OfferIds offers, Column best, unsigned most);
// The same for offers that are in no table, by their indexes.
Columns choose_ecmp_set(std::span<const Offer> offers, std::span<const Source> sources, Column best,
                        unsigned most);

// Where an offer stands in the Ranking.
struct Precedence {
  boost::container::small_vector<OfferId, 8> surely_ahead;  // with that offer, and without it
  bool sways_others = false;                                // it may change their order, by its MED
  bool is_exact = true;                                     // the rest are surely behind
  // Ahead or behind, by whether the sweep for a link's doubt, or for its end, has come to the row.
  boost::container::small_vector<OfferId, 8> either_side;
};
// The offer need not be in the row. Its source's other offer is left out.
Precedence precedence_of(const Table& table, const RoutePage& page, RowIndex row, Offer offer);

// The step at which an eligible offer that is not installed lost.
DecisionStep step_lost_at(const Table& table, OfferIds ids, Column best, Column loser);

}  // namespace kestrel
