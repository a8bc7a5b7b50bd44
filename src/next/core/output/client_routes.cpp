#include "core/output/client_routes.hpp"

#include "core/decision/contest.hpp"
#include "core/output/steering.hpp"

namespace kestrel {

std::span<const ClientRoutes::Share> ClientRoutes::choose(RowId row, SlotMask clients,
                                                          bool skips_installed) {
  shares_.clear();
  ranking_.clear();
  for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room))
    waiting_.push_back({ids, clients, skips_installed ? 1U : 0U});
  while (!waiting_.empty()) {
    const Waiting next = waiting_.back();
    waiting_.pop_back();
    const OfferId offer = offer_at(row, next.rank, first_of(next.ids));
    PrefixGroup alike = next.ids;
    if (offer == OfferId::none) {
      shares_.push_back({.clients = next.clients, .ids = alike});
      continue;
    }
    const SlotMask served = takers(offer, alike, next.clients);
    if (alike.prefixes != next.ids.prefixes)
      waiting_.push_back(
          {{alike.page, next.ids.prefixes & ~alike.prefixes}, next.clients, next.rank});
    if (served != next.clients) waiting_.push_back({alike, next.clients & ~served, next.rank + 1});
    if (served == 0) continue;
    const Steering steering{bank_, table_.offers[offer]};
    for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends) {
      if (const SlotMask some = served & steering.with_prepends(prepends); some != 0)
        shares_.push_back({offer, prepends, some, alike});
    }
  }
  return shares_;
}

OfferId ClientRoutes::offer_at(RowId row, std::size_t rank, PrefixId example) {
  const Row& routes = table_.rows[row];
  if (rank == 0) return routes.installed;
  if (ranking_.empty() && routes.offers().size() > 1) {
    const Contest contest{table_, routes.offers(), example};
    for (const Column column :
         rank_for_clients(contest.offers(), table_.sources, contest.column_of(routes.installed)))
      ranking_.push_back(contest.id_at(column));
  }
  return rank < ranking_.size() ? ranking_[rank] : OfferId::none;
}

// Those of the clients that may have the route, having narrowed `ids` to prefixes that each of them
// treats alike.
SlotMask ClientRoutes::takers(OfferId offer, PrefixGroup& ids, SlotMask clients) {
  if (clients != 0) clients &= bank_.audience(table_, offer, family_of(offer));
  if (clients == 0) return 0;
  const SlotMask doubtful = fits_any_session(offer) ? clients & bank_.filtered() : clients;
  if (doubtful == 0) return clients;
  if (home_of(offer) != 0) ids = group_of(first_of(ids));
  const auto takes = [&](SlotMask kind, unsigned prepends) {
    judge_.begin(offer, bank_[lowest_bit(kind)].profile, prepends);
    if (home_of(offer) != 0)
      return judge_.accepted(group_of(table_.twins.home(first_of(ids), home_of(offer)))) != 0;
    const PrefixMask accepted = judge_.accepted(ids);
    return keep_alike(ids.prefixes, [=](unsigned place) { return (accepted & bit(place)) != 0; });
  };
  const Steering steering{bank_, table_.offers[offer]};
  for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends) {
    const SlotMask asking = doubtful & steering.with_prepends(prepends);
    for (const SlotMask kind : bank_.kinds()) {
      if ((kind & asking) != 0 && !takes(kind, prepends)) clients &= ~(kind & asking);
    }
  }
  return clients;
}

bool ClientRoutes::fits_any_session(OfferId offer) const {
  constexpr std::size_t most_words = 512;  // also with a label and AS4_PATH
  const Offer route = table_.offers[offer];
  return route.attributes().words().size() <= most_words &&
         table_.source_of(offer).next_hop_of(route).address.family() == family_of(offer);
}

// It narrows `ids` as takers() does.
SlotMask ClientRoutes::reaching(OfferId offer, RowId row, PrefixGroup& ids) {
  SlotMask clients = bank_.clients();
  effort::spend(table_.rows[row].offers().size());
  for (const OfferId other : table_.rows[row].offers()) {
    if (clients == 0) break;
    if (table_.offers.rank(other).order() <= table_.offers.rank(offer).order() &&
        table_.offers.source_of(other) != table_.offers.source_of(offer) &&
        table_.offers[other].assessment().is_served &&
        is_surely_ahead(table_.offers[other], table_.offers[offer], table_.sources))
      clients &= ~takers(other, ids, clients);
  }
  return clients;
}

SlotMask ClientRoutes::reaching(OfferId offer, RowId row) {
  SlotMask found = 0;
  for (PrefixGroup room; PrefixGroup ids : table_.rows.members(row, room)) {
    for (PrefixGroup part = ids; ids.prefixes != 0; part.prefixes = ids.prefixes &= ~part.prefixes)
      found |= reaching(offer, row, part);
  }
  return found;
}

// That changes their order, also for clients who may not have this one.
bool ClientRoutes::may_strike_out_others(OfferId offer, RowId row) const {
  return std::ranges::any_of(table_.rows[row].offers(), [&](OfferId other) {
    const Rank rank = table_.offers.rank(other);
    return rank.has_tie_breakers() && rank.order() == table_.offers.rank(offer).order() &&
           table_.offers.source_of(other) != table_.offers.source_of(offer) &&
           has_lower_med(table_.offers[offer], table_.offers[other], table_.sources);
  });
}

SlotMask ClientRoutes::concerned_by(const OfferChange& change, PrefixGroup ids, RowId row) {
  SlotMask found = 0;
  const auto heed = [&](OfferId offer, PrefixGroup& part) {
    if (!table_.offers.rank(offer).is_eligible()) return;
    const SlotMask clients = reaching(offer, row, part);
    found |=
        clients != 0 && may_strike_out_others(offer, row) ? clients : takers(offer, part, clients);
  };
  for (PrefixGroup part = ids; ids.prefixes != 0; part.prefixes = ids.prefixes &= ~part.prefixes) {
    heed(change.before, part);
    if (change.after != change.before) heed(change.after, part);
  }
  return found & ~indifferent(change.before, change.after, found & ~bank_.filtered());
}

// RFC 4271 §9.2: no repeats. A member may have changed only what its route says to another.
SlotMask ClientRoutes::indifferent(OfferId before, OfferId after, SlotMask clients) {
  if (clients == 0 || before == after ||
      table_.offers.rank(before).order() != table_.offers.rank(after).order() ||
      table_.offers[before].is_labelled() != table_.offers[after].is_labelled())
    return 0;
  const Family family = family_of(after);
  clients &= bank_.audience(table_, before, family) & bank_.audience(table_, after, family);
  SlotMask alike = 0;
  const Steering old_steering{bank_, table_.offers[before]};
  const Steering steering{bank_, table_.offers[after]};
  for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends)
    alike |= old_steering.with_prepends(prepends) & steering.with_prepends(prepends);
  clients &= alike;
  for (const SlotMask kind : bank_.kinds()) {
    if ((kind & clients) == 0) continue;
    compared_[0].rewrite(table_, before, family, bank_[lowest_bit(kind)].profile, {});
    compared_[1].rewrite(table_, after, family, bank_[lowest_bit(kind)].profile, {});
    if (compared_[0].attributes() != compared_[1].attributes()) clients &= ~kind;
  }
  return clients;
}

}  // namespace kestrel
