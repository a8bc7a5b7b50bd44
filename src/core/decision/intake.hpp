#pragma once

#include <vector>

#include "core/base/time.hpp"
#include "core/table/offer_store.hpp"

namespace kestrel {

// Announcements from many full tables, which wait by page so that they enter their rows together.
// A row with 100 offers spans eight cache lines, and would else be loaded, searched and shifted for
// each of them (journal/intake.md).
//
// They count as not yet read: no row, counter or observer knows of them. The pages are stored in
// laps, so a page gathers offers for a whole lap, and for no time at all if the router is idle.
class Intake {
 public:
  static constexpr Duration longest_lap = Seconds{2};
  // A page that has so many must be stored at once.
  static constexpr std::size_t most_in_a_page = 1024;

  struct Entry {
    PrefixMask prefixes = 0;
    OfferId offer = OfferId::none;
    Slot source = local_slot;
  };

  [[nodiscard]] bool empty() const { return senders_ == 0; }
  [[nodiscard]] bool has_any_of(Slot source) const { return prefixes_of(source) != 0; }
  // One that is announced twice counts twice.
  [[nodiscard]] std::size_t prefixes_of(Slot source) const {
    return source < prefixes_.size() ? prefixes_[source] : 0;
  }
  // How many sources have any.
  [[nodiscard]] std::size_t senders() const { return senders_; }
  [[nodiscard]] bool has_any_in(PageId page) const {
    return page < pages_.size() && !pages_[page].empty();
  }
  // One some time after the other, and both before add().
  void prefetch_page(PageId page) const;
  void prefetch_end(PageId page) const;
  // Returns whether the page is now full.
  bool add(Slot source, PrefixGroup ids, OfferId offer);
  // By source, and then in the order in which they came.
  std::vector<Entry> take(PageId page);
  void drop(Slot source);
  void keep_offers(OfferStore::Census& census) const;

  // The lap's next page that has any. There must be one.
  PageId next_page();
  // How many pages this turn should store. Nothing if none were added since the last call, and the
  // router has time for all.
  std::optional<std::size_t> pages_due(Instant now);

 private:
  std::vector<std::vector<Entry>> pages_;
  std::vector<std::size_t> prefixes_;  // by slot
  std::size_t senders_ = 0;
  std::size_t added_ = 0;
  PageId next_ = 0;
  Instant last_turn_ = never;
};

}  // namespace kestrel
