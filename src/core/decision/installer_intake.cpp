// How offers enter the intake, and leave it for their rows.

#include "core/decision/installer.hpp"

namespace kestrel {
namespace {

// With fewer tables the intake's memory buys no time, and smaller ones lie in the cache.
constexpr std::size_t least_tables = 24;
constexpr std::size_t least_offers_of_a_prefix = 7;  // so far
constexpr std::size_t least_prefixes = 16 << 10;
// A sender is refused for what its offers take in the rows, which must not come as a surprise.
constexpr std::size_t least_spare_bytes = 64 << 20;

constexpr std::size_t edits_ahead = 12;

constexpr auto any_row = [](RowId /*row*/) { return true; };

// One that is still arriving counts early.
bool has_many_tables(const Table& table) {
  const std::size_t least = table.prefixes.size() / 32;
  std::size_t count = 0;
  return std::ranges::any_of(table.sources, [&](const Source& source) {
    return source.received >= least && ++count == least_tables;
  });
}

}  // namespace

bool Installer::has_room_for_an_intake() const {
  return table_.budget.spare() >= least_spare_bytes;
}

bool Installer::takes_bulk(Slot source) const {
  const std::size_t prefixes = table_.prefixes.size();
  return prefixes >= least_prefixes && offered_prefixes_ >= least_offers_of_a_prefix * prefixes &&
         has_room_for_an_intake() && !table_.sources[source].takes_catalogs &&
         table_.sources[source].relationship != Relationship::route_server_client &&
         !(sends_wave_ && sends_wave_(source)) && has_many_tables(table_);
}

// A prefix's first route does not wait, and neither does one that a catalog lists. A batch with a
// withdrawal goes as a whole, so that its order stays.
void Installer::store_bulk(Slot source, std::span<const Edit> edits) {
  if (std::ranges::count(edits, OfferId::none, &Edit::offer) != 0) {
    store_news(source, edits);
    return;
  }
  std::vector<Edit> at_once;
  std::vector<PageId> full_pages;
  const bool has_catalogs = table_.catalogs.size() != 0;
  for (std::size_t at = 0; at < edits.size() + 2 * edits_ahead; ++at) {
    if (at < edits.size()) {
      table_.rows.prefetch_page(edits[at].page);
      intake_.prefetch_page(edits[at].page);
    }
    if (at - edits_ahead < edits.size()) intake_.prefetch_end(edits[at - edits_ahead].page);
    if (at < 2 * edits_ahead) continue;
    const auto [places, page, offer] = edits[at - 2 * edits_ahead];
    const PrefixMask waiting =
        places & table_.rows.page(page).listed() & ~(has_catalogs ? table_.listed(page) : 0);
    if (waiting != places) at_once.push_back({places & ~waiting, page, offer});
    if (waiting != 0 && intake_.add(source, {page, waiting}, offer)) full_pages.push_back(page);
  }
  effort::spend(2 * edits.size());
  for (const PageId page : full_pages) store_intake_in(page);
  if (!at_once.empty()) store_news(source, at_once);
}

void Installer::store_whole_intake() {
  while (!intake_.empty()) store_intake_in(intake_.next_page());
}

void Installer::store_intake_in(PageId page) {
  std::vector<Intake::Entry> entries = intake_.take(page);
  if (entries.empty()) return;
  const Rows& rows = table_.rows;
  for (const RowId row : rows.page(page).runs()) rows.prefetch(row);
  for (const Intake::Entry& entry : entries) table_.offers.prefetch(entry.offer);
  for (const RowId row : rows.page(page).runs()) {
    rows[row].prefetch_offers();
    table_.offers.prefetch(rows[row].installed);
  }
  split_for(page, entries);

  // A row is known by its first prefix. Each gets a list of its entries, in their order.
  PrefixMask firsts = 0;
  rows.for_each_row({page, rows.page(page).listed()}, [&](PrefixGroup ids, RowId /*row*/) {
    firsts |= bit(lowest_bit(ids.prefixes));
  });
  lists_.resize(std::max(lists_.size(), page_size * entries.size()));
  std::array<std::size_t, page_size> counts{};
  for (std::uint16_t number = 0; const Intake::Entry& entry : entries) {
    for (const unsigned first : SetBits{entry.prefixes & firsts})
      lists_[first * entries.size() + counts[first]++] = number;
    ++number;
    // As if all were new. Whoever finds otherwise takes that back.
    count(table_.sources[entry.source], entry.offer, count_bits(entry.prefixes));
    table_.budget.take(entry.source, count_bits(entry.prefixes & firsts) * sizeof(OfferId));
  }
  // These changes are old, so they are not lone, and keep no other from being so.
  const std::size_t rows_in_event = in_event_.size();
  for (const unsigned first : SetBits{firsts}) {
    if (counts[first] == 0) continue;
    put_all(rows.row_of(prefix_id(page, first)), entries,
            std::span{lists_}.subspan(first * entries.size(), counts[first]));
  }
  in_event_.resize(rows_in_event);
}

// Afterwards each entry's prefixes are whole rows. One whose source is refused may have none left.
void Installer::split_for(PageId page, std::span<Intake::Entry> entries) {
  std::array<PrefixMask, page_size> members{};  // of each place's row
  const auto look_up = [&](PrefixMask places) {
    table_.rows.for_each_row({page, places}, [&](PrefixGroup ids, RowId /*row*/) {
      for (const unsigned place : SetBits{ids.prefixes}) members[place] = ids.prefixes;
    });
  };
  look_up(table_.rows.page(page).listed());
  for (Intake::Entry& entry : entries) {
    PrefixMask touched = 0;
    for (PrefixMask left = entry.prefixes; left != 0; left &= (left - 1) & ~touched)
      touched |= members[lowest_bit(left)];
    if (touched == entry.prefixes) [[likely]]
      continue;
    if (table_.budget.has_refused(entry.source)) {  // its session is about to end
      entry.prefixes = 0;
      continue;
    }
    growth_ = 0;
    table_.rows.change({page, entry.prefixes}, any_row, [](RowId /*row*/) {});
    table_.budget.take(entry.source, growth_);
    look_up(touched | entry.prefixes);
  }
  effort::spend(3 * entries.size());
}

// The numbered entries are in the order of their sources. Those that replace none enter in one
// merge.
void Installer::put_all(RowId row, std::span<const Intake::Entry> entries,
                        std::span<std::uint16_t> numbers) {
  Row& routes = table_.rows[row];
  const std::span<const OfferId> old = routes.offers();
  if (merged_.size() <= old.size() + numbers.size()) {
    merged_.resize(2 * (old.size() + numbers.size()));
    owners_.resize(merged_.size());
  }
  // In a pass of their own, so that the loads overlap.
  std::ranges::transform(old, owners_.begin(),
                         [this](OfferId id) { return table_.offers.source_of(id); });
  owners_[old.size()] = most_slots;
  replacing_.clear();
  std::size_t kept = 0;
  std::size_t added = 0;
  SlotMask sources = 0;
  for (Slot last = local_slot; const std::uint16_t number : numbers) {
    const Intake::Entry& entry = entries[number];
    for (; owners_[kept] < entry.source; ++kept) merged_[kept + added] = old[kept];
    if (std::exchange(last, entry.source) == entry.source || owners_[kept] == entry.source) {
      replacing_.push_back(entry);
      continue;
    }
    merged_[kept + added] = entry.offer;
    numbers[added++] = number;
    sources |= mask_of(entry.source);
  }
  std::ranges::copy(old.subspan(kept), &merged_[kept + added]);
  // The tables that are arriving will bring more, and each move is dear.
  const std::size_t size = old.size() + added;
  const std::size_t to_come = intake_.senders() - std::min(size, intake_.senders());
  routes.set_offers({merged_.data(), size}, std::min(to_come, size / 2));
  sources_near_[row / 64] |= sources;
  effort::spend(10 + size / 4 + 2 * added);

  // Unless somebody follows offers, the row need only be marked once.
  for (const std::uint16_t number : numbers.first(added)) {
    const OfferId offer = entries[number].offer;
    if (feed_.are_offers_followed() || number == numbers.front() ||
        (!undecided_.has(row) && may_alter_decision(routes, OfferId::none, offer)))
      note_change(row, OfferId::none, offer);
  }
  for (const Intake::Entry& entry : replacing_) {
    count(table_.sources[entry.source], entry.offer, -std::ptrdiff_t{table_.rows.size_of(row)});
    put(entry.source, row, entry.offer);
  }
}

}  // namespace kestrel
