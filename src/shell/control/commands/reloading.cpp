#include "shell/control/commands/reloading.hpp"

#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

// Answers with `report` once the work that `start` begins is done.
Answer await(const Request& request, const std::function<void(DaemonHooks::Done)>& start,
             std::function<std::string(const Reloaded&)> report) {
  request.expect_end();
  const auto outcome = std::make_shared<std::optional<DaemonHooks::Outcome>>();
  start([wanted = std::weak_ptr{outcome}, wake = request.wake](auto result) {
    const auto place = wanted.lock();
    if (!place) return;  // the client has gone
    *place = std::move(result);
    wake();
  });
  return [outcome, report = std::move(report)](std::string& out, Instant) -> Resume {
    if (!*outcome) return never;
    if (!**outcome) throw CommandError{"nothing was changed: {}", (*outcome)->error()};
    out += report(***outcome);
    return finished;
  };
}

std::string warning_lines(const Reloaded& reloaded) {
  std::string text;
  for (const std::string& warning : reloaded.warnings)
    text += "Warning: " + to_text(warning) + ".\n";
  return text;
}

}  // namespace

Answer reload(const DaemonHooks& daemon, Request& request) {
  const ReloadOptions options{request.take_flag("--force"), request.take_seconds("--confirm")};
  if (options.confirm_within == Duration{}) throw CommandError{"--confirm must be above 0"};
  const auto report = [options, json = request.json](const Reloaded& reloaded) {
    if (json) {
      return json_line(
          {{"reloaded", true}, {"changed", reloaded.has_changed}, {"warnings", reloaded.warnings}});
    }
    std::string text = warning_lines(reloaded) + "Reloaded.\n";
    if (!options.confirm_within) return text;
    return fmt::format(
        "{}The earlier settings return in {} s, unless you run `kestrelctl confirm`.\n", text,
        std::chrono::duration<double>{*options.confirm_within}.count());
  };
  return await(request, std::bind_front(daemon.reload, options), report);
}

Answer confirm(const DaemonHooks& daemon, Request& request) {
  request.expect_end();
  if (const auto outcome = daemon.confirm(); !outcome) throw CommandError{"{}", outcome.error()};
  return answer_with(request.json ? json_line({{"confirmed", true}}) : "Confirmed.\n");
}

Answer roll_back(const DaemonHooks& daemon, Request& request) {
  return await(request, daemon.roll_back, [json = request.json](const Reloaded& reloaded) {
    return json ? json_line({{"rolled_back", true},
                             {"changed", reloaded.has_changed},
                             {"warnings", reloaded.warnings}})
                : warning_lines(reloaded) + "Rolled back. The files still have the new settings.\n";
  });
}

}  // namespace kestrel::control
