#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// How long each prefix may wait for the kernel. Of several deadlines, the earliest counts.
class Deadlines {
 public:
  // The time runs from the next advance(), since the table changes without a clock.
  void allow(PrefixGroup group, Duration time);
  void cancel(PrefixGroup group);
  // Reports the prefixes whose time is up, and says when to call again.
  Instant advance(Instant now, const std::function<void(PrefixGroup)>& expired);

 private:
  struct Cohort {
    PrefixMask prefixes = 0;
    Duration time{};
    Instant end = never;  // until it has started
  };

  std::map<PageId, std::vector<Cohort>> pages_;
  std::vector<PageId> unstarted_;
  Instant next_ = never;  // no later than the earliest end
};

}  // namespace kestrel
