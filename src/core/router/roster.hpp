#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/router/neighbor.hpp"

namespace kestrel {

// A router's neighbors: those that the configuration names, and those that have called from one
// of its ranges. A neighbor that is named by its interface alone gets its address here.
class Roster : private NeighborObserver {
 public:
  using Neighbors = std::vector<std::unique_ptr<Neighbor>>;

  Roster(RouterParts& parts, std::uint64_t seed) : parts_{parts}, seed_{seed} {
    parts.observers.push_back(this);
    parts.lend_slot = std::bind_front(&Roster::lend_slot, this);
  }

  // Takes up the configuration in the router's settings.
  void reconfigure(Instant now);
  // The neighbors that there would be under `config`, each with its own address where it is known.
  [[nodiscard]] std::vector<NeighborConfig> wanted_under(const Config& config) const;
  // For each of `wanted`, the one of ours that would be kept for it, or null.
  [[nodiscard]] std::vector<Neighbor*> predecessors(
      const std::vector<NeighborConfig>& wanted) const;

  // Makes the caller a neighbor if the configuration lets it be one. An error says why not.
  std::expected<void, std::string> admit(const Link& caller, Instant now);
  // Makes an absent caller a neighbor again. Null unless a range for that AS has room for it.
  Neighbor* recall(const Address& address, Asn asn, Instant now);
  // After a start, these call the neighbors that may hold the last run's routes: all that the
  // configuration lists with `graceful_restart = true`, and those that called from a range.
  void call_back_listed(Instant now);
  void call_back(const std::vector<Address>& callers, Instant now);
  // Those for which the next run should do that.
  [[nodiscard]] std::vector<Address> callers_that_hold_our_routes(Instant now) const;
  // Lets a caller that has lost its place call again. False if it has no penalty.
  bool end_wait(const Address& address);
  // A router is at that link-local address. True if a neighbor has taken the address.
  bool sighted(const std::string& interface, const Address& address, Instant now);
  // Forgets callers that have stayed away, shares clients' addresses as next hops, and says when to
  // call again.
  Instant run_timers(Instant now);
  void shut_down(const Notification& reason, Instant now);

  [[nodiscard]] const Neighbors& all() const { return neighbors_; }
  [[nodiscard]] Neighbor* at(Slot slot) const {
    return slot < by_slot_.size() ? by_slot_[slot] : nullptr;
  }
  [[nodiscard]] std::vector<Neighbor*> at(const Address& address) const;
  // A range that a reload left in place of callers' sessions, until it has had one, or each of
  // those callers is back, disabled or listed by its address.
  [[nodiscard]] std::optional<Prefix> awaited_range() const;
  // Changes whenever a neighbor comes or goes, or its settings may have changed.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  void carry(auto& archive) {
    archive("back-off of a caller?", penalties_);
    std::vector awaited(awaited_ranges_.begin(), awaited_ranges_.end());
    archive("awaited range?", awaited);
    awaited_ranges_.insert(awaited.begin(), awaited.end());
    std::vector cut_off(cut_off_.begin(), cut_off_.end());
    archive("caller that was cut off?", cut_off);
    cut_off_.insert(cut_off.begin(), cut_off.end());
  }

 private:
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;
  void reflecting_changed(const Neighbor& neighbor) override;
  bool take_med_stance();
  void review_meds(const Neighbor* leaving);
  void pool_next_hops(Asn asn, Instant now);
  void await_ranges(const Neighbors& removed);
  void forget_absent(Instant now);
  void add_callers(const Config& config, std::vector<NeighborConfig>& wanted) const;
  [[nodiscard]] Instant last_seen(const Neighbor& caller) const;
  void keep_penalty(const Neighbor& caller);
  Neighbor& add_caller(const NeighborConfig& range, const Address& address, Instant now);
  bool make_room(const NeighborConfig& range, Instant now);
  std::unique_ptr<Neighbor> make(const NeighborConfig& config, Instant now);
  std::optional<Slot> lend_slot(Neighbor& neighbor);
  void dismiss(Neighbor& neighbor, Instant now);
  void remove(Neighbor& neighbor, Instant now);
  void index_addresses();
  void note_change();

  RouterParts& parts_;
  std::uint64_t seed_;
  Neighbors neighbors_;
  std::vector<Neighbor*> by_slot_{nullptr};
  std::multimap<Address, Neighbor*> by_address_;
  std::map<Slot, Instant> last_calls_;    // of those from a range
  std::map<Address, Penalty> penalties_;  // of callers that are no longer among the neighbors
  std::set<Prefix> ranges_;               // as of the last reload
  std::set<Prefix> awaited_ranges_;
  std::set<Address> cut_off_;  // the callers for whose sake they are awaited
  RateLimit sighting_lines_{10, Seconds{10}};
  Instant next_expiry_ = never;
  std::set<Asn> unpooled_;  // whose clients from a range have come or gone
  Instant next_pooling_;
  std::set<Slot> reflectors_;  // the established neighbors that say so
  std::uint64_t revision_ = 0;
  bool is_shut_ = false;
};

}  // namespace kestrel
