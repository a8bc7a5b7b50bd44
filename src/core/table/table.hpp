#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/base/effort.hpp"
#include "core/base/time.hpp"
#include "core/table/catalogs.hpp"
#include "core/table/offer_store.hpp"
#include "core/table/prefix_index.hpp"
#include "core/table/route_page.hpp"
#include "core/table/source.hpp"
#include "core/table/twins.hpp"

namespace kestrel {

// The state that the three stages share. Import and the decision write offers and the installed
// route into it; output reads those, and keeps its delivery bits beside them.
class Table {
 public:
  explicit Table(std::uint64_t seed) : prefixes{seed}, offers{seed}, catalogs{seed}, sources(1) {}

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
  void prefetch_offers(std::span<const std::uint32_t> ids) const {
    for (const std::uint32_t offer : ids) offers.prefetch(OfferId{offer});
  }
  // Call after inserting prefixes.
  void add_pages(PageUse use = PageUse::loose);
  // The same after taking one of the index's spare pages. It moves no other.
  void add_spare_page() { extend(PageUse::loose); }

  // The page's prefixes that are in some catalog.
  [[nodiscard]] PrefixMask listed(PageId id) const {
    return prefixes.used(id) & (pages_[id].use() == PageUse::entries ? ~0ULL : twins.in_page(id));
  }
  [[nodiscard]] bool is_listed(PrefixId id) const {
    return (listed(page_of(id)) & bit(place_of(id))) != 0;
  }
  void count_listed(std::ptrdiff_t more) { listed_prefixes_ += more; }
  // For a page of its entries or of its bundles.
  [[nodiscard]] Catalog& catalog_of(PageId id) { return catalogs[catalogs.role(id).catalog]; }
  [[nodiscard]] const Catalog& catalog_of(PageId id) const {
    return catalogs[catalogs.role(id).catalog];
  }
  [[nodiscard]] Bundle& bundle(RowRef row) { return catalog_of(row.page).bundles[index_of(row)]; }
  [[nodiscard]] const Bundle& bundle(RowRef row) const {
    return catalog_of(row.page).bundles[index_of(row)];
  }
  // How many prefixes any row stands for.
  [[nodiscard]] unsigned size_of(RowRef row) const {
    const RoutePage& routes = pages_[row.page];
    return routes.holds_bundles() ? bundle(row).count : count_bits(routes.members(row.row));
  }
  // Gives a prefix that has no row a place in an annex.
  PrefixId annex(PrefixId id);
  // To a place that has no state.
  void move_row(PrefixId from, PrefixId to);
  // Now, and not when the page is next tidied.
  void merge_rows(PageId id);
  // Its rows must be blank.
  void vacate_page(PageId id);

  // The row that holds exactly `group`, which lies within one row or has no row.
  RowIndex isolate(PrefixGroup group);
  // How many bytes of rows and sets a slot's offers and export filters have ever added. A row has a
  // cell for every source, so one that divides the table can take far more than its offers do.
  [[nodiscard]] std::uint64_t growth_by(Slot slot) const {
    return slot < growth_.size() ? growth_[slot] : 0;
  }
  void note_growth(Slot slot, std::size_t bytes) {
    if (slot >= growth_.size()) growth_.resize(slot + 1);
    growth_[slot] += bytes;
  }
  // Calls `divide()`, which splits the page's rows or bundles for these recipients.
  template <typename Divide>
  auto divide_for(Bank bank, SlotMask recipients, PageId id, const Divide& divide) {
    const std::size_t before = bytes_of_rows(id);
    const auto result = divide();
    if (const std::size_t after = bytes_of_rows(id); after > before) {
      for (const unsigned position : SetBits{recipients})
        note_growth(slot_at(bank, position), (after - before) / count_bits(recipients));
    }
    return result;
  }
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
  // Does one slice of tidying if it is due, and says when to call again. `may_free(group)` hears
  // of prefixes that the table has no use for, and returns those whose ids may be reused.
  using MayFree = std::function<PrefixMask(PrefixGroup)>;
  Instant tidy(Instant now, std::size_t rows_in_a_slice, const MayFree& may_free);
  // Frees a page's ids at once.
  void collect(PageId id, const MayFree& may_free);

  PrefixIndex prefixes;
  OfferStore offers;
  Catalogs catalogs;
  Twins twins;
  std::vector<Source> sources;  // by slot
  // Whoever notes by page where there is work must hear of a row whose state came from another.
  std::function<void(RowRef)> on_row_moved = [](RowRef) {};

 private:
  [[nodiscard]] std::size_t index_of(RowRef bundle) const {
    return catalogs.role(bundle.page).block * page_size + bundle.row;
  }
  // With bundles, those of the whole catalog.
  [[nodiscard]] std::size_t bytes_of_rows(PageId id) const {
    if (!pages_[id].holds_bundles()) return pages_[id].bytes_in_cells();
    const Catalog& catalog = catalog_of(id);
    return catalog.bundles.size() *
           (sizeof(Bundle) + catalog.size / 8 + pages_[id].bytes_in_a_row());
  }
  [[nodiscard]] Instant next_tidy() const;
  void extend(PageUse use);
  void tidy_page(PageId id);
  void plan_collection(Instant now);
  [[nodiscard]] bool is_crowded_with_dead_ids() const;
  void collect_slice(Instant now, std::size_t pages, const MayFree& may_free);

  ZeroedArray<RoutePage> pages_;
  std::size_t prefixes_in_rows_ = 0;
  std::size_t listed_prefixes_ = 0;
  std::vector<PageId> untidy_;
  std::vector<PageId> tidying_;
  Instant untidy_since_ = never;
  std::size_t splits_ = 0;
  std::vector<std::uint64_t> growth_;  // by slot
  Instant trims_until_;
  bool trims_ = false;  // pages keep no room for further rows, as memory has lately been short
  std::size_t ids_when_few_were_dead_ = 0;
  std::size_t ids_after_last_slice_ = 0;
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

// Calls `visit(page)` for each, with its dirty rows on their way into the cache.
template <typename Visit>
void for_each_dirty_page(const Table& table, std::span<const PageId> pages, const Visit& visit) {
  constexpr std::size_t lead = 6;
  for (std::size_t step = 0; step < pages.size() + 2 * lead; ++step) {
    if (step < pages.size()) table.prefetch_page(prefix_id(pages[step], 0));
    if (step >= lead && step - lead < pages.size()) {
      const RoutePage& page = table.page(pages[step - lead]);
      page.prefetch_rows(page.dirty_rows());
    }
    if (step >= 2 * lead) visit(pages[step - 2 * lead]);
  }
}

// Calls `visit(row)` for each row that has some of the places, with the next ones on their way into
// the cache. `load(row)` comes a little before that.
template <typename Load, typename Visit>
void for_each_row_loaded(const Table& table, std::span<const PrefixGroup> groups, const Load& load,
                         const Visit& visit) {
  constexpr std::size_t together = 16;
  std::array<std::uint64_t, together> rows{};
  for (std::size_t first = 0; first < groups.size(); first += together) {
    const auto some = groups.subspan(first, std::min(together, groups.size() - first));
    for (const PrefixGroup group : some) table.prefetch_page(prefix_id(group.page, 0));
    for (std::size_t at = 0; at < some.size(); ++at) {
      const RoutePage& page = table.page(some[at].page);
      page.prefetch_rows(rows[at] = page.rows_at(some[at].prefixes));
    }
    const auto for_all = [&](const auto& call) {
      for (std::size_t at = 0; at < some.size(); ++at) {
        for (const RowIndex row : SetBits{rows[at]}) call(RowRef{some[at].page, row});
      }
    };
    for_all(load);
    for_all(visit);
  }
}

// A pass over the whole table, in slices short enough to keep timers on time.
class PageWalk {
 public:
  PageWalk() = default;
  explicit PageWalk(PageId first) : next_{first} {}

  enum class Rows : std::uint8_t { all, dirty };  // those that a visit reads

  // Returns true once every page has been visited, and then starts over.
  template <Rows read = Rows::all, typename Visit>
  bool advance(const Table& table, const Visit& visit, std::size_t rows_in_a_slice = 8192) {
    const effort::Meter meter;
    for (std::size_t rows = 0; next_ < table.page_count(); ++next_) {
      if (std::max(rows, meter.rows()) >= rows_in_a_slice) return false;
      if (next_ + lead < table.page_count()) {
        const RoutePage& ahead = table.page(next_ + lead);
        read == Rows::all ? ahead.prefetch_rows() : ahead.prefetch_rows(ahead.dirty_rows());
      }
      const RoutePage& page = table.page(next_);
      rows += 1 + (read == Rows::all ? page.row_count() : count_bits(page.dirty_rows()));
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
