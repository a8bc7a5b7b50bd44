#include "shell/control/commands/origination.hpp"

#include "shell/config_file/originated.hpp"
#include "shell/control/commands/origination_checks.hpp"
#include "shell/control/commands/own_blackhole.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/log.hpp"

namespace kestrel::control {
namespace {

// A health check repeats itself, so only a change is logged.
Record report(const Prefix& prefix, std::string_view result, bool has_changed) {
  const std::string name = to_string(prefix);
  if (has_changed) log_line(fmt::format("{}: {} (kestrelctl)", name, result));
  return {{"prefix", name}, {"result", result}, {"changed", has_changed}};
}

std::string print(const Record& report, bool json) {
  if (json) return json_line(report);
  return fmt::format("{}: {}{}\n", to_text(report["prefix"]),
                     report["changed"].get<bool>() ? "" : "already ", to_text(report["result"]));
}

// Once the request is in the table.
Answer report_blackhole(const Router& router, const Prefix& prefix, Record report, bool json) {
  return [&router, prefix, report = std::move(report), json](std::string& out,
                                                             Instant now) mutable -> Resume {
    if (router.originator().is_busy()) return now;
    const std::vector<std::string> names = recipients_of(router, prefix);
    const HostForwarding host = host_forwarding(router, prefix);
    report["sent_to"] = names;
    report["forwarded_here"] = host.goes_on;
    out += print(report, json);
    if (json) return finished;
    out += names.empty() ? "No neighbor gets the request; `explain` says why. A provider or route "
                           "server needs blackhole = true.\n"
                         : fmt::format("The request goes to {}.\n",
                                       to_text(fmt::to_string(fmt::join(names, ", "))));
    out += fmt::format("Here, {}.\n", host.reason);
    return finished;
  };
}

Attributes communities_in(const Request& request) {
  try {
    return config::parse_own_attributes(request.rest());
  } catch (const config::Error& error) {
    throw CommandError{"{}", error.what()};
  }
}

}  // namespace

Answer announce(Router& router, StagedFiles& files, Request& request) {
  const std::optional<Duration> lease = request.take_seconds("--lease");
  if (lease == Duration{}) throw CommandError{"--lease must be above 0; `withdraw` ends a route"};
  const Instant lease_ends = lease ? router.time() + *lease : never;
  if (const auto file = request.take_option("--file"))
    return announce_file(router, files, *file, lease, request);
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  Attributes attributes = communities_in(request);
  expect_unlisted(router, prefix);
  expect_room_for(router.live_routes().announced().contains(prefix) ? 0 : 1);
  files.strike_out(prefix);
  const bool is_blackhole = attributes.has(Community::blackhole);
  const bool has_changed = router.live_routes().announce(prefix, std::move(attributes), lease_ends);
  Record result = report(prefix, "announced", has_changed);
  if (is_blackhole) return report_blackhole(router, prefix, std::move(result), request.json);
  return answer_with(print(result, request.json));
}

Answer withdraw(Router& router, StagedFiles& files, Request& request) {
  if (const auto file = request.take_option("--file"))
    return withdraw_file(router, files, *file, request);
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  request.expect_end();
  LiveRoutes& live = router.live_routes();
  files.strike_out(prefix);
  // Also for a listed prefix, or the announcement would return when the file drops it.
  const bool was_announced = live.withdraw(prefix);
  expect_unlisted(router, prefix);
  if (!was_announced) expect_not_the_hosts(router, prefix);
  return answer_with(print(report(prefix, "withdrawn", was_announced), request.json));
}

std::optional<std::string> cause_of_origination(const Router& router, const Prefix& prefix) {
  const LiveRoute* route = router.originator().live().find(prefix);
  if (route == nullptr || router.originator().is_listed(prefix)) return std::nullopt;
  const Instant lease_ends = router.originator().live().lease_ends(prefix);
  if (lease_ends == never) return route->cause;
  const std::chrono::duration<double> left = lease_ends - router.time();
  return fmt::format("{}, with {:.1f} s of its lease left", route->cause, left.count());
}

}  // namespace kestrel::control
