#pragma once

#include "core/output/client_forms.hpp"
#include "core/output/recipients.hpp"
#include "core/output/steering.hpp"
#include "core/policy/prefix_list.hpp"

namespace kestrel {

// The export policies of one bank's clients, run for all of them at once. Each distinct rule's
// screen is tested once (policy/screen.hpp). Clients for whom a route passes the same screens share
// a form, and one client's policy is run to make that, if no bank has done so yet.
class ClientRules {
 public:
  struct Lot {
    SlotMask clients = 0;
    std::uint64_t key = 0;
    ClientForms::Id form = ClientForms::Id::none;  // if they refuse the route
  };

  // How a lot came by its key, in terms that hold for every bank.
  struct Treatment {
    std::uint64_t key = 0;
    ClientForms::ScreenMask failed = 0;
    ClientForms::ScreenMask passed = 0;
    bool operator==(const Treatment&) const = default;
  };

  ClientRules(const Table& table, const Recipients& bank, ClientForms& forms);
  ClientRules(const ClientRules&) = delete;
  ClientRules& operator=(const ClientRules&) = delete;
  ClientRules(ClientRules&&) = delete;
  ClientRules& operator=(ClientRules&&) = delete;
  ~ClientRules();

  // Once for each position.
  void add(unsigned position, const ExportProfile& profile);
  [[nodiscard]] SlotMask clients() const { return clients_; }

  // Divides some of the offer's audience by what they get, having narrowed `ids`, which lie in the
  // row, to prefixes for which that is the same. It is valid until the next call.
  std::span<const Lot> sort(OfferId offer, const Steering& steering, RowId row, PrefixGroup& ids,
                            SlotMask clients);

  // Of the first of those.
  [[nodiscard]] Treatment last_treatment() const { return last_treatment_; }
  // Those of the clients who would surely give a client's route with this path the same key.
  SlotMask treating_alike(const Treatment& treatment, std::span<const std::uint32_t> path,
                          SlotMask clients);

 private:
  struct SharedScreen;
  // What sort() is at.
  struct Route {
    OfferId offer = OfferId::none;
    RowId row = no_row;
    PrefixGroup ids;
    Label label;
    bool is_unpacked = false;
    std::optional<bool> has_named_prefix{};  // before any later narrowing
  };

  // The answer for the last treatment, which is that of most routes.
  struct Likeness {
    Treatment treatment;
    SlotMask clients = 0;  // unless the route passes one of these
    std::vector<const SharedScreen*> undecided;
    bool need_named_asns = false;  // all of them
  };

  void index();
  void find_likeness(const Treatment& treatment);
  void divide(SlotMask clients, std::uint64_t difference);
  void divide_by_next_hop(Family family, SlotMask clients);
  bool may_have_named_prefix(Route& route) const;
  bool passes(const SharedScreen& screen, Route& route);
  ClientForms::Id form_for(Lot lot, bool needs_class, const Steering& steering, Route& route);
  const Attributes& attributes_of(Route& route);

  const Table& table_;
  const Recipients& bank_;
  ClientForms& forms_;
  SlotMask clients_ = 0;
  std::vector<ExportProfile> profiles_;  // by position
  unsigned indexed_in_ = 0;              // an era
  std::vector<Lot> dialects_;
  std::vector<SharedScreen> screens_;
  std::bitset<4093> named_asns_;  // the remainders of those that any screen needs
  PrefixList named_prefixes_{PrefixList::Builder{}};  // one look-up for many short lists
  std::vector<Lot> lots_;
  Treatment last_treatment_;
  Likeness likeness_;
  Attributes attributes_;
  ExportedRoute exported_;
};

}  // namespace kestrel
