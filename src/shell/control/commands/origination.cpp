#include "shell/control/commands/origination.hpp"

#include "shell/config_file/originated.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/log.hpp"

namespace kestrel::control {
namespace {

// A health check repeats itself, so only a change is logged.
Answer report(const Prefix& prefix, std::string_view result, bool has_changed, bool json) {
  const std::string name = to_string(prefix);
  if (has_changed) log_line(fmt::format("{}: {} (kestrelctl)", name, result));
  return answer_with(
      json ? json_line({{"prefix", name}, {"result", result}, {"changed", has_changed}})
           : fmt::format("{}: {}{}\n", name, has_changed ? "" : "already ", result));
}

void expect_unlisted(const Router& router, const Prefix& prefix) {
  if (!router.originator().is_listed(prefix)) return;
  throw CommandError{"the file originates {}; change that, and reload", to_string(prefix)};
}

Attributes communities_in(const Request& request) {
  try {
    return config::parse_own_attributes(request.rest());
  } catch (const config::Error& error) {
    throw CommandError{"{}", error.what()};
  }
}

}  // namespace

Answer announce(Router& router, Request& request) {
  const std::optional<Duration> lease = request.take_seconds("--lease");
  if (lease == Duration{}) throw CommandError{"--lease must be above 0; `withdraw` ends a route"};
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  Attributes attributes = communities_in(request);
  expect_unlisted(router, prefix);
  const bool has_changed = router.live_routes().announce(prefix, std::move(attributes),
                                                         lease ? router.time() + *lease : never);
  return report(prefix, "announced", has_changed, request.json);
}

Answer withdraw(Router& router, Request& request) {
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  request.expect_end();
  LiveRoutes& live = router.live_routes();
  if (!live.announced().contains(prefix)) {
    expect_unlisted(router, prefix);
    if (const LiveRoute* route = live.find(prefix)) {
      throw CommandError{"{} follows the host, and not `announce`: {}", to_string(prefix),
                         route->cause};
    }
  }
  return report(prefix, "withdrawn", live.withdraw(prefix), request.json);
}

std::optional<std::string> cause_of_origination(const Router& router, const Prefix& prefix) {
  const LiveRoute* route = router.originator().live().find(prefix);
  if (route == nullptr || router.originator().is_listed(prefix)) return std::nullopt;
  if (route->lease_ends == never) return route->cause;
  const std::chrono::duration<double> left = route->lease_ends - router.time();
  return fmt::format("{}, with {:.1f} s of its lease left", route->cause, left.count());
}

}  // namespace kestrel::control
