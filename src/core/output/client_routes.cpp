#include "core/output/client_routes.hpp"

#include "core/output/steering.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {

void ClientRoutes::choose(const Recipients& bank, PrefixGroup group, SlotMask clients,
                          std::vector<ClientRoute>& out) {
  const RoutePage& page = table_.page(group.page);
  const RowIndex row = page.row_at(lowest_bit(group.prefixes));
  Ranking ranking{table_, page.offers(row), page.best_column(row)};
  waiting_.assign({{group.prefixes, clients, 0}});
  while (!waiting_.empty()) {
    const Waiting next = waiting_.back();
    waiting_.pop_back();
    const OfferId offer = ranking.offer_at(next.rank);
    PrefixGroup alike{group.page, next.prefixes};
    if (offer == OfferId::none) {
      out.push_back({.clients = next.clients, .group = alike});
      continue;
    }
    const SlotMask served = takers(bank, offer, alike, next.clients);
    if (alike.prefixes != next.prefixes)
      waiting_.push_back({next.prefixes & ~alike.prefixes, next.clients, next.rank});
    if (served != next.clients)
      waiting_.push_back({alike.prefixes, next.clients & ~served, next.rank + 1});
    if (served == 0) continue;
    const Steering steering{bank, table_.offers[offer]};
    for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends) {
      const SlotMask some = served & steering.with_prepends(prepends);
      if (some != 0) out.push_back({offer, prepends, some, alike});
    }
  }
}

// RFC 4271 §9.2: no repeats. A member may have changed only what its route says to another.
SlotMask ClientRoutes::indifferent(const Recipients& bank, OfferId before, OfferId after,
                                   PrefixGroup& group, SlotMask clients) {
  constexpr std::size_t most_kinds_to_ask = 4;  // input waits for this
  const Offer one = table_.offers[before];
  const Offer other = table_.offers[after];
  if (one.attributes().path().back() != other.attributes().path().back()) return 0;
  if (bank.kinds().size() > most_kinds_to_ask) clients &= ~bank.filtered_clients();
  const Steering old_steering{bank, one};
  const Steering steering{bank, other};
  SlotMask found = 0;
  for (SlotMask rest = takers(bank, after, group, clients); rest != 0;) {
    const unsigned first = lowest_bit(rest);
    const unsigned old_prepends = old_steering.prepends_for(first);
    const unsigned prepends = steering.prepends_for(first);
    const auto kind = std::ranges::find_if(
        bank.kinds(), [&](SlotMask members) { return (members & bit(first)) != 0; });
    const SlotMask alike =
        rest & *kind & old_steering.with_prepends(old_prepends) & steering.with_prepends(prepends);
    rest &= ~alike;
    takes(bank[first].profile, before, old_prepends, group);
    sent_ = exported_.attributes();
    takes(bank[first].profile, after, prepends, group);
    if (sent_ == exported_.attributes()) found |= alike;
  }
  return found;
}

// Those of the clients that may have the route, having narrowed `group` to prefixes that each of
// them treats alike.
SlotMask ClientRoutes::takers(const Recipients& bank, OfferId offer, PrefixGroup& group,
                              SlotMask clients) {
  const Family family = table_.prefixes.family(group.page);
  clients &= bank.audience(table_, offer, family);
  if (clients == 0) return 0;
  const Offer route = table_.offers[offer];
  const RoutePage& page = table_.page(group.page);
  if (!route.assessment().is_served &&
      page.standing(page.row_at(lowest_bit(group.prefixes))) == Standing::failing) {
    return 0;
  }
  const SlotMask doubtful =
      fits_any_session(route, family) ? clients & bank.filtered_clients() : clients;
  if (doubtful == 0) return clients;
  const Steering steering{bank, route};
  SlotMask refusing = 0;
  for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends) {
    const SlotMask asking = doubtful & steering.with_prepends(prepends);
    for (const SlotMask kind : bank.kinds()) {
      if ((kind & asking) != 0 && !takes(bank[lowest_bit(kind)].profile, offer, prepends, group))
        refusing |= kind & asking;
    }
  }
  return clients & ~refusing;
}

bool ClientRoutes::fits_any_session(Offer offer, Family family) const {
  constexpr std::size_t most_words = 512;  // also with a label and AS4_PATH
  return offer.attributes().words().size() <= most_words &&
         table_.sources[offer.source()].next_hop_of(offer).address.family() == family;
}

bool ClientRoutes::takes(const ExportProfile& profile, OfferId offer, unsigned prepends,
                         PrefixGroup& group) {
  const PrefixIndex& prefixes = table_.prefixes;
  Label label;
  if (table_.offers[offer].is_labelled())
    label = narrow_to_label(table_, table_.offers[offer].catalog(), group);
  PrefixClass prefix_class{};
  if (profile.depends_on_prefix()) {
    table_.unpack(offer, unfiltered_, label);
    prefix_class = keep_alike(group.prefixes, [&](unsigned place) {
      return profile.classify(prefixes.prefix(prefix_id(group.page, place)), unfiltered_);
    });
  }
  exported_.encode(table_, offer, prefixes.family(group.page), profile, prefix_class, label,
                   prepends);
  const std::size_t room = exported_.room();
  return room >= largest_encoded_prefix || keep_alike(group.prefixes, [&](unsigned place) {
           return room >= prefixes.encoded_size_of(prefix_id(group.page, place));
         });
}

}  // namespace kestrel
