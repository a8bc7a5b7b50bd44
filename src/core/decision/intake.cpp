#include "core/decision/intake.hpp"

#include <numeric>

namespace kestrel {
namespace {

// On average, when its turn comes. More would be a little faster, and take 8 bytes each.
constexpr std::size_t entries_in_a_page = 256;
// A router that was paused must not store a whole lap in one turn.
constexpr Duration longest_turn = Milliseconds{100};
constexpr unsigned bits_in_a_digit = 8;

// One pass of a radix sort by source, which is several times as fast as comparing.
std::vector<Intake::Entry> sorted_by_digit(std::span<const Intake::Entry> entries, unsigned shift) {
  std::array<unsigned, 1 << bits_in_a_digit> places{};
  const auto digit = [&](const Intake::Entry& entry) {
    return (entry.source >> shift) % places.size();
  };
  for (const Intake::Entry& entry : entries) ++places[digit(entry)];
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
  std::vector<Intake::Entry> sorted(entries.size());
  for (const Intake::Entry& entry : entries) sorted[places[digit(entry)]++] = entry;
  return sorted;
}

}  // namespace

void Intake::prefetch_page(PageId page) const {
  if (page < pages_.size()) prefetch_line(&pages_[page]);
}

void Intake::prefetch_end(PageId page) const {
  if (page < pages_.size()) prefetch_line(pages_[page].data() + pages_[page].size());
}

bool Intake::add(Slot source, PrefixGroup ids, OfferId offer) {
  if (ids.page >= pages_.size()) pages_.resize(ids.page + 1);
  if (source >= prefixes_.size()) prefixes_.resize(source + 1);
  std::vector<Entry>& entries = pages_[ids.page];
  senders_ += prefixes_[source] == 0 ? 1 : 0;
  // Doubling would leave a third of their room unused.
  if (entries.size() == entries.capacity()) entries.reserve(entries.size() * 5 / 4 + 32);
  entries.emplace_back(ids.prefixes, offer, source);
  prefixes_[source] += count_bits(ids.prefixes);
  ++added_;
  return entries.size() == most_in_a_page;
}

std::vector<Intake::Entry> Intake::take(PageId page) {
  if (!has_any_in(page)) return {};
  std::vector<Entry> entries = std::move(pages_[page]);
  for (const Entry& entry : entries) {
    prefixes_[entry.source] -= count_bits(entry.prefixes);
    senders_ -= prefixes_[entry.source] == 0 ? 1 : 0;
  }
  for (unsigned shift = 0; (prefixes_.size() - 1) >> shift != 0; shift += bits_in_a_digit)
    entries = sorted_by_digit(entries, shift);
  return entries;
}

void Intake::drop(Slot source) {
  if (!has_any_of(source)) return;
  prefixes_[source] = 0;
  --senders_;
  for (std::vector<Entry>& entries : pages_) {
    const auto is_its = [=](const Entry& entry) { return entry.source == source; };
    if (std::erase_if(entries, is_its) != 0 && entries.empty()) entries.shrink_to_fit();
  }
}

void Intake::keep_offers(OfferStore::Census& census) const {
  for (const std::vector<Entry>& entries : pages_) {
    for (const Entry& entry : entries) census.keep(entry.offer);
  }
}

PageId Intake::next_page() {
  assert(!empty());
  while (!has_any_in(next_)) next_ = next_ < pages_.size() ? next_ + 1 : 0;
  // The lap reads them in order.
  if (has_any_in(next_ + 1))
    prefetch_bytes(pages_[next_ + 1].data(), pages_[next_ + 1].size() * sizeof(Entry));
  return next_++;
}

std::optional<std::size_t> Intake::pages_due(Instant now) {
  const Duration since = now - std::min(now, std::exchange(last_turn_, now));
  const std::size_t added = std::exchange(added_, 0);
  if (added == 0) return std::nullopt;
  const std::size_t by_time = pages_.size() * std::min(since, longest_turn) / longest_lap;
  return 1 + std::max(added / entries_in_a_page, by_time);
}

}  // namespace kestrel
