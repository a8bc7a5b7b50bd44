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

std::string unless_established(const Neighbor& neighbor) {
  return neighbor.is_established() ? "" : neighbor.config().name + " is not established";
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
    return wait_until(deadline, [neighbor] { return unless_established(*neighbor); });
  }
  return wait_until(deadline, [&router] {
    const auto down = std::ranges::find_if(router.neighbors(), [](const auto& neighbor) {
      const bool is_wanted = neighbor->session().is_enabled() || neighbor->is_down_over_limit();
      return is_wanted && !neighbor->is_established();
    });
    return down == router.neighbors().end() ? "" : unless_established(**down);
  });
}

}  // namespace kestrel::control
