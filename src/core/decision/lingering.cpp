#include "core/decision/lingering.hpp"

#include <algorithm>

#include "core/policy/business_rules.hpp"

namespace kestrel {

namespace {

bool is_internal(const Table& table, Offer offer) {
  return offer.source() != local_slot &&
         table.sources[offer.source()].relationship == Relationship::internal;
}

// The same route by way of another reflector, which has yet to hear of the drain.
bool is_stale_copy(const Table& table, Offer offer, Offer drained) {
  const auto exit = [&](Offer it) {
    return it.attributes().originator().value_or(table.sources[it.source()].id);
  };
  return is_internal(table, offer) && is_internal(table, drained) &&
         offer.assessment().linger == Linger::no && exit(offer) == exit(drained);
}

// Our AS originates it, so it would have won without the drain too.
bool is_own(Offer offer) {
  return offer.attributes().path().empty() &&
         offer.assessment().preference >= own_route_preference &&
         offer.assessment().reach != Reach::default_route_takers;
}

}  // namespace

bool shows_a_move(const Table& table, OfferId offer, OfferId drained) {
  if (offer == OfferId::none || lingers(table, offer)) return false;
  const Offer route = table.offers[offer];
  return route.is_eligible() && is_internal(table, route) &&
         !is_stale_copy(table, route, table.offers[drained]);
}

Column linger_or(const Table& table, std::span<const std::uint32_t> offers, Column installed,
                 Column best) {
  if (installed == best || installed == no_column || best == no_column ||
      !lingers(table, OfferId{offers[installed]})) {
    return best;
  }
  const Offer drained = table.offers[OfferId{offers[installed]}];
  const Offer winner = table.offers[OfferId{offers[best]}];
  if (!table.sources[drained.source()].is_usable() || winner.assessment().discards ||
      is_own(winner)) {
    return best;
  }
  const auto is_move = [&](std::uint32_t id) {
    return shows_a_move(table, OfferId{id}, OfferId{offers[installed]});
  };
  if (is_internal(table, drained) && std::ranges::any_of(offers, is_move)) return best;
  const bool stays =
      winner.assessment().reach != Reach::everyone || is_stale_copy(table, winner, drained) ||
      (drained.assessment().linger == Linger::for_our_routers && is_internal(table, winner));
  return stays ? installed : best;
}

}  // namespace kestrel
