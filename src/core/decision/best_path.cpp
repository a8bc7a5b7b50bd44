#include "core/decision/best_path.hpp"

#include <algorithm>
#include <queue>
#include <tuple>

#include "core/base/effort.hpp"

namespace kestrel {
namespace {

using Sources = std::span<const Source>;

constexpr Column few_offers = 8;      // whose loads overlap without help
constexpr std::size_t few_ranks = 4;  // whose decisions cost less than sorting the offers

effort::Steps steps_to_sort(std::size_t offers) { return offers * std::bit_width(offers); }

enum class OnMed : std::uint8_t { survives, beaten };

struct Contender {
  Offer offer;
  // MEDs are compared only within one neighboring AS, so two offers alone cannot tell. With this
  // known of each, the decision is an ordering.
  OnMed on_med = OnMed::survives;
};

// How one offer fares against another.
struct Outcome {
  DecisionStep step = DecisionStep::preference;  // that decided
  std::strong_ordering order = std::strong_ordering::greater;

  [[nodiscard]] bool is_won() const { return order < 0; }
  [[nodiscard]] bool is_tied() const { return order == 0; }
};

// The lower value wins.
template <typename ValueOf>
[[gnu::always_inline]] inline Outcome at_step(DecisionStep step, Offer one, Offer other,
                                              const ValueOf& value_of) {
  return {step, value_of(one) <=> value_of(other)};
}

struct Doubts {
  bool of_one = false;
  bool of_other = false;
};

[[gnu::always_inline]] inline Outcome compare_before_med(Doubts doubts, Offer one, Offer other) {
  using enum DecisionStep;
  const auto dislike = [](Offer it) -> std::int64_t {
    const Assessment assessment = it.assessment();
    // A client's route carries no traffic of ours, so it must not displace one that does.
    // A feed's carries nobody's.
    if (assessment.is_served) [[unlikely]]
      return (std::int64_t{assessment.is_from_feed ? 2 : 1} << 33) - assessment.preference;
    if (assessment.preference != 0) [[likely]]
      return -std::int64_t{assessment.preference};
    return assessment.source == local_slot ? 1 : 0;  // our made-up default is last
  };
  const auto length = [](Offer it) { return it.attributes().path().size(); };

  if (doubts.of_one != doubts.of_other) [[unlikely]] {
    // A doubted link may yet carry traffic, which a client's route and our made-up default cannot.
    const auto use = [&](Offer it) { return std::clamp<std::int64_t>(dislike(it), 0, 2); };
    if (use(one) == use(other))
      return {link, doubts.of_one ? std::strong_ordering::greater : std::strong_ordering::less};
  }
  Outcome outcome = at_step(preference, one, other, dislike);
  if (outcome.is_tied()) outcome = at_step(path_length, one, other, length);
  if (outcome.is_tied())
    outcome = at_step(origin, one, other, [](Offer it) { return it.origin(); });
  return outcome;
}

[[gnu::always_inline]] inline Outcome compare_before_med(Sources sources, Offer one, Offer other) {
  const auto is_doubted = [&](Offer it) {
    return sources[it.source()].state == SourceState::doubted;
  };
  return compare_before_med(Doubts{is_doubted(one), is_doubted(other)}, one, other);
}

// Until a sweep has caught up, a row may rank the offer by any state that its source lately had.
Outcome compare_at_worst(Sources sources, Offer one, Offer other) {
  const auto was = [&](Offer it, SourceState state) {
    return sources[it.source()].was_lately(state);
  };
  using enum SourceState;
  return compare_before_med(Doubts{was(one, doubted), was(other, doubted) && !was(other, usable)},
                            one, other);
}

[[gnu::always_inline]] inline Outcome compare_after_med(Sources sources, Offer one, Offer other) {
  using enum DecisionStep;
  const auto from = [&](Offer it) -> const Source& { return sources[it.source()]; };
  const auto is_internal = [&](Offer it) {
    return it.source() != local_slot && from(it).relationship == Relationship::internal;
  };
  const auto distance = [&](Offer it) { return from(it).cost_of(it); };
  const auto router = [&](Offer it) { return it.attributes().originator().value_or(from(it).id); };
  const auto clusters = [](Offer it) { return it.attributes().cluster_list_length(); };
  const auto session = [&](Offer it) {  // several may go to one address
    return std::tuple{from(it).address, from(it).port, from(it).asn, it.source()};
  };

  Outcome outcome = at_step(external, one, other, is_internal);
  if (outcome.is_tied()) outcome = at_step(cost, one, other, distance);
  if (outcome.is_tied()) outcome = at_step(identifier, one, other, router);
  if (outcome.is_tied()) outcome = at_step(cluster_list, one, other, clusters);
  if (outcome.is_tied()) outcome = at_step(address, one, other, session);
  return outcome;
}

// The decision, which both chooses and explains. Inlined, the reason costs a choice nothing.
[[gnu::always_inline]] inline Outcome compare(Sources sources, Contender one, Contender other) {
  Outcome outcome = compare_before_med(sources, one.offer, other.offer);
  if (outcome.is_tied()) outcome = {DecisionStep::med, one.on_med <=> other.on_med};
  if (outcome.is_tied()) outcome = compare_after_med(sources, one.offer, other.offer);
  return outcome;
}

// MEDs are compared among offers for which this is equal. A route server's clients are outside our
// AS, so reflection changes nothing for them.
std::uint32_t med_group(Sources sources, Offer offer) {
  if (sources[local_slot].compares_all_meds && !offer.assessment().is_served) return 0;
  const auto path = offer.attributes().path();
  return path.empty() ? 0 : path.front();
}

[[gnu::always_inline]] inline bool has_lower_med(Sources sources, Offer one, Offer other) {
  return med_group(sources, one) == med_group(sources, other) &&
         one.attributes().med() < other.attributes().med();
}

[[gnu::always_inline]] inline bool beats_on_med(Sources sources, Offer one, Offer other) {
  return has_lower_med(sources, one, other) && compare_before_med(sources, one, other).is_tied();
}

struct StoredOffers {
  [[nodiscard]] Column size() const { return static_cast<Column>(ids.size()); }
  [[nodiscard]] bool has(Column column) const { return OfferId{ids[column]} != OfferId::none; }
  Offer operator[](Column column) const { return store[OfferId{ids[column]}]; }

  const OfferStore& store;
  std::span<const std::uint32_t> ids;
};

struct OtherOffers {
  StoredOffers all;
  std::span<const Column> without;

  [[nodiscard]] Column size() const { return all.size(); }
  [[nodiscard]] bool has(Column column) const {
    return all.has(column) && std::ranges::find(without, column) == without.end();
  }
  Offer operator[](Column column) const { return all[column]; }
};

struct OtherServedOffers : OtherOffers {
  [[nodiscard]] bool has(Column column) const {
    return OtherOffers::has(column) && all[column].assessment().is_served;
  }
};

struct UnstoredOffers {
  std::span<const Offer> offers;

  [[nodiscard]] Column size() const { return static_cast<Column>(offers.size()); }
  [[nodiscard]] static bool has(Column /*column*/) { return true; }
  Offer operator[](Column column) const { return offers[column]; }
};

[[gnu::always_inline]] inline bool is_eligible(Sources sources, Offer offer) {
  return offer.is_eligible() && sources[offer.source()].is_eligible();
}

template <typename Offers>
bool is_beaten_on_med(Sources sources, const Offers& offers, Offer offer) {
  if (offer.attributes().med() == 0) return false;
  for (Column column = 0; column < offers.size(); ++column) {
    if (offers.has(column) && beats_on_med(sources, offers[column], offer) &&
        is_eligible(sources, offers[column])) {
      return true;
    }
  }
  return false;
}

// The first in the ordering among the eligible offers, if none is beaten on MED.
template <typename Offers>
Column first_of_all(Sources sources, const Offers& offers) {
  Column best = no_column;
  Offer leader{{}};
  for (Column column = 0; column < offers.size(); ++column) {
    if (!offers.has(column)) continue;
    const Offer offer = offers[column];
    if (best != no_column && !compare(sources, {offer}, {leader}).is_won()) continue;
    if (!is_eligible(sources, offer)) continue;
    best = column;
    leader = offer;
  }
  return best;
}

// The best of those that are tied with `first` before MED, and have their AS's lowest.
template <typename Offers>
[[gnu::noinline]] Column first_survivor(Sources sources, const Offers& offers, Offer first) {
  boost::container::small_vector<std::tuple<std::uint32_t, std::uint32_t, Column>, 16> tied;
  for (Column column = 0; column < offers.size(); ++column) {
    if (!offers.has(column)) continue;
    const Offer offer = offers[column];
    if (is_eligible(sources, offer) && compare_before_med(sources, offer, first).is_tied())
      tied.emplace_back(med_group(sources, offer), offer.attributes().med(), column);
  }
  std::ranges::sort(tied);
  auto lowest = tied.front();
  Column best = get<2>(lowest);
  for (const auto& one : tied) {
    const auto [asn, med, column] = one;
    if (asn != get<0>(lowest)) lowest = one;
    if (med == get<1>(lowest) && compare_after_med(sources, offers[column], offers[best]).is_won())
      best = column;
  }
  return best;
}

// Asking about MED takes a pass over the offers, and seldom changes the result. So it is asked only
// of the winner, and of the others only if the winner is beaten.
template <typename Offers>
Column best_of(Sources sources, const Offers& offers) {
  effort::spend(offers.size());
  const Column first = first_of_all(sources, offers);
  if (first == no_column || !is_beaten_on_med(sources, offers, offers[first])) return first;
  return first_survivor(sources, offers, offers[first]);
}

// As when two reflectors pass on one route. But parallel links may have the same addresses.
bool lead_to_one_router(Sources sources, Offer one, Offer other) {
  const auto way_of = [&](Offer offer) {
    const Source& source = sources[offer.source()];
    const GivenHop hop = source.next_hop_of(offer);
    const bool is_known = source.costs && source.costs->contains(hop);
    return std::pair{hop.address, is_known ? source.costs->at(hop) : NextHopCost{}};
  };
  const auto way = way_of(one);
  return (way.first.is_routable() || way.second.link != 0) && way == way_of(other);
}

template <typename Offers>
Columns ecmp_set_of(Sources sources, const Offers& offers, Column best, unsigned most) {
  if (best == no_column) return {};
  Columns ecmp_set{best};
  if (most == 1 || offers[best].source() == local_slot || offers[best].assessment().discards)
    return ecmp_set;
  Columns equals;
  for (Column column = 0; column < offers.size(); ++column) {
    if (column == best || !offers.has(column)) continue;
    const Offer offer = offers[column];
    // With another reach, traffic that a customer's route draws could leave through a provider.
    if (is_eligible(sources, offer) && !offer.assessment().discards &&
        offer.assessment().reach == offers[best].assessment().reach &&
        compare(sources, {offer}, {offers[best]}).step > DecisionStep::cost &&
        !is_beaten_on_med(sources, offers, offer)) {
      equals.push_back(column);
    }
  }
  std::ranges::sort(equals, [&](Column one, Column other) {
    return compare_after_med(sources, offers[one], offers[other]).is_won();
  });
  for (const Column column : equals) {
    const auto is_same_router = [&](Column member) {
      return lead_to_one_router(sources, offers[member], offers[column]);
    };
    if (ecmp_set.size() < most && std::ranges::none_of(ecmp_set, is_same_router))
      ecmp_set.push_back(column);
  }
  return ecmp_set;
}

// is_beaten_on_med() for many offers of one row, without a pass over the row for each.
class MedRivals {
 public:
  MedRivals(Sources sources, StoredOffers offers) : sources_{sources}, offers_{offers} {}

  bool beat(Offer offer) {
    return std::ranges::any_of(with_lower_med(offer), [&](const Rival& rival) {
      return beats_on_med(sources_, offers_[get<2>(rival)], offer);
    });
  }
  Columns beating(Offer offer) {
    Columns found;
    for (const auto& [asn, med, column] : with_lower_med(offer)) {
      // No prefix has two offers from one source.
      if (offers_[column].source() != offer.source() &&
          beats_on_med(sources_, offers_[column], offer))
        found.push_back(column);
    }
    return found;
  }

 private:
  using Rival = std::tuple<std::uint32_t, std::uint32_t, Column>;  // after its AS and its MED

  std::span<const Rival> with_lower_med(Offer offer) {
    const std::uint32_t med = offer.attributes().med();
    if (med == 0) return {};
    if (sorted_.empty()) sort();
    const std::uint32_t asn = med_group(sources_, offer);
    const std::span<const Rival> all{sorted_.data(), sorted_.size()};
    return {std::ranges::lower_bound(all, Rival{asn, 0, 0}),
            std::ranges::lower_bound(all, Rival{asn, med, 0})};
  }
  void sort() {
    effort::spend(steps_to_sort(offers_.size()));
    for (Column column = 0; column < offers_.size(); ++column) {
      if (!offers_.has(column) || !is_eligible(sources_, offers_[column])) continue;
      const Offer offer = offers_[column];
      sorted_.emplace_back(med_group(sources_, offer), offer.attributes().med(), column);
    }
    std::ranges::sort(sorted_);
  }

  Sources sources_;
  StoredOffers offers_;
  boost::container::small_vector<Rival, 16> sorted_;
};

// Notes what MEDs may do to two offers that are tied before them. Returns whether `other` wins.
bool weigh_tie(Sources sources, MedRivals& rivals, Offer other, Offer offer,
               Precedence& precedence) {
  precedence.sways_others |= has_lower_med(sources, offer, other);
  const bool is_beaten = rivals.beat(other);
  precedence.is_exact &=
      !is_beaten && !precedence.sways_others && !has_lower_med(sources, other, offer);
  return !is_beaten && compare_after_med(sources, other, offer).is_won();
}

}  // namespace

const char* to_string(DecisionStep step) {
  constexpr std::array names{"the state of the link",
                             "preference",
                             "AS path length",
                             "origin",
                             "MED",
                             "external over internal",
                             "cost to the next hop",
                             "BGP identifier",
                             "cluster list length",
                             "neighbor address"};
  return names.at(std::to_underlying(step));
}

Column choose_best(const Table& table, OfferIds offers) {
  if (offers.size() > few_offers) table.prefetch_offers(offers);
  return best_of(table.sources, StoredOffers{table.offers, offers});
}

Column choose_best_without(const Table& table, OfferIds offers, std::span<const Column> without) {
  table.prefetch_offers(offers);
  return best_of(table.sources, OtherOffers{{table.offers, offers}, without});
}

void for_each_contender(const Table& table, OfferIds ids,
                        const std::function<bool(Column, const MedRivalsOf&)>& visit) {
  const Sources sources = table.sources;
  const StoredOffers offers{table.offers, ids};
  MedRivals rivals{sources, offers};
  Column column = no_column;
  const MedRivalsOf rivals_of = [&] { return rivals.beating(offers[column]); };
  if (ids.size() > few_offers) table.prefetch_offers(ids);
  effort::spend(ids.size());
  // One mostly takes all, and then nothing is sorted.
  column = first_of_all(sources, offers);
  if (column == no_column || !visit(column, rivals_of)) return;
  Columns rest;
  for (Column other = 0; other < offers.size(); ++other) {
    if (other != column && offers.has(other) && is_eligible(sources, offers[other]))
      rest.push_back(other);
  }
  effort::spend(steps_to_sort(rest.size()));
  std::ranges::sort(rest, [&](Column one, Column other) {
    return compare(sources, {offers[one]}, {offers[other]}).is_won();
  });
  for (const Column next : rest) {
    column = next;
    if (!visit(column, rivals_of)) return;
  }
}

Column Ranking::at(std::size_t rank) {
  while (columns_.size() <= rank) {
    if (columns_.size() > 1 && columns_.back() == no_column) return no_column;
    if (columns_.size() == few_ranks) {
      rank_the_rest();
      continue;
    }
    const std::span<const Column> ahead{columns_.data(), columns_.size()};
    columns_.push_back(
        best_of(table_.sources, OtherServedOffers{{{table_.offers, offers_}, ahead}}));
  }
  return columns_[rank];
}

// Offers that tie before MED queue up by AS, the lowest MED first. Each decision would pick the
// best of the queues' heads.
void Ranking::rank_the_rest() {
  const Sources sources = table_.sources;
  const OtherServedOffers offers{{{table_.offers, offers_}, {columns_.data(), columns_.size()}}};
  std::vector<Column> queued;
  for (Column column = 0; column < offers.size(); ++column) {
    if (offers.has(column) && is_eligible(sources, offers[column])) queued.push_back(column);
  }
  effort::spend(4 * steps_to_sort(queued.size()));
  const auto compare_queues = [&](Offer one, Offer other) {
    const Outcome early = compare_before_med(sources, one, other);
    return early.is_tied() ? med_group(sources, one) <=> med_group(sources, other) : early.order;
  };
  std::ranges::sort(
      queued,
      [&](Offer one, Offer other) {
        auto order = compare_queues(one, other);
        if (order == 0) order = one.attributes().med() <=> other.attributes().med();
        return order == 0 ? compare_after_med(sources, one, other).is_won() : order < 0;
      },
      [&](Column column) { return offers[column]; });

  const auto offer = [&](std::size_t at) { return offers[queued[at]]; };
  const auto follows = [&](std::size_t at) {
    return at > 0 && at < queued.size() && compare_queues(offer(at - 1), offer(at)) == 0;
  };
  const auto loses = [&](std::size_t one, std::size_t other) {
    return compare(sources, {offer(other)}, {offer(one)}).is_won();
  };
  std::priority_queue heads{loses, std::vector<std::size_t>{}};
  for (std::size_t at = 0; at < queued.size(); ++at) {
    if (!follows(at)) heads.push(at);
  }
  while (!heads.empty()) {
    const std::size_t best = heads.top();
    heads.pop();
    columns_.push_back(queued[best]);
    if (follows(best + 1)) heads.push(best + 1);
  }
  columns_.push_back(no_column);
}

bool is_better(const Table& table, OfferId one, OfferId other) {
  const auto contender = [&](OfferId it, OfferId rival) -> Contender {
    const bool is_beaten = has_lower_med(table.sources, table.offers[rival], table.offers[it]);
    return {table.offers[it], is_beaten ? OnMed::beaten : OnMed::survives};
  };
  return compare(table.sources, contender(one, other), contender(other, one)).is_won();
}

Precedence precedence_of(const Table& table, const RoutePage& page, RowIndex row, Offer offer) {
  const Sources sources = table.sources;
  const StoredOffers offers{table.offers, page.offers(row)};
  effort::spend(std::size_t{2} * offers.size());
  MedRivals rivals{sources, offers};
  Precedence precedence;
  std::size_t ahead_of_ties = 0;
  for (Column column = 0; column < offers.size(); ++column) {
    if (!offers.has(column) || page.source_of(column) == offer.source()) continue;
    const Offer other = offers[column];
    const bool is_listed = other.assessment().is_served || column == page.best_column(row);
    if (!is_listed || !is_eligible(sources, other)) continue;
    const OfferId id = page.offer(row, column);
    const Outcome ahead = compare_at_worst(sources, other, offer);
    if (ahead.is_won()) {
      precedence.surely_ahead.insert(precedence.surely_ahead.begin(), id);
      ++ahead_of_ties;
      continue;
    }
    const Outcome behind = compare_at_worst(sources, offer, other);
    if (behind.is_won()) continue;
    if (compare_before_med(Doubts{}, other, offer).is_tied()) {
      const bool wins_ties = weigh_tie(sources, rivals, other, offer, precedence);
      if (wins_ties && ahead.is_tied()) precedence.surely_ahead.push_back(id);
      if ((wins_ties ? ahead : behind).is_tied()) continue;
    }
    precedence.either_side.push_back(id);
  }
  if (precedence.sways_others) precedence.surely_ahead.resize(ahead_of_ties);
  return precedence;
}

std::optional<Offer> choose_best(std::span<const Offer> offers, std::span<const Source> sources) {
  const Column best = best_of(sources, UnstoredOffers{offers});
  return best == no_column ? std::nullopt : std::optional{offers[best]};
}

Column revise_best(const Table& table, const RoutePage& page, RowIndex row, Column changed,
                   OfferId replaced) {
  const Sources sources = table.sources;
  const auto runs = [&](OfferId id) {
    return id != OfferId::none && is_eligible(sources, table.offers[id]);
  };
  const Column best = page.best_column(row);
  const OfferId newcomer = page.offer(row, changed);
  const bool is_challenged = runs(newcomer);
  if (best == no_column) return is_challenged ? changed : no_column;

  const Offer holder = table.offers[best == changed ? replaced : page.offer(row, best)];
  const Outcome early =
      is_challenged ? compare_before_med(sources, table.offers[newcomer], holder) : Outcome{};
  if (early.is_won()) return changed;
  // An offer that tied with the holder may have been beating others on MED.
  if (best == changed ||
      (runs(replaced) && compare_before_med(sources, table.offers[replaced], holder).is_tied())) {
    return choose_best(table, page.offers(row));
  }
  if (!early.is_tied()) return best;

  const Offer challenger = table.offers[newcomer];
  if (!compare_after_med(sources, challenger, holder).is_won()) {
    if (!beats_on_med(sources, challenger, holder)) return best;
  } else if (challenger.attributes().med() == 0) {
    return changed;  // nothing can beat it on MED, and the holder was ahead of all that survive
  }
  return choose_best(table, page.offers(row));
}

Columns choose_ecmp_set(const Table& table, OfferIds offers, Column best, unsigned most) {
  return ecmp_set_of(table.sources, StoredOffers{table.offers, offers}, best, most);
}

Columns choose_ecmp_set(std::span<const Offer> offers, std::span<const Source> sources, Column best,
                        unsigned most) {
  return ecmp_set_of(sources, UnstoredOffers{offers}, best, most);
}

DecisionStep step_lost_at(const Table& table, OfferIds ids, Column best, Column loser) {
  const StoredOffers offers{table.offers, ids};
  const bool is_beaten = is_beaten_on_med(table.sources, offers, offers[loser]);
  const Contender lost{offers[loser], is_beaten ? OnMed::beaten : OnMed::survives};
  return compare(table.sources, lost, {offers[best]}).step;
}

}  // namespace kestrel
