#include "shell/control/commands/gap_log.hpp"

#include <algorithm>

namespace kestrel::control {

void GapLog::append(const Entry& entry) {
  if (is_full()) return;
  entries_.push_back(entry);
  if (entry.page >= is_mentioned_.size()) is_mentioned_.resize(entry.page + 1);
  is_mentioned_[entry.page] = true;
}

std::vector<GapLog::Gaps> GapLog::take(std::span<const Instant> borders) {
  std::vector<Gaps> spans(borders.size() + 1);
  std::vector<Entry> of_one_page;
  auto next = entries_.begin();
  for (std::size_t span = 0; span < spans.size(); ++span) {
    const auto end = std::ranges::lower_bound(
        next, entries_.end(), span < borders.size() ? borders[span] : never, {}, &Entry::at);
    std::ranges::stable_sort(next, end, {}, &Entry::page);
    while (next != end) {
      of_one_page.assign(1, *next++);
      while (next != end && next->page == of_one_page[0].page) of_one_page.push_back(*next++);
      add_gaps(of_one_page, spans[span]);
    }
  }
  *this = {};
  return spans;
}

void GapLog::add_gaps(std::span<const Entry> of_one_page, Gaps& gaps) {
  PrefixMask seen = 0;
  PrefixMask lacking_at_first = 0;
  PrefixMask lacking_at_last = 0;
  for (const Entry& entry : of_one_page) {
    if (entry.has_route) lacking_at_first |= entry.prefixes & ~seen;
    seen |= entry.prefixes;
    lacking_at_last =
        entry.has_route ? lacking_at_last & ~entry.prefixes : lacking_at_last | entry.prefixes;
  }

  std::vector<Entry> open;
  for (Entry entry : of_one_page) {
    entry.prefixes &= ~(lacking_at_first | lacking_at_last);
    if (!entry.has_route) open.push_back(entry);
    for (Entry& loss : open) {
      const PrefixMask back = entry.has_route ? loss.prefixes & entry.prefixes : 0;
      if (back == 0) continue;
      loss.prefixes &= ~back;
      const Duration gap = entry.at - loss.at;
      gaps.prefix_seconds += count_bits(back) * std::chrono::duration<double>{gap}.count();
      gaps.longest = std::max(gaps.longest, gap);
    }
    std::erase_if(open, [](const Entry& loss) { return loss.prefixes == 0; });
  }
}

}  // namespace kestrel::control
