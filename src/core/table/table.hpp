#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "core/base/effort.hpp"
#include "core/table/budget.hpp"
#include "core/table/offer_store.hpp"
#include "core/table/origin_tally.hpp"
#include "core/table/output_view.hpp"
#include "core/table/prefix_index.hpp"
#include "core/table/rows.hpp"
#include "core/table/source.hpp"

namespace kestrel {

// The state that the three stages share. Import writes offers into rows, the decision their
// installed routes, and output reads those.
class Table {
 public:
  explicit Table(std::uint64_t seed)
      : prefixes{seed}, offers{seed, budget}, catalogs{seed}, sources(1) {}

  [[nodiscard]] PageId page_count() const { return prefixes.page_count(); }
  // Call after inserting prefixes.
  void add_pages() {
    rows.fit(page_count());
    twins.fit(page_count());
  }
  void prefetch_page(PrefixId id) const { rows.prefetch_page(page_of(id)); }

  // The page's prefixes that are in some catalog.
  [[nodiscard]] PrefixMask listed(PageId id) const {
    const bool is_pinned = catalogs.role(id).catalog != no_catalog;
    return is_pinned ? prefixes.used(id) : twins.in_page(id);
  }

  [[nodiscard]] const Source& source_of(OfferId id) const { return sources[offers.source_of(id)]; }
  [[nodiscard]] Slot neighbor_of(Slot source) const {
    return sources[source].neighbor_slot(source);
  }
  // Import has accepted it, and its source is in use.
  [[nodiscard]] bool is_eligible(OfferId id) const {
    return offers.rank(id).is_eligible() && source_of(id).is_eligible();
  }
  // Where the source's offer is in the row, or would be.
  [[nodiscard, gnu::always_inline]] std::size_t position_of(Slot source, const Row& row) const {
    const auto owner = [this](OfferId id) { return offers.source_of(id); };
    if (row.heap_bytes() > 24 * sizeof(OfferId)) [[unlikely]] {
      const std::span<const OfferId> all = row.offers();
      return std::ranges::lower_bound(all, source, {}, owner) - all.begin();
    }
    return row.count_if([&](OfferId id) { return owner(id) < source; });
  }
  // The source's offer, given that position.
  [[nodiscard]] OfferId offer_at(Slot source, const Row& row, std::size_t position) const {
    const OfferId found = row.offer_at(position);
    return offers.source_of(found) == source ? found : OfferId::none;
  }
  [[nodiscard, gnu::always_inline]] OfferId offer_of(Slot source, RowId row) const {
    return offer_at(source, rows[row], position_of(source, rows[row]));
  }

  // Calls `visit(ids, places)` with the places that have the labels which the offer leaves to these
  // prefixes, until each has been in a call. The two have the same number of prefixes.
  template <typename Visit>
  void for_each_place(OfferId offer, PrefixGroup ids, const Visit& visit) const {
    if (home_of(offer) == 0) {
      visit(ids, ids);
      return;
    }
    for (const unsigned place : SetBits{ids.prefixes}) {
      const PrefixId id = prefix_id(ids.page, place);
      visit(group_of(id), group_of(twins.home(id, home_of(offer))));
    }
  }
  // The reverse, with `visit(ids)`.
  template <typename Visit>
  void for_each_id(PrefixGroup places, const Visit& visit) const {
    const PrefixMask aliases = places.prefixes & twins.aliases(places.page);
    if (aliases != places.prefixes) visit(PrefixGroup{places.page, places.prefixes & ~aliases});
    for (const unsigned place : SetBits{aliases})
      visit(group_of(twins.resolve(prefix_id(places.page, place)).place));
  }

  // `label` is that of the prefix in question. Without it, a labelled offer gives only what
  // all its prefixes share.
  void unpack(OfferId offer, Attributes& attributes, Label label = {}) const {
    offers[offer].attributes().unpack(source_of(offer).address, attributes);
    if (offers[offer].is_labelled()) add_label_to(attributes, label);
  }
  // The kind of neighbor that gave us the route. Nothing for our own.
  [[nodiscard]] std::optional<Relationship> giver_of(OfferId offer) const {
    const Slot source = offers[offer].source();
    return source == local_slot ? std::nullopt : std::optional{sources[source].relationship};
  }
  void unpack_received(OfferId offer, Attributes& attributes, Label label = {}) const {
    offers[offer].received().unpack(source_of(offer).address, attributes);
    if (offers[offer].is_labelled()) add_label_to(attributes, label);
  }

  // About what a row takes in all the arrays that follow the rows, without a wide row's offers.
  [[nodiscard]] std::size_t bytes_for_a_row() const {
    constexpr std::size_t for_waits = 24;
    return sizeof(Row) + for_waits + bank_count();  // folded, a bank needs about a byte
  }
  [[nodiscard]] std::size_t bank_count() const { return 1 + sources.size() / bank_size; }
  // In arrays, which never shrink.
  [[nodiscard]] std::size_t vacant_bytes() const {
    return (rows.end() - rows.count()) * bytes_for_a_row() + offers.vacant_bytes();
  }

  Budget budget;
  PrefixIndex prefixes;
  OfferStore offers;
  Catalogs catalogs;
  Twins twins;
  Rows rows{catalogs, twins};
  std::vector<Source> sources;  // by slot
  // The rows that are still under an earlier policy. Nothing is announced from them, and the next
  // decision of one brings it up to date.
  RowSet outdated;
  const OutputView* output = nullptr;
};

// A pass over all pages for one who reads the table, in slices short enough to keep timers on time.
class PageWalk {
 public:
  PageWalk() = default;
  explicit PageWalk(PageId first) : next_{first} {}

  // Returns true once every page has been visited, and then starts over.
  template <typename Visit>
  bool advance(const Table& table, const Visit& visit, std::size_t rows_in_a_slice = 8192) {
    const effort::Meter meter;
    for (std::size_t rows = 0; next_ < table.page_count(); ++next_) {
      if (std::max(rows, meter.rows()) >= rows_in_a_slice) return false;
      rows += 1 + table.rows.page(next_).runs().size();
      visit(next_);
    }
    next_ = 0;
    return true;
  }
  [[nodiscard]] bool has_started() const { return next_ != 0; }
  [[nodiscard]] PageId next() const { return next_; }

 private:
  PageId next_ = 0;
};

}  // namespace kestrel
