#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <vector>
#include "core/base/time.hpp"
#include "core/table/offer.hpp"

namespace kestrel {

enum class SourceState : std::uint8_t {
  usable,
  stale,    // it is restarting, or has yet to send its whole table again. It ranks as in doubt
  doubted,  // its link may be cut. Its offers lose to all others, but are better than none
  suspect,  // its link seems to be cut. Its offers stay, but are ineligible
  lost,     // its session has ended. Its offers are ineligible until they are gone
};

// How the host reaches a next hop.
struct NextHopCost {
  std::uint32_t metric = 0;
  // If it is on a link of ours, by either of its addresses.
  Address gateway{};
  unsigned link = 0;

  bool operator==(const NextHopCost&) const = default;
};
using NextHopCosts = std::map<GivenHop, NextHopCost>;  // for each that a source has named
using Origins = boost::unordered_flat_set<Asn>;

// Who makes the offers of one slot.
struct Source {
  Address address;
  std::uint16_t port = 0;
  Asn asn{};
  RouterId id{};
  Relationship relationship = Relationship::internal;
  bool reflector_client = false;
  SourceState state = SourceState::usable;
  // A bit for each state that it has had since a sweep last caught up. A row may reflect any.
  std::uint8_t recent_states = 1U << std::to_underlying(SourceState::usable);
  Duration grace = Seconds{14};  // promise 2: how long a route of its may outlive a cut
  Instant last_heard;
  Instant heard_before_doubt = never;  // it counts only while the source is not usable
  std::size_t received = 0;            // prefixes, before policy
  std::size_t accepted = 0;
  PerFamily<std::uint32_t> received_of;  // not kept up once it is lost
  PerFamily<std::uint32_t> accepted_of;
  bool takes_catalogs = false;
  bool is_kestrel = false;        // its OPEN has one of our own capabilities
  bool may_offer_spares = false;  // iBGP routes that it does not use itself
  // Set if this slot has further paths of the neighbor in that one (router/received_paths.hpp).
  Slot first_slot = local_slot;
  // Those of its tailed offers, and some that have gone. Null until a limit asks for them.
  mutable std::shared_ptr<Origins> noted_origins;
  // Null without [fib]. It is kept apart from the offers, so that a new cost changes no route that
  // stays the best, and neighbors hear nothing of it.
  std::shared_ptr<const NextHopCosts> costs;
  // These two are of the local source only; see router/med_rule.hpp.
  bool compares_all_meds = false;
  bool removes_meds = false;

  // For a new session that inherits this one's offers.
  void go_on_as(const Source& next) {
    asn = next.asn;
    id = next.id;
    grace = next.grace;
    last_heard = next.last_heard;
    takes_catalogs = next.takes_catalogs;
    is_kestrel = next.is_kestrel;
  }

  // That of its neighbor, given its own.
  [[nodiscard]] Slot neighbor_slot(Slot own) const {
    return first_slot == local_slot ? own : first_slot;
  }
  [[nodiscard]] bool is_usable() const { return state == SourceState::usable; }
  [[nodiscard]] bool is_eligible() const { return state <= SourceState::doubted; }
  [[nodiscard]] bool was_lately(SourceState one) const {
    return (recent_states & (1U << std::to_underlying(one))) != 0;
  }
  // Every row reflects its state.
  [[nodiscard]] bool is_steady() const { return is_one_bit(recent_states); }
  // These take one of its own offers.
  [[nodiscard]] GivenHop next_hop_of(Offer offer) const {
    return offer.attributes().next_hop(address);
  }
  [[nodiscard]] std::uint32_t cost_of(Offer offer) const {
    if (!costs || offer.assessment().discards) return 0;  // it goes to no next hop
    const auto found = costs->find(next_hop_of(offer));
    return found == costs->end() ? 0 : found->second.metric;
  }
};

}  // namespace kestrel
