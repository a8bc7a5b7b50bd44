#include "shell/control/commands/status.hpp"

#include <net/if.h>

#include "shell/control/text/record.hpp"
#include "shell/io/tcp_ao.hpp"

namespace kestrel::control {
namespace {

double in_milliseconds(Duration duration) {
  return static_cast<double>(duration / std::chrono::microseconds{1}) / 1000;
}

Record text_or_null(const char* text) { return text == nullptr ? Record{} : Record(text); }

// Scripts must still see when the session is up again, which is before its stale routes have gone.
const char* state_of(const Neighbor& neighbor) {
  if (neighbor.is_restarting() && !neighbor.is_established()) return "restarting";
  return to_string(neighbor.session().state(Clock::now()));
}

// Nothing is tried on an unnumbered link that does not exist, so its session has no error.
std::string last_error_of(const Neighbor& neighbor) {
  if (!neighbor.config().session.keys.empty() && !tcp_ao::is_supported())
    return tcp_ao::unsupported;
  if (!lacks_its_interface(neighbor)) return neighbor.session().last_error();
  return "this host has no interface " + neighbor.config().session.interface;
}

Record key_in_use_with(const Neighbor& neighbor) {
  const Connection* connection = neighbor.session().established();
  if (connection == nullptr || neighbor.config().session.keys.empty()) return {};
  const std::optional<std::uint8_t> id = connection->key_in_use();
  return id ? Record(*id) : Record{};
}

Record codes_of(LinkFaults faults) {
  Record codes = Record::array();
  for (const LinkFault fault : all_link_faults) {
    if (faults.has(fault)) codes.push_back(code_of(fault));
  }
  return codes;
}

Record neighbor_record(const Neighbor& neighbor, const std::vector<std::size_t>& backlogs) {
  const SessionConfig& config = neighbor.config().session;
  const std::optional<Prefix>& range = neighbor.config().range;
  const NeighborHistory& history = neighbor.history();
  const Session& session = neighbor.session();
  const RestartHelp* help = neighbor.restart_help();
  const std::optional<Seconds> restart_in = session.restart_in(Clock::now());
  const std::optional<float> loss = neighbor.quality().loss();
  return {
      {"name", neighbor.config().name},
      {"description", neighbor.config().description},
      {"address", to_string(config.address)},
      {"range", range ? Record(to_string(*range)) : Record{}},
      {"interface", config.interface.empty() ? Record{} : Record(config.interface)},
      {"port", config.port},
      {"asn", neighbor.asn() == Asn{} ? Record{} : Record(neighbor.asn())},
      {"relationship", to_string(config.relationship)},
      {"state", state_of(neighbor)},
      {"enabled", session.is_enabled()},
      {"restart_in_s", restart_in ? Record(restart_in->count()) : Record{}},
      {"draining", neighbor.is_draining()},
      {"bfd", text_or_null(neighbor.bfd_state())},
      {"key", key_in_use_with(neighbor)},
      {"suspect", neighbor.is_suspect()},
      {"suspect_reason", text_or_null(neighbor.suspect_reason())},
      {"suspicions", history.suspicions},
      {"last_suspect_ns", history.last_suspect ? Record(unix_ns(history.last_suspect)) : Record{}},
      {"poor", neighbor.is_poor()},
      {"faults", codes_of(neighbor.quality().faults())},
      {"loss", loss ? Record(std::round(*loss * 1e4) / 1e4) : Record{}},
      {"received", neighbor.received()},
      {"accepted", neighbor.accepted()},
      {"stale", neighbor.stale()},
      {"stale_until_ns", help != nullptr ? Record(unix_ns(help->until)) : Record{}},
      {"graceful_restarts", history.graceful_restarts},
      {"advertised", neighbor.advertised()},
      {"backlog", neighbor.is_established() ? backlogs[neighbor.slot()] : 0},
      {"established_count", history.established_count},
      {"flaps", history.established_count - (neighbor.is_established() ? 1 : 0)},
      {"last_up_ns", unix_ns(history.last_up)},
      {"last_down_ns", unix_ns(history.last_down)},
      {"updates_received", history.updates_received},
      {"updates_sent", history.sent.updates},
      {"last_error", last_error_of(neighbor)}};
}

Record names_of(PerFamily<bool> families) {
  Record names = Record::array();
  for (const Family family : all_families) {
    if (families[family]) names.push_back(to_string(family));
  }
  return names;
}

Record connection_record(const Connection& connection) {
  const Agreement& agreement = connection.agreement;
  return {{"id", to_string(agreement.theirs.id)},
          {"local", to_string(connection.link.local)},
          {"remote", to_string(connection.link.remote)},
          {"hold_time", agreement.hold_time.count()},
          {"families", names_of(agreement.families)},
          {"four_byte_as", agreement.dialect.four_byte_as},
          {"extended_messages", agreement.theirs.extended_messages},
          {"route_groups", agreement.catalogs},
          {"add_path_receive", names_of(agreement.dialect.path_ids)},
          {"add_path_send", names_of(agreement.sent_with_path_ids())},
          {"flowspec",
           names_of({agreement.has_flowspec(Family::ipv4), agreement.has_flowspec(Family::ipv6)})},
          {"round_trip_ms", in_milliseconds(connection.round_trip())}};
}

Record detailed_record(const Neighbor& neighbor, const std::vector<std::size_t>& backlogs) {
  Record record = neighbor_record(neighbor, backlogs);
  record["send_backup"] = neighbor.config().send_backup;
  record["max_prefixes"] = prefix_limit(neighbor.config());
  for (const Family family : all_families) {
    record[fmt::format("received_{}", to_string(family))] = neighbor.received_of(family);
    if (const auto limit = neighbor.config().max_prefixes_of[family]) {
      record[fmt::format("max_prefixes_{}", to_string(family))] = *limit;
    }
  }
  if (const Connection* connection = neighbor.session().established()) {
    record.update(connection_record(*connection));
    record["restarts_gracefully"] = connection->agreement.theirs.restarts_gracefully();
    record["helps_us_restart"] = neighbor.helps_us_restart();
  }
  return record;
}

// In slices, which are about what the socket takes. One that is removed meanwhile is left out.
Answer describe_neighbors(const Router& router, bool has_details, bool json) {
  std::vector<std::pair<Slot, std::string>> left;
  for (const auto& neighbor : std::views::reverse(router.neighbors()))
    left.emplace_back(neighbor->slot(), neighbor->config().name);
  return [&router, has_details, json, left = std::move(left),
          backlogs = router.output().backlogs()](std::string& out, Instant now) mutable -> Resume {
    for (; !left.empty(); left.pop_back()) {
      if (out.size() >= 4 * bytes_in_a_slice) return now;
      const Neighbor* neighbor = router.neighbor_at(left.back().first);
      if (neighbor == nullptr || neighbor->config().name != left.back().second) continue;
      backlogs.resize(std::max<std::size_t>(backlogs.size(), neighbor->slot() + 1));
      out += describe((has_details ? detailed_record : neighbor_record)(*neighbor, backlogs), json);
      if (!json && left.size() > 1) out += '\n';
    }
    return finished;
  };
}

}  // namespace

bool lacks_its_interface(const Neighbor& neighbor) {
  const std::string& link = neighbor.config().session.interface;
  return !link.empty() && !neighbor.is_established() && if_nametoindex(link.c_str()) == 0 &&
         errno == ENODEV;
}

Answer show_summary(const Router& router, const ChangeTracker& tracker, const DaemonHooks& daemon,
                    Request& request) {
  request.expect_end();
  NeighborHistory total;
  std::size_t established = 0;
  std::size_t suspect_links = 0;
  std::size_t poor_links = 0;
  Duration latest_keepalive{};
  for (const auto& neighbor : router.neighbors()) {
    established += neighbor->is_established() ? 1 : 0;
    suspect_links += neighbor->is_suspect() ? 1 : 0;
    poor_links += neighbor->is_poor() && neighbor->is_established() ? 1 : 0;
    total.suspicions += neighbor->history().suspicions;
    total.updates_received += neighbor->history().updates_received;
    total.sent.updates += neighbor->history().sent.updates;
    total.sent.prefixes += neighbor->history().sent.prefixes;
    latest_keepalive = std::max(latest_keepalive, neighbor->session().latest_keepalive());
  }
  Record summary{{"asn", router.config().asn},
                 {"id", to_string(router.config().id)},
                 {"neighbors", router.neighbors().size()},
                 {"established", established},
                 {"suspect_links", suspect_links},
                 {"poor_links", poor_links},
                 {"suspicions", total.suspicions},
                 {"routes", router.route_count()},
                 {"changes", router.change_count()},
                 {"settled", daemon.is_settled()},
                 {"recovering", router.is_recovering()},
                 {"started_ns", unix_ns(daemon.started)},
                 {"last_reload_ns", unix_ns(daemon.reload_status().last_applied)},
                 {"confirm_by_ns", unix_ns(daemon.reload_status().confirm_by)},
                 {"last_change_ns", unix_ns(tracker.last_change())},
                 {"last_tracked_change_ns", unix_ns(tracker.last_tracked_change())},
                 {"updates_received", total.updates_received},
                 {"updates_sent", total.sent.updates},
                 {"prefixes_sent", total.sent.prefixes},
                 {"last_resort_withdrawals", router.output().last_resort_withdrawals()},
                 {"latest_keepalive_ms", in_milliseconds(latest_keepalive)}};
  if (const KernelTable* kernel = router.kernel()) {
    const KernelTable::Counts counts = kernel->counts(router.route_count());
    summary.update({{"kernel_routes", counts.routes},
                    {"kernel_behind", counts.behind},
                    {"kernel_refused", counts.refused},
                    {"kernel_leftovers", kernel->leftovers()},
                    {"forwarding", names_of(router.settings().forwards)}});
  }
  return answer_with(describe(summary, request.json));
}

Answer show_neighbors(const Router& router, Request& request) {
  const bool has_details = request.take_flag("--details");
  request.expect_end();
  if (has_details || request.json) return describe_neighbors(router, has_details, request.json);
  const std::initializer_list<Heading> columns{{"NEIGHBOR", "name"},
                                               {"AS", "asn"},
                                               {"RELATIONSHIP", "relationship"},
                                               {"STATE", "state"},
                                               {"CHANGED", "since_ns"},
                                               {"FLAPS", "flaps"},
                                               {"RECEIVED", "received"},
                                               {"ACCEPTED", "accepted"},
                                               {"ADVERTISED", "advertised"},
                                               {"BACKLOG", "backlog"},
                                               {"LAST ERROR", "last_error"}};
  const std::vector<std::size_t> backlogs = router.output().backlogs();
  std::vector<Record> rows;
  for (const auto& neighbor : router.neighbors()) {
    Record record = neighbor_record(*neighbor, backlogs);
    record["since_ns"] = std::max(record["last_up_ns"], record["last_down_ns"]).get<std::int64_t>();
    if (const NeighborConfig& config = neighbor->config(); !config.description.empty()) {
      record["name"] = fmt::format("{} ({})", config.name, config.description);
    }
    if (neighbor->is_poor() && neighbor->is_established()) {
      record["state"] = "poor";
      record["last_error"] = neighbor->quality().reason();
    }
    if (neighbor->is_draining()) {
      record["state"] = neighbor->is_established()
                            ? "draining"
                            : record["state"].get<std::string>() + ", drained";
    }
    if (neighbor->is_restarting()) record["state"] = "restarting";
    if (neighbor->is_suspect()) {
      record["state"] = "suspect";
      record["since_ns"] = record["last_suspect_ns"];
      record["last_error"] = record["suspect_reason"];
    }
    if (!neighbor->session().is_enabled()) record["state"] = "disabled";
    if (!record["key"].is_null()) {
      record["state"] =
          fmt::format("{}, key {}", record["state"].get<std::string>(), record["key"].get<int>());
    }
    Record& row = rows.emplace_back();  // whole records would take several times the memory
    for (const Heading& column : columns) row[column.field] = std::move(record[column.field]);
  }
  return answer_with(tabulate(rows, columns, /*json=*/false));
}

Answer show_neighbor(const Router& router, Request& request) {
  const Neighbor& neighbor = neighbor_in(router, request.take("NEIGHBOR"));
  request.expect_end();
  return answer_with(describe(detailed_record(neighbor, router.output().backlogs()), request.json));
}

}  // namespace kestrel::control
