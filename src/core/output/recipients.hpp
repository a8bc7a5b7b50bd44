#pragma once

#include <array>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "core/output/export_policy.hpp"

namespace kestrel {

class SharedRules;

struct OutputCounters {
  std::uint64_t updates = 0;
  std::uint64_t prefixes = 0;  // announced or withdrawn
};

// An established neighbor, as output sees it.
struct Recipient {
  ExportProfile profile;
  Buffer* out = nullptr;
  OutputCounters* counters = nullptr;
  bool takes_catalogs = false;
  bool takes_markers = false;
};

// All that puts a recipient into a route's audience, or keeps it out. Audiences are made from
// nothing else, so one that a reload leaves equal may have the same routes as before.
struct Entitlement {
  explicit Entitlement(const ExportProfile& profile);
  bool operator==(const Entitlement&) const = default;

  Relationship relationship;
  Asn asn;
  RouterId id;
  bool is_client;  // of a route server
  bool is_reflector_client;
  bool takes_default_route;
  bool default_needs_provider;
  bool takes_blackholes;
  bool takes_own_as;
  PerFamily<bool> families;
  std::optional<Address> address;
  bool keeps_reflected_next_hops;  // whatever its rules do
  PerFamily<bool> may_have_next_hop{};
  PerFamily<bool> may_get_transit{};  // we forward, or a rule may send the packets elsewhere
};

// The recipients of one bank, and which of them a route may go to.
class Recipients {
 public:
  explicit Recipients(Bank bank) : bank_{bank} {}

  void set(unsigned position, Recipient recipient);
  void remove(unsigned position);
  const Recipient& operator[](unsigned position) const { return recipients_[position]; }

  // The business rules, the well-known communities and loop avoidance.
  [[nodiscard]] SlotMask audience(const Table& table, OfferId offer, Family family) const;
  // The first two of those tests alone.
  [[nodiscard]] SlotMask within_reach(Assessment assessment) const;
  // Why the recipient is not in that audience.
  [[nodiscard]] const char* why_excluded(const Table& table, OfferId offer, Family family,
                                         unsigned position) const;

  [[nodiscard]] Bank bank() const { return bank_; }
  [[nodiscard]] SlotMask all() const { return masks_.all; }
  [[nodiscard]] SlotMask internal() const { return masks_.internal; }
  [[nodiscard]] SlotMask customers() const { return masks_.customers; }  // and siblings
  [[nodiscard]] SlotMask reflector_clients() const { return masks_.reflector_clients; }
  [[nodiscard]] SlotMask draining() const { return masks_.draining; }
  // Those who get nearly every route.
  [[nodiscard]] SlotMask customers_and_clients(Family family) const {
    return (masks_.customers & masks_.families[family]) | masks_.clients_by_family[family];
  }
  // Of a route server.
  [[nodiscard]] SlotMask clients() const { return masks_.clients; }
  [[nodiscard]] SlotMask clients(Family family) const { return masks_.clients_by_family[family]; }
  [[nodiscard]] SlotMask clients_off_path(Offer offer, Family family) const {
    return clients(family) & ~on_path(offer);
  }
  [[nodiscard]] SlotMask filtered_clients() const { return masks_.filtered & masks_.clients; }
  [[nodiscard]] SlotMask filtered() const { return masks_.filtered; }
  [[nodiscard]] SlotMask in_as(Asn asn) const;
  [[nodiscard]] SlotMask in_any_as(std::span<const std::uint32_t> asns) const;
  // Those in the audience of a tailed offer who still must not get it for a prefix with this label.
  [[nodiscard]] SlotMask on_tail(Label label) const;
  // External, no client, and without an export filter.
  [[nodiscard]] SlotMask plain_external() const { return masks_.plain_external; }
  [[nodiscard]] SlotMask collectors() const { return masks_.collectors; }
  [[nodiscard]] SlotMask taking_catalogs() const { return masks_.taking_catalogs; }
  // Those whose export filters read prefixes or communities.
  [[nodiscard]] SlotMask discerning() const { return masks_.discerning; }
  // The recipients that can share an encoding.
  [[nodiscard]] const std::vector<SlotMask>& kinds() const { return kinds_; }
  [[nodiscard]] bool have_different_rules(SlotMask among) const {
    return (among & masks_.filtered) != 0 &&
           (among & ~*std::ranges::find_if(
                        kinds_, [=](SlotMask kind) { return (kind & among) != 0; })) != 0;
  }
  // They are valid until a recipient changes.
  [[nodiscard]] SharedRules& rules() const {
    if (!rules_) [[unlikely]]
      gather_rules();
    return *rules_;
  }
  // Those whose own address is the route's next hop.
  [[nodiscard]] SlotMask at_next_hop(const Table& table, OfferId offer) const {
    return at_next_hop(table, table.offers[offer]);
  }
  // Calls `visit(those, profile)` for each part of `among` that one run of the policy can judge.
  // `apart` are those at the route's next hop, who get it only if their rules change that.
  template <typename Visit>
  void for_each_kind(SlotMask among, SlotMask apart, const Visit& visit) const {
    for (const SlotMask kind : kinds_) {
      for (const SlotMask those : {kind & among & ~apart, kind & among & apart}) {
        if (those != 0) visit(those, recipients_[lowest_bit(those)].profile);
      }
    }
  }

 private:
  struct Masks {
    SlotMask all = 0;
    SlotMask internal = 0;
    SlotMask customers = 0;  // and siblings
    SlotMask collectors = 0;
    SlotMask reflector_clients = 0;
    SlotMask draining = 0;
    SlotMask keeping_reflected_next_hops = 0;
    SlotMask default_route_takers = 0;
    SlotMask needing_a_provider = 0;
    SlotMask blackhole_takers = 0;
    SlotMask plain_external = 0;
    SlotMask discerning = 0;
    SlotMask taking_catalogs = 0;
    PerFamily<SlotMask> families;
    PerFamily<SlotMask> without_transit;
    SlotMask clients = 0;
    SlotMask filtered = 0;
    PerFamily<SlotMask> clients_by_family;  // we need no next hop of our own for them
    // Few ASes on a path are neighbors, and this rules out most of the others at a glance.
    std::bitset<2048> asn_hashes;
  };

  void index();
  void gather_rules() const;
  void add_to_audiences(unsigned position, const Entitlement& its);
  [[nodiscard]] SlotMask kept_from_internal(const Table& table, Slot source) const;
  [[nodiscard]] SlotMask audience_among_clients(Offer offer, Family family) const;
  [[nodiscard]] const char* why_kept_from_client(const Table& table, OfferId offer, Family family,
                                                 unsigned position) const;
  [[nodiscard]] SlotMask on_path(Offer offer) const;
  [[nodiscard]] SlotMask denied_transit(const Table& table, Offer offer, Family family) const;
  [[nodiscard]] SlotMask at_next_hop(const Table& table, Offer offer) const;
  [[nodiscard]] SlotMask at_reflected_next_hop(const Table& table, Offer offer) const;
  [[nodiscard]] SlotMask other_sessions_of(const Source& source) const;
  [[nodiscard]] SlotMask audience_but_collectors(const Table& table, Offer route,
                                                 Family family) const;

  Bank bank_;
  std::vector<Recipient> recipients_;
  Masks masks_;
  std::vector<SlotMask> kinds_;
  mutable std::shared_ptr<SharedRules> rules_;  // null until it is needed
  boost::unordered_flat_map<std::uint32_t, SlotMask> external_by_asn_;
  // Those that take their own AS in a path are here instead.
  boost::unordered_flat_map<std::pair<Asn, RouterId>, SlotMask> sharers_of_an_as_;
  std::map<Address, SlotMask> by_address_;
};

}  // namespace kestrel
