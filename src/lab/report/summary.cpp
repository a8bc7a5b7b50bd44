#include <fmt/format.h>

#include <algorithm>

#include "lab/report/report.hpp"

namespace kestrel::lab {
namespace {

std::string format_seconds(std::optional<double> seconds) {
  return seconds ? fmt::format("{:.3f}", *seconds) : "-";
}

bool has_kestrels(const Record& record) { return record.usage.size() > record.usage.count("bird"); }

std::string_view outcome_of(const Record& record, int promise) {
  for (const auto& [flaw, entry] : record.findings.entries) {
    if (meaning_of(flaw).promise == promise) return "broken";
  }
  if (record.findings.count(Flaw::unchecked) > 0) return "not fully checked";
  const bool idle =
      (promise == 2 && record.sessions_lost == 0) || (promise == 5 && record.restarts == 0);
  return idle ? "not exercised" : "held";
}

void add_forwarding_figures(const Record& record, Table& table) {
  std::uint64_t probes = 0;
  std::uint64_t delivered = 0;
  std::vector<std::string> outages;
  for (const Check& check : record.checks) {
    probes += check.probes;
    delivered += check.delivered;
    if (&check != &record.checks.front())
      outages.push_back(fmt::format("{:.2f}", check.longest_outage));
  }
  if (probes == 0) return;
  table.push_back({"packets probed", fmt::format("{}, of which {} reached a member",
                                                 format_count(probes), format_count(delivered))});
  if (!outages.empty())
    table.push_back(
        {"longest outage before each check, s", fmt::format("{}", fmt::join(outages, " "))});
}

}  // namespace

std::array<Verdict, 5> verdicts(const Record& record) {
  std::array<Verdict, 5> all{{{1, "no route has the router's own network in its path"},
                              {2, "a lost session's routes are gone within hold time + 5 s"},
                              {3, "every router converges to the right table within 60 s"},
                              {4, "no route is exported against the rules"},
                              {5, "a restarted router serves nothing from before"}}};
  for (Verdict& verdict : all) verdict.outcome = outcome_of(record, verdict.promise);
  return all;
}

Table episode_table(const Record& record) {
  Table table{{"event", "at, s", "clean, s", "detection", "repair", "harm", "longest gap",
               "routers", "updates", "CPU, s", "until clean", ""}};
  for (const Episode& episode : record.episodes) {
    std::string remark = episode.checked ? "" : "until the next fault";
    if (episode.fewest_updates > 0 && !record.usage.contains("bird")) {
      remark = fmt::format(
          "{:.2f} x the floor of {} updates",
          static_cast<double>(episode.updates) / static_cast<double>(episode.fewest_updates),
          format_count(episode.fewest_updates));
    }
    if (episode.last_resort_withdrawals > 0) {
      remark += fmt::format("{}{} withdrawals of last resort", remark.empty() ? "" : "; ",
                            format_count(episode.last_resort_withdrawals));
    }
    const auto if_measured = [&](double seconds) {
      return format_seconds(episode.harm.routers > 0 ? std::optional{seconds} : std::nullopt);
    };
    table.push_back({episode.label, fmt::format("{:.1f}", episode.started - record.began),
                     format_seconds(episode.clean()), format_seconds(detection_of(episode)),
                     format_seconds(repair_of(episode)), if_measured(episode.harm.router_seconds),
                     if_measured(episode.harm.longest_gap), format_count(episode.finishes.size()),
                     has_kestrels(record) ? format_count(episode.updates) : "-",
                     fmt::format("{:.1f}", episode.cpu_seconds),
                     fmt::format("{:.2f}", episode.cpu_until_clean), remark});
  }
  return table;
}

Table last_router_table(const Record& record) {
  Table table{{"event", "last router", "after"}};
  for (const Episode& episode : record.episodes) {
    if (episode.last_router.empty()) continue;
    const SessionChange& change = episode.awaited;
    std::string after = "its neighbors' updates alone";
    if (episode.avoided_link > std::max({0.0, change.at, episode.lacked_link})) {
      after = fmt::format("a link was still poor at {:.3f} s", episode.avoided_link);
    } else if (change.at >= 0) {
      after = fmt::format("{}'s session with {} was {} at {:.3f} s", change.router, change.neighbor,
                          change.state, change.at);
      if (!change.reason.empty()) after += fmt::format(": {:?}", change.reason);
    } else if (episode.lacked_link > 0) {
      after = fmt::format("a link was still out of use at {:.3f} s", episode.lacked_link);
    }
    table.push_back({episode.label, episode.last_router, after});
  }
  return table;
}

Table figure_table(const Record& record) {
  std::uint64_t routes = 0;
  for (const Check& check : record.checks) routes += check.routes;
  Table table{
      {"routes checked",
       fmt::format("{} in {} checks", format_count(routes), record.checks.size())},
      {"sessions reset without cause", format_count(record.findings.count(Flaw::healthy_reset))},
      {"links suspected without cause", format_count(record.findings.count(Flaw::false_suspicion))},
      {"withdrawals of last resort", format_count(record.last_resort_withdrawals)},
      {"CPU", fmt::format("{:.1f} s", record.cpu_seconds)}};
  if (record.longest_search > 0) {
    table.push_back(
        {"search for late routes",
         fmt::format("may miss one that was under {:.1f} s late", record.longest_search)});
  }
  add_forwarding_figures(record, table);
  if (has_kestrels(record)) {
    table.push_back({"updates sent by kestrel", format_count(record.updates)});
    table.push_back({"latest keepalive", fmt::format("{:.0f} ms", record.latest_keepalive_ms)});
  }
  for (const auto& [make, used] : record.usage) {
    table.push_back({fmt::format("memory of {} (PSS)", make),
                     fmt::format("{} at the peak; median {} a daemon after the cold start",
                                 format_bytes(static_cast<double>(used.peak_memory)),
                                 format_bytes(static_cast<double>(median_memory(used))))});
  }
  if (record.hosts > 1) {
    table.push_back(
        {"sent between hosts", format_bytes(static_cast<double>(record.bytes_between_hosts))});
  }
  return table;
}

std::string describe_exchange(const Record& record) {
  return fmt::format("{} routers in {} members, {} sessions, {} prefixes; hold time {} s{}{}{}",
                     format_count(record.routers), format_count(record.members),
                     format_count(record.sessions), format_count(record.prefixes),
                     record.hold_seconds, record.bfd ? ", BFD" : "",
                     record.plain ? ", plain BGP" : "",
                     record.hosts > 1 ? fmt::format("; {} hosts", record.hosts) : "");
}

std::optional<double> detection_of(const Episode& episode) {
  return episode.detection < 0 ? std::nullopt : std::optional{episode.detection};
}

std::optional<double> repair_of(const Episode& episode) {
  if (episode.detection < 0) return std::nullopt;
  return std::max(0.0, episode.clean() - episode.detection);
}

std::uint64_t median_memory(const Usage& usage) {
  auto sizes = usage.settled_memory;
  std::ranges::sort(sizes);
  return sizes.empty() ? 0 : sizes[sizes.size() / 2];
}

std::string format_bytes(double bytes) {
  const double mebibytes = bytes / (1 << 20);
  return mebibytes < 1024 ? fmt::format("{:.1f} MiB", mebibytes)
                          : fmt::format("{:.2f} GiB", mebibytes / 1024);
}

std::string format_count(std::uint64_t count) {
  return fmt::format("{}", fmt::group_digits(count));
}

}  // namespace kestrel::lab
