#include "core/output/reprieves.hpp"

#include <algorithm>

#include "core/base/bits.hpp"

namespace kestrel {

void Reprieves::grant(PrefixGroup group, SlotMask recipients, Instant until) {
  if (recipients == 0) return;
  std::vector<Reprieve>& reprieves = by_page_[group.page];
  const auto alike = std::ranges::find_if(reprieves, [&](const Reprieve& reprieve) {
    return reprieve.recipients == recipients && reprieve.until == until;
  });
  if (alike == reprieves.end()) {
    reprieves.push_back({group.prefixes, recipients, until});
  } else {
    alike->prefixes |= group.prefixes;
  }
}

void Reprieves::limit(PrefixGroup group, Instant until) {
  if (by_page_.empty()) return;
  const auto page = by_page_.find(group.page);
  if (page == by_page_.end()) return;
  std::vector<Reprieve>& reprieves = page->second;
  for (std::size_t at = reprieves.size(); at-- > 0;) {
    const PrefixMask cut = reprieves[at].prefixes & group.prefixes;
    if (cut == 0 || reprieves[at].until <= until) continue;
    reprieves[at].prefixes &= ~cut;
    grant({group.page, cut}, reprieves[at].recipients, until);
  }
}

void Reprieves::expire(PageId id, Instant now) {
  if (by_page_.empty()) return;
  const auto page = by_page_.find(id);
  if (page == by_page_.end()) return;
  std::erase_if(page->second, [&](const Reprieve& reprieve) { return reprieve.until <= now; });
  if (page->second.empty()) by_page_.erase(page);
}

SlotMask Reprieves::holders(PrefixGroup group) const {
  const auto page = by_page_.find(group.page);
  if (page == by_page_.end()) return 0;
  SlotMask of_all = ~SlotMask{0};
  for (const unsigned place : SetBits{group.prefixes}) {
    SlotMask of_one = 0;
    for (const Reprieve& reprieve : page->second) {
      if ((reprieve.prefixes & bit(place)) != 0) of_one |= reprieve.recipients;
    }
    of_all &= of_one;
  }
  return of_all;
}

}  // namespace kestrel
