#include "core/router/housekeeper.hpp"

#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

constexpr Duration merge_interval = Seconds{10};
constexpr Duration merge_interval_after_splits = Seconds{2};
constexpr Duration longest_wait_for_a_repair = Seconds{1};
constexpr std::size_t many_splits = 4096;
constexpr std::size_t many_vacant_rows = 32 << 10;
constexpr std::size_t many_vacant_pages = 2048;

// Until a repair is long over, so that a route that returns finds its offer and its ids.
constexpr Duration wait_to_free = Seconds{20};
constexpr Duration between_looks_at_offers = Milliseconds{250};
constexpr std::size_t little_waste = 1 << 20;
constexpr std::size_t rows_of_a_cheap_pass = 128 << 10;
constexpr std::size_t few_ids = 4096;
constexpr std::size_t many_ids = 128 << 10;

// A catalog outlasts its routes for two such intervals, so that it need not be fetched again after
// a cut.
constexpr Duration drop_interval = Seconds{60};
constexpr Duration between_looks_at_forgotten = Seconds{1};
constexpr std::size_t pages_dropped_in_a_slice = 512;

}  // namespace

Instant Housekeeper::run(Instant now, std::size_t rows_in_a_slice, bool may_drop_catalogs) {
  const Instant next =
      std::min({merge_rows(now, rows_in_a_slice), free_offers(now), free_ids(now, rows_in_a_slice),
                may_drop_catalogs ? drop_catalogs(now) : never});
  if (next > now) release_vacant_pages();
  return next;
}

// What is kept by page never shrinks, and would otherwise stay as large as the largest leak.
void Housekeeper::release_vacant_pages() {
  Table& table = parts_.table;
  const std::size_t in_use = table.prefixes.pages_in_use();
  most_pages_ = std::max(most_pages_, in_use);
  if (most_pages_ < in_use + std::max(many_vacant_pages, in_use / 4)) return;
  most_pages_ = in_use;
  table.prefixes.release_vacant_pages();
  table.rows.release_vacant_pages();
}

Instant Housekeeper::merge_rows(Instant now, std::size_t rows_in_a_slice) {
  Table& table = parts_.table;
  if ((parts_.exporter.waits().crowding().is_crowded(now - merge_interval) ||
       parts_.exporter.order().last_waited() > now - merge_interval_after_splits) &&
      !table.budget.is_short())
    return now + merge_interval_after_splits;
  if (pages_to_merge_.empty()) {
    if (parts_.installer.stirred().empty() && pages_to_revisit_.empty())
      return stirred_since_ = never;
    stirred_since_ = std::min(stirred_since_, now);
    const bool has_grown =
        table.budget.is_short() || table.rows.count() > rows_after_merging_ * 5 / 4 + many_splits;
    const bool is_flooded = table.prefixes.size() > ids_when_few_were_dead_ * 2 + many_ids &&
                            parts_.installer.emptied_prefixes() > many_ids / 2;
    const Instant due = stirred_since_ + (has_grown ? merge_interval_after_splits : merge_interval);
    if (now < due && !is_flooded) return due;
    list_stirred_pages();
    merging_since_ = now;
  }
  // A repair goes first, but churn never ends.
  if (const Instant latest = merging_since_ + longest_wait_for_a_repair;
      now < latest && parts_.exporter.has_urgent_news() && parts_.exporter.can_fill() &&
      !table.budget.is_short())
    return latest;
  for (const effort::Meter meter; !pages_to_merge_.empty();) {
    if (meter.rows() >= rows_in_a_slice) return now;
    merge_next_pages();
  }
  rows_after_merging_ = table.rows.count();
  if (table.rows.end() > 2 * table.rows.count() + many_vacant_rows) table.rows.release_vacant_ids();
  plan_freeing_ids(now);
  return now;
}

void Housekeeper::merge_next_pages() {
  Table& table = parts_.table;
  pages_to_merge_.take(1, pages_);
  for (const PageId page : pages_) {
    const CatalogId catalog = table.catalogs.role(page).catalog;
    const RowId refused = catalog == no_catalog ? table.rows.merge_in_page(page)
                                                : table.rows.merge_in(table.catalogs[catalog]);
    if (refused != no_row && !parts_.is_settled()) pages_to_revisit_.add(page);
  }
}

void Housekeeper::list_stirred_pages() {
  const Table& table = parts_.table;
  stirred_since_ = never;
  parts_.installer.emptied_prefixes() = 0;
  std::exchange(pages_to_revisit_, {}).for_each([this](PageId page) { list_to_merge(page); });
  std::exchange(parts_.installer.stirred(), {}).for_each([&](RowId row) {
    if (table.rows.kept_apart().has(row) || table.rows.is_vacant(row)) return;
    PrefixGroup room;
    const Row& routes = table.rows[row];
    list_to_merge(routes.is_class() ? table.rows.members(row, room).front().page
                                    : page_of(routes.first()));
  });
}

void Housekeeper::list_to_merge(PageId page) {
  const CatalogId catalog = parts_.table.catalogs.role(page).catalog;
  pages_to_merge_.add(catalog == no_catalog ? page : parts_.table.catalogs[catalog].pages.front());
}

void Housekeeper::plan_freeing_ids(Instant now) {
  const Table& table = parts_.table;
  std::size_t dead = 0;
  for (PageId page = 0; page < table.page_count(); ++page) dead += count_bits(dead_ids(page));
  if (5 * dead <= table.prefixes.size()) {
    ids_when_few_were_dead_ = table.prefixes.size();
    free_ids_at_ = never;
  } else {
    const bool others_came = table.prefixes.size() > ids_when_few_were_dead_ + few_ids;
    free_ids_at_ =
        std::min(free_ids_at_, others_came || table.budget.is_short() ? now : now + wait_to_free);
  }
}

PrefixMask Housekeeper::dead_ids(PageId page) const {
  const Table& table = parts_.table;
  if (table.catalogs.role(page).catalog != no_catalog || parts_.installer.intake().has_any_in(page))
    return 0;
  return table.prefixes.used(page) & ~table.rows.page(page).listed() & ~table.twins.in_page(page);
}

Instant Housekeeper::free_ids(Instant now, std::size_t rows_in_a_slice) {
  if (pages_to_free_ == 0) {
    if (now < free_ids_at_) return free_ids_at_;
    pages_to_free_ = parts_.table.page_count();
    free_ids_at_ = never;
  }
  for (std::size_t pages = rows_in_a_slice / 16; pages > 0 && pages_to_free_ > 0; --pages)
    free_ids_in(--pages_to_free_);
  ids_when_few_were_dead_ = parts_.table.prefixes.size();
  return now;
}

void Housekeeper::free_ids_in(PageId page) {
  PrefixGroup dead{page, dead_ids(page)};
  if (dead.prefixes == 0) return;
  const PrefixMask held = dead.prefixes & parts_.installer.feed().ids_in_use(page);
  if (held != 0) pages_to_revisit_.add(page);
  dead.prefixes &= ~held;
  if (dead.prefixes == 0) return;
  if (before_freeing_) before_freeing_(dead);
  parts_.table.prefixes.release(dead);
}

// A pass over a large table pays only once half of a source's offers may be unused. It waits unless
// new ones keep coming.
Instant Housekeeper::free_offers(Instant now) {
  const Table& table = parts_.table;
  const bool is_short = table.budget.is_short();
  if (table.offers.bytes() <
          bytes_at_last_look_ + (is_short ? little_waste / 4 : 4 * little_waste) &&
      now < last_look_ + between_looks_at_offers)
    return std::clamp(offers_due_, last_look_ + between_looks_at_offers,
                      last_look_ + merge_interval);
  last_look_ = now;
  offers_due_ = never;
  waste_.resize(table.sources.size());
  const std::size_t worth_a_pass =
      std::min(little_waste, little_waste / 8 + 16 * table.rows.count());
  std::vector<Slot> wasteful;
  bool is_due = false;
  for (Slot next = 0; Waste & waste : waste_) {
    const Slot slot = next++;
    const std::size_t bytes = table.offers.bytes_of(slot);
    const std::size_t dropped = parts_.installer.dropped_of(slot);
    const bool is_cheap =
        is_short || table.rows.count() < rows_of_a_cheap_pass || table.sources[slot].received == 0;
    const bool pays = is_cheap
                          ? dropped != 0 || table.sources[slot].state == SourceState::lost
                          : 2 * dropped > table.offers.count_of(slot) && bytes > little_waste / 4;
    if (!pays || bytes == 0) waste = {bytes};
    if (!pays || bytes == 0 || parts_.installer.is_sweeping(slot)) continue;
    wasteful.push_back(slot);
    waste.since = std::min(waste.since, now);
    offers_due_ = std::min(offers_due_, waste.since + wait_to_free);
    is_due |= is_short ? dropped * (bytes / table.offers.count_of(slot)) > little_waste / 16
                       : bytes > waste.bytes_in_use * (is_cheap ? 9 : 12) / 8 + worth_a_pass;
  }
  if (is_due || now >= offers_due_) {
    free_offers_of(wasteful);
    offers_due_ = never;
  }
  bytes_at_last_look_ = table.offers.bytes();
  return offers_due_;
}

void Housekeeper::free_lost_routes() {
  const Table& table = parts_.table;
  for (Slot slot = 0; const Source& source : table.sources) {
    if (source.state == SourceState::lost && table.offers.count_of(slot) != 0)
      free_offers_of({&slot, 1});
    ++slot;
  }
  if (parts_.installer.emptied_prefixes() < few_ids && free_ids_at_ == never) return;
  list_stirred_pages();
  while (!pages_to_merge_.empty()) merge_next_pages();
  for (PageId page = table.page_count(); page > 0;) free_ids_in(--page);
  ids_when_few_were_dead_ = table.prefixes.size();
  free_ids_at_ = never;
}

// The slots must be in order.
void Housekeeper::free_offers_of(std::span<const Slot> sources) {
  Table& table = parts_.table;
  OfferStore::Census census = table.offers.begin_census();
  const auto has_routes = [&](Slot source) { return table.sources[source].received != 0; };
  const RowId end = std::ranges::any_of(sources, has_routes) ? table.rows.end() : 0;
  for (RowId row = 0; row < end; ++row) {
    for (const OfferId offer : table.rows[row].offers()) census.keep(offer);
  }
  for (const Slot source : sources) parts_.installer.dropped_of(source) = 0;
  parts_.installer.intake().keep_offers(census);
  parts_.exporter.waits().keep_held_routes(census);
  parts_.exporter.forget_offers([&](OfferId id) {
    return !census.has(number_of(id)) &&
           std::ranges::binary_search(sources, table.offers.source_of(id));
  });
  waste_.resize(table.sources.size());
  for (const Slot source : sources) {
    parts_.importer.keep_paths(source, census);
    table.offers.keep_only(source, census);
    waste_[source] = {table.offers.bytes_of(source)};
  }
  if (table.offers.vacant_bytes() > std::max(little_waste, table.offers.bytes() / 4))
    table.offers.release_vacant_blocks();
}

Instant Housekeeper::drop_catalogs(Instant now) {
  Table& table = parts_.table;
  if (table.catalogs.size() == 0) return next_drop_ = never;
  if (next_drop_ == never) next_drop_ = now + drop_interval;
  if (now < next_drop_ && (forgotten_.empty() || now < next_look_at_forgotten_)) return next_drop_;
  if (now >= next_drop_) {
    next_drop_ = now + drop_interval;
    forget_idle_catalogs();
  }
  // The neighbors forget on clocks of their own. Their FORGET brings a turn, as a KEEPALIVE does.
  std::size_t pages = 0;
  std::erase_if(forgotten_, [&](CatalogId id) {
    Catalog& catalog = table.catalogs[id];
    if (pages >= pages_dropped_in_a_slice || !catalog.bindings.empty()) return false;
    if (is_unused(catalog)) pages += drop(catalog);
    return true;
  });
  if (pages >= pages_dropped_in_a_slice) return next_look_at_forgotten_ = now;
  if (pages != 0) plan_freeing_ids(now);  // the dead ones are now a larger share
  next_look_at_forgotten_ = now + between_looks_at_forgotten;
  return pages != 0 ? now : next_drop_;  // the other jobs may have become due sooner
}

// On a packed host, fetching them again would be most of a heal. So there they all stay while they
// take little more room than the table has needed before (journal/leaks-from-a-wave.md).
void Housekeeper::forget_idle_catalogs() {
  Table& table = parts_.table;
  forgotten_.clear();
  std::size_t entries = 0;
  std::size_t in_use = 0;
  for (const auto& catalog : table.catalogs.all()) {
    if (catalog == nullptr) continue;
    catalog->idle_rounds = is_unused(*catalog) ? std::min(catalog->idle_rounds + 1, 2) : 0;
    entries += catalog->size;
    if (catalog->idle_rounds == 0) in_use += catalog->size;
    if (catalog->idle_rounds == 2) forgotten_.push_back(catalog->id);
  }
  most_entries_ = std::max(most_entries_, in_use);
  if (parts_.exporter.order().sizes().is_packed && !table.budget.is_short() &&
      entries <= most_entries_ + most_entries_ / 4)
    forgotten_.clear();
  for (const CatalogId id : forgotten_) parts_.exporter.forget(table.catalogs[id]);
}

// No offer bears its name.
bool Housekeeper::is_unused(const Catalog& catalog) const {
  const Table& table = parts_.table;
  const auto has_offer_by = [&](RowId row, unsigned home) {
    return std::ranges::any_of(table.rows[row].offers(),
                               [=](OfferId id) { return is_named(id) && home_of(id) == home; });
  };
  if (has_offer_by(catalog.rest, 0)) return false;
  const auto is_offered = [&](LoneTwin twin) { return has_offer_by(twin.row, twin.home); };
  if (std::ranges::any_of(catalog.lone_twins.all(), is_offered)) return false;
  if (!catalog.has_runs_of_twins) {
    return std::ranges::none_of(catalog.pages, [&](PageId page) {
      return std::ranges::any_of(table.rows.page(page).runs(),
                                 [&](RowId row) { return has_offer_by(row, 0); });
    });
  }
  bool is_used = false;
  for_each_row_of(table, catalog, [&](unsigned block, PrefixMask places, RowId row) {
    const PrefixId place = first_of({catalog.pages[block], places});
    is_used |= has_offer_by(
        row, table.twins.id_at(place) == place ? 0 : table.twins.resolve(place).number);
  });
  return !is_used;
}

// Returns how many pages it had.
std::size_t Housekeeper::drop(Catalog& catalog) {
  parts_.exporter.forget(catalog);  // it may have been named again meanwhile
  parts_.fetcher.note_dropped(catalog);
  RowSet pages_of_twins;
  for (const PageId page : catalog.pages) {
    for (const unsigned place : SetBits{parts_.table.twins.aliases(page)})
      pages_of_twins.add(page_of(parts_.table.twins.id_at(prefix_id(page, place))));
  }
  const std::vector<PageId> pages = unshelve(parts_.table, catalog);
  // At once, or the catalog's return would find all its prefixes' ids taken.
  const auto clear_out = [this](PageId page) {
    free_ids_in(page);
    if (parts_.table.rows.page(page).listed() != 0) pages_to_revisit_.add(page);
  };
  std::ranges::for_each(pages, clear_out);
  pages_of_twins.for_each([&](PageId page) {
    if (parts_.table.catalogs.role(page).catalog != no_catalog) {
      list_to_merge(page);
      return;
    }
    parts_.table.rows.merge_in_page(page);
    clear_out(page);
  });
  return pages.size();
}

}  // namespace kestrel
