#include "core/fib/deadlines.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// Ends are rounded down to this, so that all pages are searched only so often.
using Step = std::chrono::duration<std::int64_t, std::deci>;

}  // namespace

void Deadlines::allow(PrefixGroup group, Duration time) {
  if (group.prefixes == 0) return;
  std::vector<Cohort>& cohorts = pages_[group.page];
  for (Cohort& cohort : cohorts) {
    if (cohort.time <= time) group.prefixes &= ~cohort.prefixes;
    if (cohort.time == time && cohort.end == never)
      cohort.prefixes |= std::exchange(group.prefixes, 0);
  }
  if (group.prefixes == 0) return;
  cohorts.push_back({group.prefixes, time});
  unstarted_.push_back(group.page);
}

void Deadlines::cancel(PrefixGroup group) {
  const auto page = pages_.find(group.page);
  if (page == pages_.end()) return;
  for (Cohort& cohort : page->second) cohort.prefixes &= ~group.prefixes;
  std::erase_if(page->second, [](const Cohort& cohort) { return cohort.prefixes == 0; });
  if (page->second.empty()) pages_.erase(page);
}

Instant Deadlines::advance(Instant now, const std::function<void(PrefixGroup)>& expired) {
  for (const PageId id : std::exchange(unstarted_, {})) {
    const auto page = pages_.find(id);
    if (page == pages_.end()) continue;
    for (Cohort& cohort : page->second) {
      if (cohort.end == never) cohort.end = std::chrono::floor<Step>(now + cohort.time);
      next_ = std::min(next_, cohort.end);
    }
  }
  if (now < next_) return next_;

  next_ = never;
  std::vector<PrefixGroup> due;
  for (const auto& [id, cohorts] : pages_) {
    for (const Cohort& cohort : cohorts) {
      if (cohort.end <= now) due.push_back({id, cohort.prefixes});
      if (cohort.end > now) next_ = std::min(next_, cohort.end);
    }
  }
  for (const PrefixGroup group : due) {
    cancel(group);
    expired(group);
  }
  return next_;
}

}  // namespace kestrel
