#include "shell/control/doctor/checks.hpp"

namespace kestrel::control {
namespace {

std::string with_cause(std::string_view what, const std::string& error) {
  return fmt::format("{}{}{}.", what, error.empty() ? "" : ": ", error);
}

// A source that has no error yet may be connecting, as after a start or an upgrade.
void check_rpki(const rpki::RoaFeed& feed, Look& look) {
  const std::vector<rpki::CacheStatus> sources = feed.status();
  const auto has_failed = [](const rpki::CacheStatus& source) {
    return !source.is_up && !source.last_error.empty();
  };
  const auto is_empty = [](const rpki::CacheStatus& source) {
    return source.records + source.aspas == 0;
  };
  if (!sources.empty() && std::ranges::all_of(sources, is_empty)) {
    look.report({.code = "no_rpki",
                 .finding = with_cause("There are no RPKI records, so no route can be validated",
                                       sources.front().last_error),
                 .advice = "Check the validator, and the caches or the file in [rpki]. `kestrelctl "
                           "show rpki` has their state.",
                 .may_pass = !std::ranges::all_of(sources, has_failed)});
    return;
  }
  for (const rpki::CacheStatus& source : sources) {
    if (source.is_up) continue;
    look.report({.code = "rpki_source_down",
                 .finding = with_cause(fmt::format("The RPKI source {} is away", source.name),
                                       source.last_error),
                 .advice = "Check its validator before the records expire.",
                 .may_pass = true});
  }
}

void check_collectors(const monitor::Monitors& monitors, Look& look) {
  for (const monitor::bmp::Collector& collector : monitors.collectors()) {
    if (collector.is_connected()) continue;
    look.report({.code = "bmp_collector_down",
                 .finding = with_cause(
                     fmt::format("The BMP collector {} is away", to_string(collector.endpoint())),
                     collector.last_error()),
                 .advice = "Check that it is running. It gets the whole table when it returns.",
                 .may_pass = true});
  }
}

}  // namespace

void add_server_checks(Doctor& doctor, const rpki::RoaFeed& feed,
                       const monitor::Monitors& monitors) {
  doctor.add(std::bind_front(check_rpki, std::cref(feed)));
  doctor.add(std::bind_front(check_collectors, std::cref(monitors)));
}

}  // namespace kestrel::control
