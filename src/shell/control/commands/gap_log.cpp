#include "shell/control/commands/gap_log.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::control {
namespace {

constexpr std::uint32_t mask_follows = 1U << 31;

}  // namespace

void GapLog::note(PrefixGroup group, bool has_route, Instant now) {
  if (last_.page == group.page && last_.has_route == has_route && last_.at == now) {
    last_.prefixes |= group.prefixes;
    return;
  }
  if (is_full()) return;
  ++entry_count_;
  append(std::exchange(last_, {group.prefixes, now, group.page, has_route}));
  if (group.page >= is_mentioned_.size()) is_mentioned_.resize(group.page + 1);
  is_mentioned_[group.page] = true;
}

void GapLog::append(const Entry& entry) {
  if (entry.prefixes == 0) return;
  if (moments_.empty() || moments_.back().at != entry.at ||
      moments_.back().has_route != entry.has_route) {
    moments_.push_back({entry.at, static_cast<std::uint32_t>(words_.size()), entry.has_route});
  }
  if (is_one_bit(entry.prefixes)) {
    words_.push_back(first_of({entry.page, entry.prefixes}));
    return;
  }
  words_.push_back(mask_follows | entry.page);
  words_.push_back(static_cast<std::uint32_t>(entry.prefixes));
  words_.push_back(static_cast<std::uint32_t>(entry.prefixes >> 32));
}

std::vector<GapLog::Entry> GapLog::unpack() const {
  std::vector<Entry> entries;
  entries.reserve(entry_count_);
  auto moment = moments_.begin();
  for (std::size_t at = 0; at < words_.size(); ++at) {
    if (moment + 1 != moments_.end() && moment[1].first_word == at) ++moment;
    PrefixGroup group = group_of(words_[at]);
    if ((words_[at] & mask_follows) != 0) {
      group = {words_[at] & ~mask_follows, PrefixMask{words_[at + 2]} << 32 | words_[at + 1]};
      at += 2;
    }
    entries.push_back({group.prefixes, moment->at, group.page, moment->has_route});
  }
  return entries;
}

std::vector<GapLog::Gaps> GapLog::take(std::span<const Instant> borders) {
  std::vector<Gaps> spans(borders.size() + 1);
  std::vector<Entry> of_one_page;
  append(last_);
  std::vector<Entry> entries = unpack();
  auto next = entries.begin();
  for (std::size_t span = 0; span < spans.size(); ++span) {
    const auto end = std::ranges::lower_bound(
        next, entries.end(), span < borders.size() ? borders[span] : never, {}, &Entry::at);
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
