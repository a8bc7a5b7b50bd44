#include "core/decision/lingering.hpp"

#include <algorithm>

#include "core/decision/best_path.hpp"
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
  if (!is_internal(table, offer) || !is_internal(table, drained) ||
      offer.assessment().linger != Linger::no || exit(offer) != exit(drained))
    return false;
  Attributes received;
  drained.received().unpack(table.sources[drained.source()].address, received);
  return received.local_pref == lingering_local_pref;
}

// That router lingers as we do, and offers its own route all the while. Nothing says whether a
// client sends spares, but it leaves the drained route for a narrower one only after we have.
bool is_spare_of_a_kestrel(const Table& table, std::span<const OfferId> offers, Offer offer,
                           Offer drained) {
  const Source& source = table.sources[offer.source()];
  if (!source.is_kestrel) return false;
  if (!offer.attributes().originator()) {
    const bool follows_us = source.reflector_client && offer.assessment().reach != Reach::everyone;
    return source.may_offer_spares || follows_us;
  }
  // A reflector passes a lingering route on only while it uses it, so its other paths are spares.
  return std::ranges::any_of(offers, [&](OfferId id) {
    const Offer other = table.offers[id];
    return table.neighbor_of(other.source()) == table.neighbor_of(offer.source()) &&
           (table.offers.rank(id).lingers() || is_stale_copy(table, other, drained));
  });
}

// Our AS originates it, so it would have won without the drain too.
bool is_own(Offer offer) {
  return offer.attributes().path().empty() &&
         offer.assessment().preference >= own_route_preference &&
         offer.assessment().reach != Reach::default_route_takers;
}

bool outlasts_spare(const Table& table, OfferId stale, OfferId best) {
  if (!table.source_of(best).may_offer_spares) return false;
  const std::uint64_t order = table.offers.rank(stale).order();
  const std::uint64_t rival = table.offers.rank(best).order();
  return order < rival ||
         (order == rival && has_lower_med(table.offers[stale], table.offers[best], table.sources));
}

}  // namespace

void keep_stale_routes(const Table& table, std::span<Decision> decisions) {
  for (auto& [row, before, after] : decisions) {
    if (table.source_of(before).state != SourceState::stale) continue;
    const OfferId stale = table.offer_of(table.offers.source_of(before), row);
    if (outlasts_spare(table, stale, after)) after = stale;
  }
}

bool lingers(const Table& table, std::span<const OfferId> offers, OfferId drained, OfferId best) {
  const Offer route = table.offers[drained];
  const Offer winner = table.offers[best];
  if (!table.source_of(drained).is_usable() || winner.assessment().discards || is_own(winner))
    return false;
  // One of our routers has moved. Packets on their way to it must not be sent back.
  const auto shows_a_move = [&](OfferId id) {
    const Offer other = table.offers[id];
    return !table.offers.rank(id).lingers() && other.is_eligible() && is_internal(table, other) &&
           !is_stale_copy(table, other, route) &&
           !is_spare_of_a_kestrel(table, offers, other, route);
  };
  if (is_internal(table, route) && std::ranges::any_of(offers, shows_a_move)) return false;
  return winner.assessment().reach != Reach::everyone || is_stale_copy(table, winner, route) ||
         (route.assessment().linger == Linger::for_our_routers && is_internal(table, winner));
}

}  // namespace kestrel
