#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "core/policy/filter.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// A BGP next hop as one neighbor gave it. It is lost with that neighbor, whoever else names it.
struct OfferedHop {
  Slot source = local_slot;
  Address address;
  std::optional<Address> link_local;

  static OfferedHop of(Slot source, const Attributes& route) {
    return {source, route.next_hop, route.link_local_next_hop};
  }
  auto operator<=>(const OfferedHop&) const = default;
};

// Remembers what each next hop resolved to, so that it can tell whose routes a change affects.
//
// A next hop that has lost a more specific route is dead, whatever a default route says. That is
// remembered beyond the sessions that named it, since a reflector's return says nothing of the
// router behind it. Only a session with that very address shows that the default reaches it.
//
// An IPv4 next hop from a session over IPv6 is a *stray* if the host has no route for it. It may be
// on the session's link, in a subnet that only the other end has.
class Resolver {
 public:
  explicit Resolver(const NetworkView& view) : view_{view} {}

  // Returns the costs of the source's next hops, which it keeps up to date.
  std::shared_ptr<const NextHopCosts> add_source(Slot source, const Sender& sender);
  // A session with it has just come up. The move_source() that follows puts that into effect.
  void revive(const Address& address);
  bool move_source(Slot source, unsigned link);  // true if refresh() must follow
  void remove_source(Slot source);
  [[nodiscard]] bool has_source(Slot source) const { return sources_.contains(source); }

  // Notes the import rules that use `set_next_hop`. True if refresh() must follow.
  bool set_rules(const std::vector<NeighborConfig>& neighbors);

  // One that knows the same and shares nothing, so that questions to it leave no trace here.
  [[nodiscard]] Resolver copy_for_trial() const;
  [[nodiscard]] std::shared_ptr<const NextHopCosts> costs_of(Slot source) const {
    return sources_.at(source).costs;
  }

  // Nothing if it does not resolve, or if its source is gone.
  std::optional<Gateway> gateway(const OfferedHop& hop);
  // Those that no other source's next hop resolves to.
  [[nodiscard]] std::set<Gateway> gateways_of_only(Slot source) const;
  // As of the last call of gateway() or refresh().
  [[nodiscard]] bool discards(const OfferedHop& hop) const {
    const auto found = known_.find(hop);
    return found != known_.end() && found->second.discards;
  }
  [[nodiscard]] bool has_no_way_to(const OfferedHop& hop) const {
    const auto found = known_.find(hop);
    return found != known_.end() && !found->second.gateway;
  }
  // Call when the view has changed. Returns the sources with a next hop that has begun or ceased
  // to resolve.
  std::vector<Slot> refresh();
  // The sources for which a cost has changed since the last call.
  std::set<Slot> take_changed_costs() { return std::exchange(changed_costs_, {}); }
  // What resolves to a gateway that the kernel has refused does not resolve. Then call refresh().
  bool refuse(const Gateway& gateway) { return refused_.insert(gateway).second; }
  bool accept(const Gateway& gateway) { return refused_.erase(gateway) > 0; }
  [[nodiscard]] const std::set<Gateway>& refused() const { return refused_; }
  // Forgets the next hops of a source that has named far more than it has routes. True if it did:
  // the source's offers must then be resolved again, which brings back those still in use.
  bool forget_surplus(Slot source, std::size_t routes);

  // It grows whenever sought_gateways() may change.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  // Where internal neighbors' strays may be. One that answers ARP there resolves to that.
  [[nodiscard]] std::set<Gateway> sought_gateways() const;
  bool note_arp_answer(const Gateway& gateway, bool answers);  // true if refresh() must follow

  // For a handover. One with a specific route counts as fallen, in case it loses that in the pause.
  template <typename Archive>
  void carry(Archive& archive) {
    std::vector addresses(fallen_.begin(), fallen_.end());
    for (const auto& [hop, resolution] : known_) {
      if (resolution.is_specific) addresses.push_back(hop.address);
    }
    archive("next hop that takes no default?", addresses);
    if (Archive::is_loading) fallen_.insert(addresses.begin(), addresses.end());
    addresses.assign(once_routed_.begin(), once_routed_.end());
    archive("next hop of an ended session?", addresses);
    if (Archive::is_loading) once_routed_.insert(addresses.begin(), addresses.end());
    archive("next hop that answers ARP?", answering_);
  }

 private:
  struct Neighbor {
    Sender sender;
    std::shared_ptr<NextHopCosts> costs = std::make_shared<NextHopCosts>();
    std::size_t known_hops = 0;
  };
  struct Resolution {
    std::optional<Gateway> gateway;
    bool is_specific = false;  // it needs no default route
    bool is_usable = false;
    bool discards = false;
    bool was_on_senders_link = false;  // when it was last specific
    bool is_sought = false;
  };

  [[nodiscard]] bool has_fallen(const Address& hop) const {
    return fallen_.contains(hop) || once_routed_.contains(hop);
  }
  void remember_routed_hops(Slot source);
  void forget_hops(Slot source);
  void resolve(const OfferedHop& hop, Resolution& resolution);
  [[nodiscard]] bool answers_arp(const Address& hop, unsigned link) const;
  [[nodiscard]] bool must_ask_for(const OfferedHop& hop) const;
  [[nodiscard]] bool is_found_by_arp(const OfferedHop& hop) const;
  [[nodiscard]] bool is_stray(const OfferedHop& hop) const;
  [[nodiscard]] bool stands_for_the_sender(const OfferedHop& hop) const;
  void note_cost(const OfferedHop& hop, const Gateway& gateway);

  const NetworkView& view_;
  std::map<Slot, Neighbor> sources_;
  std::map<OfferedHop, Resolution> known_;
  std::set<Address> fallen_;       // they have lost a specific route
  std::set<Address> once_routed_;  // they had one during a session that has ended
  std::set<std::shared_ptr<const Filter>> rules_;
  std::map<Address, unsigned> answering_;  // strays, with their links
  bool has_sought_any_ = false;
  std::uint64_t revision_ = 0;
  std::set<Gateway> refused_;
  std::set<Slot> changed_costs_;
};

}  // namespace kestrel
