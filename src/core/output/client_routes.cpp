#include "core/output/client_routes.hpp"

#include <boost/container/static_vector.hpp>

#include "core/decision/contest.hpp"

namespace kestrel {

ClientRules& ClientRoutes::rules() {
  if (!rules_) [[unlikely]] {
    rules_ = make_rules();
    for (const unsigned position : SetBits{bank_.clients()})
      rules_->add(position, bank_[position].profile);
  }
  return *rules_;
}

std::span<const ClientRoutes::Share> ClientRoutes::choose(RowId row, SlotMask clients,
                                                          bool skips_installed) {
  shares_.clear();
  ranking_.clear();
  if (skips_installed || table_.rows[row].is_class()) {
    for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room))
      add_shares(rules(), row, {ids, clients, skips_installed ? 1U : 0U});
    return shares_;
  }
  for (const ClientMenu* menu = menus_of(row, lowest_bit(clients)); menu != nullptr;
       menu = menu->next) {
    const std::size_t count = shares_.size();
    if (choose_from(*menu, clients)) continue;
    shares_.resize(count);
    add_shares(rules(), row, {menu->ids, clients});
  }
  return shares_;
}

const ClientMenu* ClientRoutes::menus_of(RowId row, unsigned client) {
  const Row& routes = table_.rows[row];
  const ClientMenu* const known = forms_.menu_of(row);
  if (known != nullptr && known->installed == routes.installed) return known;
  const ClientMenu*& first = forms_.edit_menu(row);
  if (offer_at(row, 1, routes.first()) == OfferId::none) ranking_ = {routes.installed};
  PrefixGroup left;
  left = table_.rows.members(row, left).front();
  for (const ClientMenu** link = &first; left.prefixes != 0;) {
    ClientMenu& menu =
        ClientMenu::make(table_, bank_, forms_, rules(), row, left, ranking_, client);
    left.prefixes &= ~menu.ids.prefixes;
    *std::exchange(link, &menu.next) = &menu;
  }
  return first;
}

// False if it does not serve them all.
inline bool ClientRoutes::choose_from(const ClientMenu& menu, SlotMask clients) {
  for (const ClientMenu::Choice& choice : menu.choices) {
    effort::spend(3 + choice.end / 8);
    const SlotMask allowed = choice.audience(bank_, clients);
    if (allowed == 0) continue;
    if (!table_.sources[choice.source].is_eligible() ||
        rules().treating_alike(choice.treatment, {choice.asns, choice.path_end}, allowed) !=
            allowed)
      return false;
    if (choice.form == ClientForms::Id::none) continue;
    shares_.push_back({allowed, menu.ids, choice.form, choice.source, menu.nlri});
    clients &= ~allowed;
    if (clients == 0) return true;
  }
  shares_.push_back({clients, menu.ids});
  return menu.is_complete;
}

void ClientRoutes::add_shares(ClientRules& rules, RowId row, Waiting next) {
  for (waiting_.push_back(next); !waiting_.empty();) {
    next = waiting_.back();
    waiting_.pop_back();
    effort::spend(10);
    const OfferId offer = offer_at(row, next.rank, first_of(next.ids));
    if (offer == OfferId::none) {
      shares_.push_back({next.clients, next.ids});
      continue;
    }
    PrefixGroup alike = next.ids;
    SlotMask left = next.clients;
    const Offer route = table_.offers[offer];
    const Steering steering{bank_, route};
    const SlotMask allowed =
        left & (route.assessment().is_steered()
                    ? bank_.clients_off_path(route, family_of(offer)) & steering.allowed()
                    : audience(offer));
    if (allowed != 0) {
      for (const ClientRules::Lot& lot : rules.sort(offer, steering, row, alike, allowed)) {
        if (lot.form == ClientForms::Id::none) continue;
        shares_.push_back({lot.clients, alike, lot.form, table_.offers.source_of(offer)});
        left &= ~lot.clients;
      }
    }
    if (const PrefixMask others = next.ids.prefixes & ~alike.prefixes; others != 0)
      waiting_.push_back({{alike.page, others}, next.clients, next.rank});
    if (left != 0) waiting_.push_back({alike, left, next.rank + 1});
  }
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

SlotMask ClientRoutes::indifferent(RowId row, OfferId before, OfferId after, SlotMask clients) {
  clients &= audience(after);
  const Steering old_steering{bank_, table_.offers[before]};
  const Steering steering{bank_, table_.offers[after]};
  PrefixGroup room;
  for (PrefixGroup ids : table_.rows.members(row, room)) {
    for (PrefixGroup part = ids; ids.prefixes != 0 && clients != 0;
         part.prefixes = ids.prefixes &= ~part.prefixes) {
      const auto lots = rules().sort(before, old_steering, row, part, clients);
      const boost::container::static_vector<ClientRules::Lot, bank_size> old_lots{lots.begin(),
                                                                                  lots.end()};
      SlotMask alike = 0;
      for (const auto& lot : rules().sort(after, steering, row, part, clients)) {
        for (const auto& old : old_lots) {
          if ((lot.clients & old.clients) != 0 && forms_.are_alike(lot.form, old.form))
            alike |= lot.clients & old.clients;
        }
      }
      clients = alike;
    }
  }
  forms_.trim();
  return clients;
}

Differences ClientRoutes::differences_from(ClientRules& before, RowId row,
                                           std::span<const PrefixGroup> all, SlotMask clients) {
  Differences found;
  const auto compare = [&](const Share& old, const Share& share) {
    const SlotMask those = old.clients & share.clients;
    const PrefixMask prefixes = old.ids.prefixes & share.ids.prefixes;
    if (those == 0 || prefixes == 0 ||
        (old.source == share.source && forms_.are_alike(old.form, share.form)))
      return;
    add_difference(found, those, {share.ids.page, prefixes});
  };
  ranking_.clear();
  const std::size_t first = table_.output->standing(row) == Standing::failing ? 1 : 0;
  for (const PrefixGroup ids : all) {
    shares_.clear();
    add_shares(before, row, {ids, clients, first});
    const std::size_t old_count = shares_.size();
    add_shares(rules(), row, {ids, clients, first});
    for (const Share& old : std::span{shares_}.first(old_count)) {
      for (const Share& share : std::span{shares_}.subspan(old_count)) compare(old, share);
    }
    effort::spend(old_count * (shares_.size() - old_count) / 8);
  }
  forms_.trim();
  return found;
}

}  // namespace kestrel
