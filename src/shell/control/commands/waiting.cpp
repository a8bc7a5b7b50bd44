#include "shell/control/commands/waiting.hpp"

namespace kestrel::control {
namespace {

Instant deadline_in(Request& request) {
  return Clock::now() + request.take_seconds("--timeout").value_or(Seconds{60});
}

// `obstacle()` is empty once the wait is over.
Answer wait_until(Instant deadline, std::function<std::string()> obstacle) {
  return [deadline, obstacle = std::move(obstacle)](std::string&, Instant now) -> Resume {
    const std::string reason = obstacle();
    if (reason.empty()) return finished;
    if (now >= deadline) throw CommandError{"timed out: {}", reason};
    return now + Milliseconds{5};
  };
}

std::string unless_established(const Router& router, const Neighbor& neighbor) {
  if (!neighbor.is_established()) return neighbor.config().name + " is not established";
  return router.import_profile(neighbor.slot()).is_quarantined
             ? neighbor.config().name + " passed its limit, and has yet to send a table that fits"
             : "";
}

}  // namespace

Answer wait_settled(const DaemonHooks& daemon, Request& request) {
  const Instant deadline = deadline_in(request);
  request.expect_end();
  return wait_until(deadline, [&daemon] {
    return daemon.is_settled() ? "" : "the router has not settled; see each neighbor's backlog";
  });
}

Answer wait_established(const Router& router, Request& request) {
  const Instant deadline = deadline_in(request);
  if (!request.at_end()) {
    const NeighborRef neighbor{router, neighbor_in(router, request.take("NEIGHBOR"))};
    request.expect_end();
    return wait_until(deadline,
                      [&router, neighbor] { return unless_established(router, *neighbor); });
  }
  return wait_until(deadline, [&router] {
    if (const std::optional<Prefix> range = router.roster().awaited_range())
      return "the range " + to_string(*range) + " has had no session since the reload";
    const auto down = std::ranges::find_if(router.neighbors(), [&](const auto& neighbor) {
      const bool is_wanted = neighbor->session().is_enabled() || neighbor->is_down_over_limit();
      return is_wanted && !unless_established(router, *neighbor).empty();
    });
    return down == router.neighbors().end() ? "" : unless_established(router, **down);
  });
}

}  // namespace kestrel::control
