#include "core/router/warm_up.hpp"

namespace kestrel {
namespace {

// Half of what promise 3 allows.
constexpr Duration longest_warm_up = Seconds{30};

}  // namespace

WarmUp::WarmUp(const Router& router, KernelTable& kernel, Instant now)
    : router_{router}, kernel_{kernel}, started_{now} {
  kernel_.postpone_announcements(true);
}

Instant WarmUp::advance(Instant now) {
  tables_.look(now);
  const bool may_connect = tables_.waited() < FirstTables::time_to_connect;
  bool waits = tables_.is_table_incomplete() || !kernel_.has_caught_up() ||
               (may_connect && tables_.has_open_range());
  for (const auto& neighbor : router_.neighbors()) {
    if (!neighbor->session().is_enabled()) continue;
    waits |= neighbor->is_established() ? tables_.is_sending(*neighbor) : may_connect;
  }
  if (waits && now < started_ + longest_warm_up) return now + FirstTables::check_interval;
  kernel_.postpone_announcements(false);
  return never;
}

}  // namespace kestrel
