#include "core/router/warm_up.hpp"

namespace kestrel {

WarmUp::WarmUp(const Router& router, KernelTable& kernel, Instant now)
    : kernel_{kernel}, started_{now}, tables_{router, now} {
  kernel_.postpone_announcements(true);
}

Instant WarmUp::advance(Instant now) {
  tables_.look(now);
  const bool waits = tables_.are_awaited() || !kernel_.has_caught_up();
  if (waits && now < started_ + FirstTables::longest_wait) return now + FirstTables::check_interval;
  kernel_.postpone_announcements(false);
  return never;
}

}  // namespace kestrel
