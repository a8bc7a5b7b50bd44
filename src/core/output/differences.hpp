#pragma once

#include <algorithm>
#include <vector>

#include "core/table/ids.hpp"

namespace kestrel {

// Prefixes of one row for which some recipients should hold something else than before.
struct Difference {
  SlotMask recipients = 0;
  std::vector<PrefixGroup> ids;
  unsigned count = 0;
};
using Differences = std::vector<Difference>;

inline void add_difference(Differences& all, SlotMask recipients, PrefixGroup ids) {
  const auto known = std::ranges::find(all, recipients, &Difference::recipients);
  Difference& difference = known == all.end() ? all.emplace_back(recipients) : *known;
  if (difference.ids.empty() || difference.ids.back().page != ids.page)
    difference.ids.push_back(ids);
  difference.ids.back().prefixes |= ids.prefixes;
  difference.count += count_bits(ids.prefixes);
}

}  // namespace kestrel
