#include "shell/control/doctor/session_errors.hpp"

#include <fmt/format.h>

namespace kestrel::control {
namespace {

// The last error outlasts an upgrade only as text, such as "sent bad peer AS (2/2): ...".
struct LastError {
  explicit LastError(const Neighbor& neighbor)
      : text{neighbor.session().last_error()}, is_ours{text.starts_with("sent ")} {}

  // What follows the code may be the neighbor's own words.
  [[nodiscard]] bool is(ErrorCode code) const {
    return text.substr(text.find(' ') + 1).starts_with(to_string(Notification{code}));
  }
  [[nodiscard]] bool is_any(std::initializer_list<ErrorCode> codes) const {
    return std::ranges::any_of(codes, [&](ErrorCode code) { return is(code); });
  }

  std::string_view text;
  bool is_ours;
};

struct Remedy {
  ErrorCode code;
  std::string_view if_sent;
  std::string_view if_received = if_sent;
};

constexpr auto remedies = std::to_array<Remedy>({
    {ErrorCode::bad_peer_as, "It has another AS than `asn` says. Correct that, here or there.",
     "It expects another AS of us. Correct its settings, or our `router.asn` or `local_as`."},
    {ErrorCode::bad_identifier, "Give the two routers different identifiers, and check `id`."},
    {ErrorCode::role_mismatch, "Make the `relationship` at each end mirror the other."},
    {ErrorCode::unacceptable_hold_time, "Agree on a `hold_time` that both ends take."},
    {ErrorCode::unsupported_capability, "Give both ends a family in common; see `families`."},
    {ErrorCode::hold_timer_expired,
     "Check the link and the neighbor. If the session ends whenever routes begin to flow, the path "
     "drops large packets, so set a lower `tcp_mss`."},
    {ErrorCode::prefix_limit_reached,
     "Find out whether it leaks routes. If not, raise its limit and reload. `kestrelctl enable` "
     "lets it return at once.",
     "We have sent more prefixes than it allows. Check our export rules, or ask it for a higher "
     "limit."},
    {ErrorCode::out_of_resources,
     "Its routes did not fit in memory. Give the daemon more, or have it send fewer.",
     "It has run out of memory. Send it fewer routes, or tell its operator."},
    {ErrorCode::administrative_shutdown,
     "Check that it is running, and still has us as a neighbor.",
     "Its operator has closed the session, or stopped the router. Ask when it will return."},
    {ErrorCode::neighbor_removed, "Check that it is running, and still has us as a neighbor."},
    {ErrorCode::connection_rejected, "Check that it has our address as an enabled neighbor."},
    {ErrorCode::bfd_down, "Check the link, and that both ends run BFD on UDP port 3784 or 4784."},
    {ErrorCode::send_hold_timer_expired, "It has stopped reading. Check its load.",
     "We have stopped reading. Check this host's load."},
});

}  // namespace

bool was_closed_on_purpose(const Neighbor& neighbor) {
  using enum ErrorCode;
  return LastError{neighbor}.is_any({administrative_shutdown, neighbor_removed,
                                     administrative_reset, configuration_changed,
                                     connection_collision});
}

bool has_missed_our_messages(const Neighbor& neighbor) {
  const LastError error{neighbor};
  return !error.is_ours && error.is(ErrorCode::hold_timer_expired);
}

std::string advice_on_last_error(const Neighbor& neighbor) {
  const LastError error{neighbor};
  for (const Remedy& remedy : remedies) {
    if (error.is(remedy.code))
      return std::string{error.is_ours ? remedy.if_sent : remedy.if_received};
  }
  const NeighborConfig& config = neighbor.config();
  if (error.text.contains("Connection refused")) {
    return fmt::format("Nothing listens on its port {}. Check that its daemon is running.",
                       config.session.port);
  }
  if (error.text.contains("closed the connection") || error.text.contains("Connection reset"))
    return "It hung up without a reason. Check that it is running and expects us, and read its "
           "log.";
  // TCP drops a segment with a wrong signature, or without one, in silence.
  const char* keys = config.session.password.empty() ? "whether it expects a `password`"
                                                     : "that both ends have the same `password`";
  if (!config.session.keys.empty())
    keys = "that both ends have the same ids, algorithms and secrets";
  if (error.text.empty() && config.passive)
    return fmt::format("It is passive, and has not called. Check its settings, and {}.", keys);
  return fmt::format("Check {}, and then the link, firewalls and `ttl_security`.", keys);
}

}  // namespace kestrel::control
