#pragma once

#include "core/output/client_menus.hpp"
#include "core/output/differences.hpp"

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
    Bytes nlri;  // if it is at hand
  };

  ClientRoutes(const Table& table, const Recipients& bank, ClientForms& forms)
      : table_{table}, bank_{bank}, forms_{forms} {}

  // Call when the bank's recipients or their profiles have changed.
  void forget_recipients() { rules_.reset(); }

  // Those who may have the offer, before their rules.
  SlotMask audience(OfferId offer) const {
    return bank_.audience(table_, offer, family_of(offer)) & bank_.clients();
  }
  // The clients must take the row's family. It names each once for each of the row's prefixes, and
  // is valid until the next call.
  std::span<const Share> choose(RowId row, SlotMask clients, bool skips_installed);
  // Those to whom both offers would go as the same bytes, for all of the row's prefixes.
  SlotMask indifferent(RowId row, OfferId before, OfferId after, SlotMask clients);

  // Empty ones, for the profiles that clients have had.
  [[nodiscard]] std::unique_ptr<ClientRules> make_rules() const {
    return std::make_unique<ClientRules>(table_, bank_, forms_);
  }
  Differences differences_from(ClientRules& before, RowId row, std::span<const PrefixGroup> all,
                               SlotMask clients);

 private:
  // Clients that have refused the first `rank` routes.
  struct Waiting {
    PrefixGroup ids;
    SlotMask clients = 0;
    std::size_t rank = 0;
  };

  ClientRules& rules();
  void add_shares(ClientRules& rules, RowId row, Waiting next);
  OfferId offer_at(RowId row, std::size_t rank, PrefixId example);
  const ClientMenu* menus_of(RowId row, unsigned client);
  bool choose_from(const ClientMenu& menu, SlotMask clients);

  const Table& table_;
  const Recipients& bank_;
  ClientForms& forms_;
  std::unique_ptr<ClientRules> rules_;
  std::vector<OfferId> ranking_;  // empty until a second choice is needed
  std::vector<Waiting> waiting_;
  std::vector<Share> shares_;
};

}  // namespace kestrel
