#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/offer_store.hpp"
#include "core/table/prefix_index.hpp"
#include "core/table/route_page.hpp"

namespace kestrel {

enum class SourceState : std::uint8_t {
  usable,
  doubted,  // its link may be cut. Its offers lose to all others, but are better than none
  suspect,  // its link seems to be cut. Its offers stay, but are ineligible
  lost,     // its session has ended. Its offers are ineligible until they are gone
};

// The metric of the host's route to each next hop that a source has named.
using NextHopCosts = std::map<GivenHop, std::uint32_t>;

// Who makes the offers of one slot.
struct Source {
  Address address;
  std::uint16_t port = 0;
  Asn asn{};
  RouterId id{};
  Relationship relationship = Relationship::internal;
  bool reflector_client = false;
  SourceState state = SourceState::usable;
  Duration grace = Seconds{14};  // promise 2: how long a route of its may outlive a cut
  Instant last_heard;
  std::size_t received = 0;  // prefixes, before policy
  std::size_t accepted = 0;
  PerFamily<std::uint32_t> received_of;  // not kept up once it is lost
  // Null without [fib]. It is kept apart from the offers, so that a new cost changes no route that
  // stays the best, and neighbors hear nothing of it.
  std::shared_ptr<const NextHopCosts> costs;

  [[nodiscard]] bool is_usable() const { return state == SourceState::usable; }
  [[nodiscard]] bool is_eligible() const { return state <= SourceState::doubted; }
  // These take one of its own offers.
  [[nodiscard]] GivenHop next_hop_of(Offer offer) const {
    return offer.attributes().next_hop(address);
  }
  [[nodiscard]] std::uint32_t cost_of(Offer offer) const {
    if (!costs || offer.assessment().discards) return 0;  // it goes to no next hop
    const auto found = costs->find(next_hop_of(offer));
    return found == costs->end() ? 0 : found->second;
  }
};

// The state that the three stages share. Import and the decision write offers and the installed
// route into it; output reads those, and keeps its delivery bits beside them.
class Table {
 public:
  explicit Table(std::uint64_t seed) : prefixes{seed}, offers{seed}, sources(1) {}

  [[nodiscard]] PageId page_count() const { return static_cast<PageId>(pages_.size()); }
  [[nodiscard]] const RoutePage& page(PageId id) const { return pages_[id]; }
  [[nodiscard]] RoutePage& page(PageId id) { return pages_[id]; }
  [[nodiscard]] OfferId installed(PrefixId id) const {
    const RoutePage& routes = pages_[page_of(id)];
    const RowIndex row = routes.row_at(place_of(id));
    return row == no_row ? OfferId::none : routes.installed(row);
  }
  void prefetch_page(PrefixId id) const {
    if (page_of(id) >= page_count()) return;
    const auto* start = reinterpret_cast<const char*>(&pages_[page_of(id)]);
    prefetch_line(start);
    prefetch_line(start + sizeof(RoutePage) - 1);
  }
  void prefetch_offers(const RoutePage& routes, RowIndex row) const {
    for (const std::uint32_t offer : routes.offers(row)) offers.prefetch(OfferId{offer});
  }
  // Call after inserting prefixes.
  void add_pages();

  // The row that holds exactly `group`, which lies within one row or has no row.
  RowIndex isolate(PrefixGroup group);
  // `label` is that of the prefix in question. Without it, a labelled offer gives only what
  // all its prefixes share.
  void unpack(OfferId offer, Attributes& attributes, Label label = {}) const;
  void unpack_received(OfferId offer, Attributes& attributes, Label label = {}) const;

  // The page may have rows to merge or drop.
  void mark_untidy(PageId id) {
    if (pages_[id].is_untidy()) return;
    pages_[id].set_untidy(true);
    untidy_.push_back(id);
  }
  // A neighbor has given up the page's prefixes, after waiting for their return as we would.
  void note_forgotten(PageId id) {
    mark_untidy(id);
    has_waited_to_collect_ = true;
  }
  // The next tidy() begins to collect ids.
  [[nodiscard]] bool is_about_to_collect(Instant now) const { return now >= collect_at_; }
  // Does one slice of tidying if it is due, and says when to call again. `in_use(page)` gives the
  // prefixes without a row whose ids must not be reused yet.
  Instant tidy(Instant now, std::size_t rows_in_a_slice,
               const std::function<PrefixMask(PageId)>& in_use);

  PrefixIndex prefixes;
  OfferStore offers;
  std::vector<Source> sources;  // by slot

 private:
  [[nodiscard]] Instant next_tidy() const;
  void tidy_page(PageId id);
  void plan_collection(Instant now);
  void collect_slice(Instant now, const std::function<PrefixMask(PageId)>& in_use);

  std::vector<RoutePage> pages_;
  std::size_t prefixes_in_rows_ = 0;
  std::vector<PageId> untidy_;
  std::vector<PageId> tidying_;
  Instant untidy_since_ = never;
  std::size_t splits_ = 0;
  std::size_t ids_when_few_were_dead_ = 0;
  bool has_waited_to_collect_ = false;
  Instant collect_at_ = never;
  PageId pages_to_collect_ = 0;
};

// Calls `visit(part, row)` for each row that has some of the group, and for those without a row.
template <typename Visit>
void for_each_row(const Table& table, PrefixGroup group, const Visit& visit) {
  while (group.prefixes != 0) {
    const RoutePage& page = table.page(group.page);
    const RowIndex row = page.row_at(lowest_bit(group.prefixes));
    const PrefixMask part = page.members(row) & group.prefixes;
    group.prefixes &= ~part;
    visit(PrefixGroup{group.page, part}, row);
  }
}

// Calls `visit(page)` for each, with its rows on their way into the cache.
template <typename Visit>
void for_each_page(const Table& table, std::span<const PageId> pages, const Visit& visit) {
  constexpr std::size_t lead = 6;
  for (std::size_t step = 0; step < pages.size() + 2 * lead; ++step) {
    if (step < pages.size()) table.prefetch_page(prefix_id(pages[step], 0));
    if (step >= lead && step - lead < pages.size()) table.page(pages[step - lead]).prefetch_rows();
    if (step >= 2 * lead) visit(pages[step - 2 * lead]);
  }
}

// A pass over the whole table, in slices short enough to keep timers on time.
class PageWalk {
 public:
  PageWalk() = default;
  explicit PageWalk(PageId first) : next_{first} {}

  // Returns true once every page has been visited, and then starts over.
  template <typename Visit>
  bool advance(const Table& table, const Visit& visit, std::size_t rows_in_a_slice = 8192) {
    for (std::size_t rows = 0; next_ < table.page_count(); ++next_) {
      if (rows >= rows_in_a_slice) return false;
      if (next_ + lead < table.page_count()) table.page(next_ + lead).prefetch_rows();
      rows += 1 + table.page(next_).row_count();
      visit(next_);
    }
    next_ = 0;
    return true;
  }
  [[nodiscard]] bool has_started() const { return next_ != 0; }
  [[nodiscard]] PageId next() const { return next_; }

 private:
  static constexpr PageId lead = 6;

  PageId next_ = 0;
};

}  // namespace kestrel
