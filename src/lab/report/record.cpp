#include "lab/report/record.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {

// NOLINTBEGIN(misc-use-internal-linkage): the library finds these by argument-dependent look-up.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Findings::Entry, count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Findings, entries)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Harm, routers, router_seconds, longest_gap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SessionChange, at, router, neighbor, state, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counters, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadCurve, times, totals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostLoad, host, cores, curve)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RouterLoad, host, sessions, curve)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stretch, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LeastWork, route_changes, prefixes, sends)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Episode, step, label, started, checked, finishes, detection,
                                   updates, prefixes_sent, fewest_updates, cpu_seconds,
                                   cpu_until_clean, harm, last_resort_withdrawals, false_suspicions,
                                   last_router, awaited, loads, last_load, holds, least_work,
                                   lacked_link, avoided_link)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Check, step, routers_expected, routers, routes, convergence,
                                   duration, probes, delivered, longest_outage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, at, updates, changes, memory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Usage, peak_memory, settled_memory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, scenario, digest, routers, members, sessions, prefixes,
                                   checks_planned, hold_seconds, bfd, hosts, host, began, launched,
                                   episodes, checks, findings, sessions_lost, restarts, updates,
                                   cpu_seconds, latest_keepalive_ms, longest_search,
                                   bytes_between_hosts, usage, timelines, plain, equal_shares,
                                   last_resort_withdrawals)
// NOLINTEND(misc-use-internal-linkage)

namespace {

// Earlier versions wrote only some of these, or none.
nlohmann::json with_later_fields(nlohmann::json record) {
  record.emplace("plain", false);
  record.emplace("equal_shares", false);
  record.emplace("last_resort_withdrawals", 0);
  for (auto& episode : record.at("episodes")) {
    episode.emplace("cpu_until_clean", episode.at("cpu_seconds"));
    episode.emplace("harm", Harm{});
    episode.emplace("last_resort_withdrawals", 0);
    episode.emplace("false_suspicions", 0);
    episode.emplace("last_router", "");
    episode.emplace("awaited", SessionChange{});
    episode.emplace("lacked_link", 0);
    episode.emplace("avoided_link", 0);
    episode.emplace("last_load", RouterLoad{});
    for (const char* list : {"loads", "holds", "least_work"}) {
      episode.emplace(list, nlohmann::json::array());
    }
  }
  return record;
}

}  // namespace

Harm& Harm::operator+=(const Harm& more) {
  routers += more.routers;
  router_seconds += more.router_seconds;
  longest_gap = std::max(longest_gap, more.longest_gap);
  return *this;
}

LeastWork& LeastWork::operator+=(const LeastWork& more) {
  route_changes += more.route_changes;
  prefixes += more.prefixes;
  sends = std::max(sends, more.sends);
  return *this;
}

double Episode::clean() const { return finishes.empty() ? 0 : std::ranges::max(finishes); }

std::uint64_t Record::peak_memory() const {
  std::uint64_t total = 0;
  for (const auto& [make, used] : usage) total += used.peak_memory;
  return total;
}

void save_record(const Record& record, const std::filesystem::path& file) {
  replace_file(
      file, nlohmann::json(record).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

Record load_record(const std::filesystem::path& file) {
  try {
    return with_later_fields(nlohmann::json::parse(read_file(file))).get<Record>();
  } catch (const nlohmann::json::exception& error) {
    refuse("{} is not a record of a run: {}", file.string(), error.what());
  }
}

}  // namespace kestrel::lab
