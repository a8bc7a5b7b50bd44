// Who compares the MEDs of all neighboring ASes, as the settings and the OPENs on the wire show it.

#include "sim/model/monitor.hpp"
#include "sim/pacing/pacing_monitor.hpp"

namespace kestrel::sim {
namespace {

bool both_can_compare(Socket& socket) {
  return socket.out.transcript.reflects.has_value() && socket.in().transcript.reflects.has_value();
}

bool has_a_known_reflector(Socket& socket) {
  return both_can_compare(socket) &&
         (socket.out.transcript.reflects == true || socket.in().transcript.reflects == true);
}

}  // namespace

bool Monitor::compares_all_meds() const {
  const auto says_so = [](const auto& it) { return has_a_known_reflector(*it.second.socket); };
  return !blueprint_.has_standard_meds &&
         (blueprint_.reflects() || std::ranges::any_of(sessions_, says_so));
}

bool Monitor::hides_meds_from(const LiveSession& session) const {
  return compares_all_meds_ && !has_a_known_reflector(*session.socket) &&
         (blueprint_.reflects() || !both_can_compare(*session.socket));
}

void Monitor::review_meds() {
  if (std::exchange(compares_all_meds_, compares_all_meds()) == compares_all_meds()) return;
  has_all_changed_ = true;
  if (pacing_) pacing_->note_reconsidering();
}

}  // namespace kestrel::sim
