#pragma once

#include <deque>

#include "core/output/client_forms.hpp"
#include "core/output/export_comparison.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// A route server's clients have no tables. Each is owed the first route in the row's *ranking* that
// it may have: the installed route, and then what the decision picks from the clients' offers when
// those before are left out. That is worked out when a message is made, for a bank at a time.
class ClientRoutes {
 public:
  // What some clients should hold for some prefixes.
  struct Share {
    SlotMask clients = 0;
    PrefixGroup ids;
    ClientForms::Id form = ClientForms::Id::none;  // for no route
    Slot source = local_slot;
    Bytes nlri;                     // if it is at hand
    const OwnTags* tags = nullptr;  // if the form has those of only one of them
  };

  ClientRoutes(const Table& table, const Recipients& bank, ClientForms& forms)
      : table_{table}, bank_{bank}, forms_{forms} {}

  // Those who may have the offer, before their rules.
  [[nodiscard]] SlotMask audience(OfferId offer) const {
    return bank_.audience(table_, offer, family_of(offer)) & bank_.clients();
  }
  // The clients must take the row's family. It names each once for each of the row's prefixes, and
  // is valid until the next call.
  std::span<const Share> choose(RowId row, SlotMask clients, bool skips_installed);
  // Those to whom both offers would go as the same bytes, for all of the row's prefixes.
  SlotMask indifferent(RowId row, OfferId before, OfferId after, SlotMask clients);
  // Between what they were due under those rules and what they are due now.
  Differences differences_from(SharedRules& before, RowId row, std::span<const PrefixGroup> all,
                               SlotMask clients, SlotMask with_other_changes);

 private:
  using Menu = ClientForms::Menu;
  // Clients that have refused the first `rank` routes.
  struct Waiting {
    PrefixGroup ids;
    SlotMask clients = 0;
    std::size_t rank = 0;
  };
  struct Lot {
    SlotMask clients = 0;
    std::uint64_t treatment = 0;
    ClientForms::Id form = ClientForms::Id::none;  // if they refuse the route
    const OwnTags* tags = nullptr;
  };

  void begin_row();
  OfferId offer_at(RowId row, std::size_t rank, PrefixId example);
  [[nodiscard]] OfferId offer_from(Slot source, RowId row) const {
    const OfferId installed = table_.rows[row].installed;
    return table_.offers.source_of(installed) == source ? installed : table_.offer_of(source, row);
  }
  void add_shares(SharedRules& rules, RowId row, Waiting next);
  // Divides some of the offer's audience by what they get, having narrowed `ids`, which lie in the
  // row, to prefixes for which that is the same. It is valid until the next call.
  std::span<const Lot> sort(SharedRules& rules, OfferId offer, RowId row, PrefixGroup& ids,
                            SlotMask clients);
  SharedRules::Sorting screen(SharedRules& rules, OfferId offer, PrefixGroup ids, SlotMask clients);
  void find_form(Lot& lot, OfferId offer, const ExportProfile& profile, Label label,
                 unsigned prepends, bool is_by_prefix, PrefixGroup& ids);
  const Menu* menus_of(RowId row, unsigned client);
  Menu& make_menu(RowId row, PrefixGroup ids, unsigned client);
  bool choose_from(const Menu& menu, RowId row, SlotMask clients);
  bool serves(const Menu& menu, const ClientForms::Choice& choice, RowId row, SlotMask clients);

  const Table& table_;
  const Recipients& bank_;
  ClientForms& forms_;
  std::vector<OfferId> ranking_;  // empty until a second choice is needed
  std::vector<Waiting> waiting_;
  std::vector<Share> shares_;
  std::deque<OwnTags> tags_;  // of those
  std::vector<Lot> lots_;
  Attributes attributes_;
  ExportedRoute exported_;
  std::unique_ptr<ExportComparison> comparison_;  // null until tags need it
};

}  // namespace kestrel
