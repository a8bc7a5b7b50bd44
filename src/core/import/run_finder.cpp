#include "core/import/run_finder.hpp"

#include <numeric>

namespace kestrel {
namespace {

// Shorter stretches overlap more waits, but cut more runs in two.
constexpr std::size_t bytes_in_a_stretch = 384;
// After so many lone prefixes, the rest is probably in no useful order either. Long runs earn more.
constexpr std::uint8_t first_patience = 2;
constexpr unsigned most_patience = 6;
constexpr unsigned prefixes_for_more_patience = 4;

}  // namespace

void RunFinder::add(Nlri input, std::size_t start) {
  while (start < input.bytes.size()) {
    const std::size_t size =
        leading_prefixes(input.bytes.subspan(start), bytes_in_a_stretch).size();
    stretches_.push_back({.family = input.family,
                          .patience = first_patience,
                          .at = static_cast<std::uint32_t>(start),
                          .end = static_cast<std::uint32_t>(start + size)});
    start_lookup(stretches_.back(), input.bytes);
    start += size;
  }
}

[[gnu::flatten]] void RunFinder::find(Bytes input) {
  const PrefixIndex& index = table_.prefixes;
  if (runs_.size() < stretches_.size()) runs_.resize(stretches_.size());
  unfinished_.resize(stretches_.size());
  std::iota(unfinished_.begin(), unfinished_.end(), 0);
  while (!unfinished_.empty()) {
    for (const std::uint32_t number : unfinished_) {
      Stretch& stretch = stretches_[number];
      if (!stretch.follows_on) stretch.id = index.guess_id(stretch.hash);
      if (page_of(stretch.id) < index.page_count()) index.prefetch_page(page_of(stretch.id));
    }
    for (const std::uint32_t number : unfinished_) {
      const Stretch& stretch = stretches_[number];
      index.prefetch_run(stretch.id, stretch.end - stretch.at);
    }
    std::erase_if(unfinished_, [&](std::uint32_t number) { return !take_run(number, input); });
  }
}

void RunFinder::start_lookup(Stretch& stretch, Bytes input) const {
  stretch.follows_on = false;
  stretch.hash = table_.prefixes.hash(stretch.family, &input[stretch.at]);
  table_.prefixes.prefetch(stretch.hash);
}

// Returns whether to look for another.
inline bool RunFinder::take_run(std::size_t number, Bytes input) {
  Stretch& stretch = stretches_[number];
  Nlri rest{stretch.family, input.subspan(stretch.at, stretch.end - stretch.at)};
  const PrefixMask run = table_.prefixes.take_run(stretch.id, rest);
  if (run == 0) {
    if (!stretch.follows_on) return false;
    start_lookup(stretch, input);
    return true;
  }
  table_.prefetch_page(stretch.id);
  runs_[number][stretch.run_count++] = {page_of(stretch.id), run};
  stretch.at = stretch.end - static_cast<std::uint32_t>(rest.bytes.size());
  const unsigned count = count_bits(run);
  stretch.patience =
      count == 1 ? stretch.patience - 1
                 : std::clamp<unsigned>(stretch.patience + count / prefixes_for_more_patience,
                                        first_patience, most_patience);
  if (rest.bytes.empty() || stretch.run_count == most_runs || stretch.patience == 0) return false;
  // A prefix with two origins lies in another page at some routers, and the run goes on after it.
  const PrefixId next = stretch.id + count;
  const PrefixId earlier = std::exchange(stretch.interrupted, next);
  const bool was_stray = count == 1 && earlier != PrefixIndex::absent &&
                         page_of(earlier) != page_of(next) && !stretch.follows_on;
  stretch.id = was_stray ? earlier : next;
  stretch.follows_on = was_stray || place_of(next) == 0;
  if (!stretch.follows_on) start_lookup(stretch, input);
  return true;
}

}  // namespace kestrel
