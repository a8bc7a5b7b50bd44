#include "core/decision/best_path.hpp"

#include <algorithm>
#include <queue>
#include <tuple>

#include "core/base/effort.hpp"

namespace kestrel {
namespace {

using Offers = std::span<const Offer>;
using Sources = std::span<const Source>;

// How one offer fares against another.
struct Outcome {
  DecisionStep step = DecisionStep::preference;  // that decided
  std::strong_ordering order = std::strong_ordering::greater;

  [[nodiscard]] bool is_won() const { return order < 0; }
  [[nodiscard]] bool is_tied() const { return order == 0; }
};

// An eligible offer. Sorted, those whose MEDs are compared lie together, the lowest first.
struct Contender {
  std::uint64_t order = 0;
  std::uint64_t med_group = 0;
  std::uint32_t med = 0;
  Column column = 0;

  [[nodiscard]] bool rivals_on_med(const Contender& other) const {
    return order == other.order && med_group == other.med_group;
  }
  auto operator<=>(const Contender&) const = default;
};

using Contenders = boost::container::small_vector<Contender, 16>;

bool is_internal(Offer offer, Sources sources) {
  return offer.source() != local_slot &&
         sources[offer.source()].relationship == Relationship::internal;
}

std::uint64_t med_group_of(Offer offer, Sources sources) {
  const auto path = offer.attributes().path();
  const Source& self = sources[local_slot];
  // A route server's clients are outside our AS, so its rule is not theirs.
  if (self.compares_all_meds && !offer.assessment().is_served) return 0;
  const std::uint32_t first_as = path.empty() ? 0 : path.front();  // or it is in a shared tail
  // RFC 4271 §9.1.2.2 c: a MED that our other routers do not see counts only among eBGP routes.
  return first_as | (self.removes_meds && is_internal(offer, sources) ? bit(32) : 0);
}

Contender contender_for(Offer offer, Sources sources, Column column = 0) {
  return {order_of(Rank{offer}, sources[offer.source()]), med_group_of(offer, sources),
          offer.attributes().med(), column};
}

// Those that tie up to the MED with `order`, and have their neighboring AS's lowest.
Contenders survivors_of(Contenders all, std::uint64_t order) {
  const auto differs = [=](const Contender& one) { return one.order != order; };
  all.erase(std::ranges::remove_if(all, differs).begin(), all.end());
  std::ranges::sort(all);
  Contenders survivors;
  for (const Contender& one : all) {
    if (survivors.empty() || !survivors.back().rivals_on_med(one) ||
        survivors.back().med == one.med)
      survivors.push_back(one);
  }
  return survivors;
}

Contenders eligible_among(Offers offers, Sources sources, const Columns& without = {}) {
  effort::spend(offers.size());
  Contenders all;
  for (std::size_t column = 0; column < offers.size(); ++column) {
    const Contender one = contender_for(offers[column], sources, static_cast<Column>(column));
    if (one.order < Rank::ineligible && std::ranges::count(without, column) == 0)
      all.push_back(one);
  }
  return all;
}

Outcome compare_after_med(Sources sources, Offer one, Offer other) {
  using enum DecisionStep;
  // The lower value wins.
  const auto at_step = [&](DecisionStep step, const auto& value_of) {
    return Outcome{step, value_of(one) <=> value_of(other)};
  };
  const auto from = [&](Offer it) -> const Source& { return sources[it.source()]; };
  const auto is_ibgp = [&](Offer it) { return is_internal(it, sources); };
  const auto distance = [&](Offer it) { return from(it).cost_of(it); };
  const auto router = [&](Offer it) { return it.attributes().originator().value_or(from(it).id); };
  const auto clusters = [](Offer it) { return it.attributes().cluster_list_length(); };
  const auto session = [&](Offer it) {  // several may go to one address
    return std::tuple{from(it).address, from(it).port, from(it).asn,
                      from(it).neighbor_slot(it.source())};
  };
  const auto path = [&](Offer it) {  // its slot follows from the order of arrival
    return std::pair{from(it).next_hop_of(it).address, it.source()};
  };
  Outcome outcome = at_step(external, is_ibgp);
  if (outcome.is_tied()) outcome = at_step(cost, distance);
  if (outcome.is_tied()) outcome = at_step(identifier, router);
  if (outcome.is_tied()) outcome = at_step(cluster_list, clusters);
  if (outcome.is_tied()) outcome = at_step(address, session);
  if (outcome.is_tied()) outcome = at_step(next_hop, path);
  return outcome;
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

// The leader's own route by way of more reflectors may have one of them as its next hop, and that
// one may share with us. Without such routes, each hop leads to a router whose best route has a
// higher identifier, or the same and a shorter cluster list, so that no packet comes back.
bool may_share_after(DecisionStep lost_at) {
  return lost_at > DecisionStep::cost && lost_at != DecisionStep::cluster_list;
}

// Control communities only choose among a route server's clients.
Reach widest_reach_of(Offer offer) {
  return offer.assessment().is_steered() ? Reach::clients : offer.assessment().reach;
}

auto by_tie_breakers(Offers offers, Sources sources) {
  return [=](const Contender& one, const Contender& other) {
    return compare_after_med(sources, offers[one.column], offers[other.column]).is_won();
  };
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
                             "neighbor address",
                             "next hop"};
  return names.at(std::to_underlying(step));
}

Column best_among(Offers offers, Sources sources, const Columns& without) {
  const Contenders all = eligible_among(offers, sources, without);
  if (all.empty()) return no_column;
  const Contenders survivors = survivors_of(all, std::ranges::min(all).order);
  return std::ranges::min(survivors, by_tie_breakers(offers, sources)).column;
}

Columns choose_ecmp_set(Offers offers, Sources sources, Column best, unsigned most) {
  if (best == no_column) return {};
  Columns ecmp_set{best};
  const Offer leader = offers[best];
  if (most == 1 || leader.source() == local_slot || leader.assessment().discards) return ecmp_set;
  Contenders equals =
      survivors_of(eligible_among(offers, sources), contender_for(leader, sources).order);
  std::ranges::sort(equals, by_tie_breakers(offers, sources));
  for (const Contender& one : equals) {
    const Offer offer = offers[one.column];
    const auto is_same_router = [&](Column member) {
      return member == one.column || lead_to_one_router(sources, offers[member], offer);
    };
    // With another reach, traffic that a customer's route draws could leave through a provider.
    if (ecmp_set.size() < most && !offer.assessment().discards &&
        widest_reach_of(offer) == widest_reach_of(leader) &&
        may_share_after(compare_after_med(sources, offer, leader).step) &&
        std::ranges::none_of(ecmp_set, is_same_router)) {
      ecmp_set.push_back(one.column);
    }
  }
  return ecmp_set;
}

Column backup_at_another_router(Offers offers, Sources sources, Column primary, Column backup) {
  // A route server's end says nothing of the next hop, but may take others' routes to it along.
  if (sources[offers[primary].source()].relationship == Relationship::route_server ||
      offers[primary].assessment().reach > Reach::customers ||
      !lead_to_one_router(sources, offers[primary], offers[backup]))
    return backup;
  const auto is_denied_the_primary = [&](Offer it) {
    using enum Relationship;
    const Relationship kind = sources[it.source()].relationship;
    return kind == provider || kind == peer || kind == route_server;
  };
  const auto neighbor_of = [&](Offer it) {
    return sources[it.source()].neighbor_slot(it.source());
  };
  Columns unfit;
  for (Column column = 0; const Offer one : offers) {
    if (one.source() == local_slot || !is_denied_the_primary(one) || one.assessment().discards ||
        one.assessment().is_served || one.assessment().linger != Linger::no ||
        !sources[one.source()].is_usable() || neighbor_of(one) == neighbor_of(offers[primary]) ||
        lead_to_one_router(sources, offers[primary], one))
      unfit.push_back(column);
    ++column;
  }
  const Column other = best_among(offers, sources, unfit);
  return other == no_column ? backup : other;
}

// Offers that tie before MED queue up by AS, the lowest MED first. Each decision would pick the
// best of the queues' heads.
Columns rank_for_clients(Offers offers, Sources sources, Column first) {
  if (first == no_column) return {};
  Contenders queued = eligible_among(offers, sources, {first});
  const auto is_ours = [&](const Contender& one) {
    return !offers[one.column].assessment().is_served;
  };
  queued.erase(std::ranges::remove_if(queued, is_ours).begin(), queued.end());
  effort::spend(4 * queued.size() * std::bit_width(queued.size()));
  const auto wins_tie = by_tie_breakers(offers, sources);
  std::ranges::sort(queued, [&](const Contender& one, const Contender& other) {
    return one.rivals_on_med(other) && one.med == other.med ? wins_tie(one, other) : one < other;
  });
  const auto follows = [&](std::size_t at) {
    return at > 0 && at < queued.size() && queued[at - 1].rivals_on_med(queued[at]);
  };
  const auto loses = [&](std::size_t one, std::size_t other) {
    return queued[one].order == queued[other].order ? wins_tie(queued[other], queued[one])
                                                    : queued[other].order < queued[one].order;
  };
  std::priority_queue heads{loses, boost::container::small_vector<std::size_t, 16>{}};
  for (std::size_t at = 0; at < queued.size(); ++at) {
    if (!follows(at)) heads.push(at);
  }
  Columns ranking{first};
  while (!heads.empty()) {
    const std::size_t best = heads.top();
    heads.pop();
    ranking.push_back(queued[best].column);
    if (follows(best + 1)) heads.push(best + 1);
  }
  return ranking;
}

// An offer without a MED cannot be struck out by one.
bool is_surely_ahead(Offer one, Offer other, Sources sources) {
  const Contender first = contender_for(one, sources);
  if (first.order != Rank{other}.order()) return first.order < Rank{other}.order();
  return first.med == 0 && compare_after_med(sources, one, other).is_won();
}

bool has_lower_med(Offer one, Offer other, Sources sources) {
  const Contender first = contender_for(one, sources);
  const Contender second = contender_for(other, sources);
  return first.med_group == second.med_group && first.med < second.med;
}

DecisionStep step_lost_at(Offers offers, Sources sources, Column best, Column loser) {
  const std::uint64_t order = contender_for(offers[loser], sources).order;
  const std::uint64_t difference = order ^ contender_for(offers[best], sources).order;
  if (difference == 0) {
    const Contenders survivors = survivors_of(eligible_among(offers, sources), order);
    return std::ranges::count(survivors, loser, &Contender::column) == 0
               ? DecisionStep::med
               : compare_after_med(sources, offers[loser], offers[best]).step;
  }
  if (std::bit_floor(difference) == Rank::doubt) return DecisionStep::link;
  if (difference >= bit(Rank::preference_shift)) return DecisionStep::preference;
  return difference >= bit(Rank::length_shift) ? DecisionStep::path_length : DecisionStep::origin;
}

}  // namespace kestrel
