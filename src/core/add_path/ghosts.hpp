#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/add_path/prefix_queue.hpp"
#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Recognizes reflected paths that their own history contradicts. Such a *ghost* has passed through
// a router which has just withdrawn or replaced that prefix on its session with us, so it is most
// likely a copy that the news has yet to reach. Reflectors that are each other's clients would try
// it round every circle.
//
// That router may have told only us, so a ghost that outlasts the news becomes a path like any.
class Ghosts {
 public:
  explicit Ghosts(const Table& table) : table_{table} {}

  // Only a client that reflects routes to us can close a circle. These learn and tell who does.
  void note_offer(OfferId offer);
  [[nodiscard]] SlotMask reflectors(Bank bank) const {
    return bank < reflectors_.size() ? reflectors_[bank] : 0;
  }
  // For an offer that has been withdrawn or replaced.
  void note_bad_news(const OfferChange& change, Instant now);
  // We lack the processor time to pass on our news, which must not be forgotten before that.
  void note_backlog(Instant now);
  // Those of the prefixes for which the offer is a ghost.
  PrefixMask among(PrefixGroup ids, OfferId offer);
  // These are to be looked at again when some news is forgotten.
  void note_withheld(PrefixGroup ids) { withheld_.add(ids); }
  // Call for those that every sender will look at anyway.
  void cancel_withheld(PrefixGroup ids) { withheld_.remove(ids); }
  [[nodiscard]] bool is_any_withheld() const { return !withheld_.empty(); }

  [[nodiscard]] Instant next_forgetting() const { return next_forgetting_; }
  // Call at that time. Returns the prefixes that were withheld.
  PrefixQueue forget_old_news(Instant now);
  void clear();

 private:
  // By BGP identifier or cluster.
  using News = boost::unordered_flat_map<std::pair<RouterId, PageId>, PrefixMask>;

  void begin_generation(Instant now);
  [[nodiscard]] PrefixMask taken_back_by(RouterId router, PageId page) const;

  const Table& table_;
  std::vector<SlotMask> reflectors_;  // by bank; it may name some whose sessions have ended
  News recent_;
  News older_;
  PrefixQueue withheld_;
  Instant next_forgetting_ = never;
  Instant latest_forgetting_;
  Attributes scratch_;
};

}  // namespace kestrel
