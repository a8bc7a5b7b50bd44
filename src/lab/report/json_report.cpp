#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/report/report.hpp"
#include "lab/report/time_use.hpp"

namespace kestrel::lab {
namespace {

using Json = nlohmann::ordered_json;

Json seconds(std::optional<double> value) {
  return value ? Json(std::round(*value * 1e4) / 1e4) : Json();
}

Json session_change(const SessionChange& change) {
  if (change.at < 0) return {};
  return {{"at_s", seconds(change.at)},
          {"router", change.router},
          {"neighbor", change.neighbor},
          {"state", change.state},
          {"reason", change.reason}};
}

Json parts_by_name(const Parts& parts) {
  Json object;
  for (const auto& [name, amount] : parts) object[name] = seconds(amount);
  return object;
}

// Every field is there, and null if it is not known.
Json time_fields(const Record& record, const Episode& episode) {
  const auto measured = time_use(record, episode);
  const TimeUse use = measured.value_or(TimeUse{});
  const auto if_known = [](bool is_known, const Json& value) { return is_known ? value : Json(); };
  const LeastWork least = use.least.value_or(LeastWork{});
  return {{"half_s", if_known(measured.has_value(), seconds(use.half))},
          {"ninety_s", if_known(measured.has_value(), seconds(use.ninety))},
          {"limit_s", use.limit ? Json(*use.limit) : Json()},
          {"least_work", if_known(use.least.has_value(), {{"route_changes", least.route_changes},
                                                          {"prefixes_sent", least.prefixes},
                                                          {"sends", least.sends}})},
          {"cores", if_known(use.core_count > 0, use.core_count)},
          {"core_shares", parts_by_name(use.cores)},
          {"daemon_shares", parts_by_name(use.daemons)},
          {"turns", seconds(use.turns)},
          {"mean_running_s", if_known(use.turns.has_value(), seconds(use.mean_running))},
          {"last_running_s", if_known(use.turns.has_value(), seconds(use.last_running))},
          {"last_host", if_known(use.turns.has_value(), episode.last_load.host)},
          {"waited_for", measured ? Json(use.waited_for()) : Json()},
          {"waits_s", parts_by_name(use.waits)}};
}

Json episodes(const Record& record) {
  Json list = Json::array();
  for (const Episode& episode : record.episodes) {
    const Harm& harm = episode.harm;
    list.push_back(
        {{"event", episode.label},
         {"at_s", seconds(episode.started - record.began)},
         {"checked", episode.checked},
         {"clean_s", seconds(episode.clean())},
         {"detection_s", seconds(detection_of(episode))},
         {"repair_s", seconds(repair_of(episode))},
         {"routers_changed", episode.finishes.size()},
         {"last_router", episode.last_router.empty() ? Json() : Json(episode.last_router)},
         {"awaited_session", session_change(episode.awaited)},
         {"updates", episode.updates},
         {"updates_floor", episode.fewest_updates > 0 ? Json(episode.fewest_updates) : Json()},
         {"prefixes_sent", episode.prefixes_sent},
         {"cpu_s", seconds(episode.cpu_seconds)},
         {"cpu_until_clean_s", seconds(episode.cpu_until_clean)},
         {"harm_router_s", harm.routers > 0 ? seconds(harm.router_seconds) : Json()},
         {"longest_gap_s", harm.routers > 0 ? seconds(harm.longest_gap) : Json()},
         {"harm_routers", harm.routers},
         {"last_resort_withdrawals", episode.last_resort_withdrawals},
         {"false_suspicions", episode.false_suspicions}});
    list.back().update(time_fields(record, episode));
  }
  return list;
}

}  // namespace

std::string json_report(const Record& record) {
  Json report{
      {"scenario", record.scenario},
      {"passed", record.passed()},
      {"routers", record.routers},
      {"members", record.members},
      {"sessions", record.sessions},
      {"prefixes", record.prefixes},
      {"hosts", record.hosts},
      {"hold_s", record.hold_seconds},
      {"bfd", record.bfd},
      {"plain", record.plain},
      {"equal_shares", record.equal_shares},
      {"cold_start_s", record.episodes.empty() ? Json() : seconds(record.episodes[0].clean())},
      {"healthy_resets", record.findings.count(Flaw::healthy_reset)},
      {"false_suspicions", record.findings.count(Flaw::false_suspicion)},
      {"last_resort_withdrawals", record.last_resort_withdrawals},
      {"updates", record.updates},
      {"cpu_s", seconds(record.cpu_seconds)},
      {"peak_memory_bytes", record.peak_memory()},
      {"longest_search_s", seconds(record.longest_search)},
      {"latest_keepalive_ms", record.latest_keepalive_ms},
      {"bytes_between_hosts", record.bytes_between_hosts},
      {"limit_rule", limit_rule()},
      {"events", episodes(record)},
      {"findings", Json::array()}};
  for (const auto& [make, used] : record.usage) {
    report["makes"][make] = {{"daemons", used.settled_memory.size()},
                             {"peak_memory_bytes", used.peak_memory},
                             {"median_memory_bytes", median_memory(used)}};
  }
  for (const Check& check : record.checks) {
    report["checks"].push_back({{"routers", check.routers},
                                {"routes", check.routes},
                                {"convergence_s", seconds(check.convergence)},
                                {"reading_s", seconds(check.duration)}});
    if (check.probes == 0) continue;
    report["checks"].back().update({{"probes", check.probes},
                                    {"delivered", check.delivered},
                                    {"longest_outage_s", seconds(check.longest_outage)}});
  }
  for (const Verdict& verdict : verdicts(record)) {
    report["promises"][std::to_string(verdict.promise)] = verdict.outcome;
  }
  for (const auto& [flaw, entry] : record.findings.entries) {
    report["findings"].push_back(
        {{"kind", meaning_of(flaw).name}, {"count", entry.count}, {"examples", entry.examples}});
  }
  return report.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace kestrel::lab
