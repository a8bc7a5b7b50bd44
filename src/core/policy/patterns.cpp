#include "core/policy/patterns.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {

AsnSet::AsnSet(std::vector<NumberRange> ranges) {
  std::ranges::sort(ranges);
  for (const NumberRange& range : ranges) {
    if (!ranges_.empty() && range.first <= std::uint64_t{ranges_.back().last} + 1) {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    } else {
      ranges_.push_back(range);
    }
  }
}

bool AsnSet::contains(Asn asn) const {
  const auto range =
      std::ranges::lower_bound(ranges_, std::to_underlying(asn), {}, &NumberRange::last);
  return range != ranges_.end() && range->first <= std::to_underlying(asn);
}

// On a mismatch only the latest run needs to take one more AS, so no path can make this slow.
bool PathPattern::matches(std::span<const Asn> path) const {
  std::size_t step = 0;
  std::size_t after_run = 0;  // the step after the latest run; 0 before the first
  std::size_t run_end = 0;
  for (std::size_t at = 0; at < path.size();) {
    if (step < steps.size() && steps[step] == any_run) {
      after_run = ++step;
      run_end = at;
    } else if (step < steps.size() && steps[step].contains(std::to_underlying(path[at]))) {
      ++step;
      ++at;
    } else if (after_run != 0) {
      step = after_run;
      at = ++run_end;
    } else {
      return false;
    }
  }
  return std::ranges::all_of(std::span{steps}.subspan(step),
                             [](NumberRange rest) { return rest == any_run; });
}

bool CommunitySet::contains(Community community) const {
  const std::uint32_t value = std::to_underlying(community);
  return std::ranges::any_of(standard, [&](const auto& fields) {
    return fields[0].contains(value >> 16U) && fields[1].contains(value & 0xffffU);
  });
}

bool CommunitySet::contains(const LargeCommunity& community) const {
  return std::ranges::any_of(large, [&](const auto& fields) {
    return fields[0].contains(community.global) && fields[1].contains(community.first) &&
           fields[2].contains(community.second);
  });
}

}  // namespace kestrel
