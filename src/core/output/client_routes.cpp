#include "core/output/client_routes.hpp"

#include "core/output/steering.hpp"

namespace kestrel {

void ClientRoutes::choose(const Recipients& bank, PrefixGroup group, SlotMask clients,
                          std::vector<ClientRoute>& out) {
  const RoutePage& page = table_.page(group.page);
  const RowIndex row = page.row_at(lowest_bit(group.prefixes));
  Columns ranking{page.best_column(row)};
  waiting_.assign({{group.prefixes, clients}});
  while (!waiting_.empty()) {
    const Waiting next = waiting_.back();
    waiting_.pop_back();
    if (next.rank == ranking.size()) {
      ranking.push_back(choose_served_without(table_, page, row, {ranking.data(), ranking.size()}));
    }
    const OfferId offer = page.offer(row, ranking[next.rank]);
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

void ClientRoutes::consider(PrefixGroup group, OfferId offer) {
  considered_group_ = group;
  considered_ = offer;
  const RoutePage& page = table_.page(group.page);
  precedence_ =
      precedence_of(table_, page, page.row_at(lowest_bit(group.prefixes)), table_.offers[offer]);
}

SlotMask ClientRoutes::affected(const Recipients& bank, SlotMask clients) {
  const PageId page = considered_group_.page;
  if (!precedence_.sways_others)
    clients &= bank.audience(table_, considered_, table_.prefixes.family(page));
  for (const OfferId ahead : precedence_.surely_ahead) {
    SlotMask content = clients;
    for (PrefixMask rest = considered_group_.prefixes; rest != 0 && content != 0;) {
      PrefixGroup alike{page, rest};
      content = takers(bank, ahead, alike, content);
      rest &= ~alike.prefixes;
    }
    clients &= ~content;
  }
  return clients;
}

// Those of the clients that may have the route, having narrowed `group` to prefixes that each of
// them treats alike.
SlotMask ClientRoutes::takers(const Recipients& bank, OfferId offer, PrefixGroup& group,
                              SlotMask clients) {
  const Family family = table_.prefixes.family(group.page);
  clients &= bank.audience(table_, offer, family);
  if (clients == 0) return 0;
  const Offer route = table_.offers[offer];
  const SlotMask doubtful =
      fits_any_session(route, family) ? clients & bank.filtered_clients() : clients;
  if (doubtful == 0) return clients;
  const Steering steering{bank, route};
  for (unsigned prepends = 0; prepends <= most_control_prepends; ++prepends) {
    const SlotMask asking = doubtful & steering.with_prepends(prepends);
    for (const SlotMask kind : bank.kinds()) {
      if ((kind & asking) != 0 && !takes(bank[lowest_bit(kind)].profile, offer, prepends, group))
        clients &= ~(kind & asking);
    }
  }
  return clients;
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
    label = PageLabels::Cursor{prefixes.labels(group.page)}.narrow(group.prefixes);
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
