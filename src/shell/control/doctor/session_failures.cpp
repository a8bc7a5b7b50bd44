#include "shell/control/doctor/session_failures.hpp"

#include "shell/control/doctor/session_errors.hpp"

namespace kestrel::control {

SessionFailures::SessionFailures(Router& router, Host& host) : router_{router}, host_{host} {
  router.add_observer(*this);
}

void SessionFailures::neighbor_down(const Neighbor& neighbor) {
  if (was_closed_on_purpose(neighbor)) return;
  Failures& failures = by_slot_[neighbor.slot()];
  if (failures.name != neighbor.config().name) failures = {neighbor.config().name};
  // Its NOTIFICATION could follow its keepalives only because our acknowledgements got through.
  // Our own segments did not, though TCP sent them again.
  const bool has_stalled = has_missed_our_messages(neighbor) &&
                           host_.health(neighbor.session().established()->id).timeouts >= 2;
  failures.stalls_in_a_row = has_stalled ? failures.stalls_in_a_row + 1 : 0;
  failures.times = {failures.times[1], failures.times[2], router_.time()};
  failures.last = {neighbor.session().last_error(), advice_on_last_error(neighbor)};
}

auto SessionFailures::recent_ones(const Neighbor& neighbor, Instant now) const -> const Failures* {
  const auto found = by_slot_.find(neighbor.slot());
  const bool has_any = found != by_slot_.end() && found->second.name == neighbor.config().name &&
                       now < found->second.times.back() + std::chrono::minutes{1};
  return has_any ? &found->second : nullptr;
}

auto SessionFailures::if_repeated(const Neighbor& neighbor, Instant now) const -> const Last* {
  const Failures* failures = recent_ones(neighbor, now);
  const bool is_repeated =
      failures != nullptr && now < failures->times.front() + std::chrono::minutes{5};
  return is_repeated ? &failures->last : nullptr;
}

bool SessionFailures::stalls_on_large_packets(const Neighbor& neighbor, Instant now) const {
  const Failures* failures = recent_ones(neighbor, now);
  return failures != nullptr && failures->stalls_in_a_row >= 2;
}

}  // namespace kestrel::control
