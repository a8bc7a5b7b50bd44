#include "core/decision/lingering.hpp"

#include <algorithm>

namespace kestrel {

Column linger_or(const Table& table, std::span<const std::uint32_t> offers, Column installed,
                 Column best) {
  if (installed == best || installed == no_column || best == no_column ||
      !lingers(table, OfferId{offers[installed]})) {
    return best;
  }
  const Offer drained = table.offers[OfferId{offers[installed]}];
  const Offer winner = table.offers[OfferId{offers[best]}];
  const auto is_internal = [&](Offer offer) {
    return offer.source() != local_slot &&
           table.sources[offer.source()].relationship == Relationship::internal;
  };
  if (!table.sources[drained.source()].is_usable() || winner.assessment().discards) return best;
  // One of our routers has moved. Packets on their way to it must not be sent back.
  const auto shows_a_move = [&](std::uint32_t id) {
    if (OfferId{id} == OfferId::none || lingers(table, OfferId{id})) return false;
    const Offer offer = table.offers[OfferId{id}];
    return offer.is_eligible() && is_internal(offer);
  };
  if (is_internal(drained) && std::ranges::any_of(offers, shows_a_move)) return best;
  const bool stays =
      winner.assessment().reach != Reach::everyone ||
      (drained.assessment().linger == Linger::for_our_routers && is_internal(winner));
  return stays ? installed : best;
}

}  // namespace kestrel
