// How a row's menus (client_forms.hpp) are made and read.

#include "core/output/client_routes.hpp"
#include "core/output/steering.hpp"

namespace kestrel {
namespace {

constexpr std::size_t most_choices = 5;

// False if the route asks for prepends.
bool list_asns(const Recipients& bank, Offer route, ClientForms& forms,
               ClientForms::Choice& choice) {
  const auto path = route.attributes().path();
  boost::container::small_vector<std::uint32_t, 128> asns(path.begin(), path.end());
  boost::container::small_vector<std::uint32_t, 128> named;
  bool has_prepends = false;
  for_each_order(bank, route, [&](ControlOrder order) {
    if (order.control == Control::not_to) asns.push_back(std::to_underlying(order.client));
    if (order.control == Control::to) named.push_back(std::to_underlying(order.client));
    choice.is_private |= order.control == Control::to_nobody_else;
    has_prepends |= order.control >= Control::prepend_once;
  });
  choice.barred_end = asns.size();
  if (choice.is_private) asns.insert(asns.end(), named.begin(), named.end());
  choice.end = asns.size();
  choice.asns = forms.keep(std::span<const std::uint32_t>{asns.data(), asns.size()}).data();
  return !has_prepends;
}

}  // namespace

const ClientForms::Menu* ClientRoutes::menus_of(RowId row, unsigned client) {
  const Row& routes = table_.rows[row];
  const Menu* const known = forms_.menu_of(row);
  if (known != nullptr && known->installed == routes.installed) return known;
  const Menu*& first = forms_.edit_menu(row);
  if (offer_at(row, 1, routes.first()) == OfferId::none) ranking_ = {routes.installed};
  PrefixGroup left;
  left = table_.rows.members(row, left).front();
  for (const Menu** link = &first; left.prefixes != 0;) {
    Menu& menu = make_menu(row, left, client);
    left.prefixes &= ~menu.ids.prefixes;
    *std::exchange(link, &menu.next) = &menu;
  }
  return first;
}

// For those of `ids` that the client gets alike.
ClientForms::Menu& ClientRoutes::make_menu(RowId row, PrefixGroup ids, unsigned client) {
  SharedRules& rules = bank_.rules();
  const SharedRules::Kind kind = rules.kind_of(table_, client);
  const Menu blank{
      .installed = ranking_.front(), .key = kind.key, .broad_key = kind.broad_key, .ids = ids};
  Menu& menu = forms_.keep(std::span<const Menu>{&blank, 1}).front();
  boost::container::small_vector<ClientForms::Choice, most_choices> choices;
  menu.is_complete = std::ranges::all_of(ranking_, [&](OfferId offer) {
    const Offer route = table_.offers[offer];
    if (route.assessment().reach == Reach::nobody) return true;
    ClientForms::Choice choice{.source = route.source()};
    if (!route.assessment().is_served || route.is_tailed() || choices.size() == most_choices ||
        !list_asns(bank_, route, forms_, choice))
      return false;
    const Lot lot = sort(rules, offer, row, menu.ids, bit(client)).front();
    choice.meets_only_broad_rules =
        !rules.may_single_out({choice.asns, choice.barred_end}, bit(client));
    choice.treatment = lot.treatment;
    choice.form = lot.form;
    choices.push_back(choice);
    return true;
  });
  menu.choices = forms_.keep(std::span<const ClientForms::Choice>{choices.data(), choices.size()});
  if (!choices.empty()) menu.first_form = choices.front().form;
  Buffer nlri;
  table_.prefixes.append_nlri(menu.ids, nlri);
  menu.nlri = forms_.keep(nlri.bytes());
  return menu;
}

// Whether their policies do with the route what that of the menu's client did. No key stands for
// the RPKI records.
inline bool ClientRoutes::serves(const Menu& menu, const ClientForms::Choice& choice, RowId row,
                                 SlotMask clients) {
  SharedRules& rules = bank_.rules();
  const SharedRules::Kind kind = rules.kind_of(table_, lowest_bit(clients));
  if (!kind.uses_roas) {
    if (kind.key == menu.key && (clients & ~kind.members) == 0) return true;
    if (kind.broad_key == menu.broad_key && (clients & ~kind.broadly_alike) == 0 &&
        choice.meets_only_broad_rules &&
        !rules.may_single_out({choice.asns, choice.barred_end}, clients))
      return true;
  }
  const SharedRules::Sorting sorting =
      screen(rules, offer_from(choice.source, row), menu.ids, clients);
  return sorting.refusing == 0 && sorting.lots.size() == 1 && sorting.tags.empty() &&
         sorting.by_prefix == 0 && kind.dialect + sorting.lots.front().key == choice.treatment;
}

// False if it does not serve them all.
bool ClientRoutes::choose_from(const Menu& menu, RowId row, SlotMask clients) {
  for (const ClientForms::Choice& choice : menu.choices) {
    effort::spend(3 + choice.end / 8);
    const std::span<const std::uint32_t> asns{choice.asns, choice.end};
    SlotMask allowed = clients & ~bank_.in_any_as(asns.first(choice.barred_end));
    if (choice.is_private) allowed &= bank_.in_any_as(asns.subspan(choice.barred_end));
    if (allowed == 0) continue;
    if (!table_.sources[choice.source].is_eligible() || !serves(menu, choice, row, allowed))
      return false;
    if (choice.form == ClientForms::Id::none) continue;
    shares_.push_back({allowed, menu.ids, choice.form, choice.source, menu.nlri});
    clients &= ~allowed;
    if (clients == 0) return true;
  }
  shares_.push_back({clients, menu.ids});
  return menu.is_complete;
}

}  // namespace kestrel
