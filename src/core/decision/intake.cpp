#include "core/decision/intake.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel {
namespace {

// On average, when its turn comes. More would be a little faster, and take 8 bytes each.
constexpr std::size_t entries_in_a_page = 256;
// A router that was paused must not store a whole lap in one turn.
constexpr Duration longest_turn = Milliseconds{100};

}  // namespace

void Intake::prefetch(PageId page) const {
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
  const std::vector<Entry> entries = std::move(pages_[page]);
  std::vector<std::uint32_t> keys(entries.size());
  for (std::size_t at = 0; const Entry& entry : entries) {
    prefixes_[entry.source] -= count_bits(entry.prefixes);
    senders_ -= prefixes_[entry.source] == 0 ? 1 : 0;
    keys[at] = std::uint32_t{entry.source} << 16 | at;
    ++at;
  }
  boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  std::vector<Entry> sorted(entries.size());
  std::ranges::transform(keys, sorted.begin(),
                         [&](std::uint32_t key) { return entries[key & 0xffff]; });
  return sorted;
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
