#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "lab/check/findings.hpp"
#include "lab/report/load.hpp"
#include "lab/support/wall_clock.hpp"

// What a run saw. With several hosts each keeps a record of its own routers, and they are merged.

namespace kestrel::lab {

// The time for which routers had no route to prefixes that they reached before and after.
struct Harm {
  std::size_t routers = 0;    // that could tell
  double router_seconds = 0;  // one is a whole table missing from one router for a second
  double longest_gap = 0;

  Harm& operator+=(const Harm& more);
};

// A session that came up or went out of use at one of its ends.
struct SessionChange {
  double at = -1;  // seconds into the episode; negative if there was none
  std::string router;
  std::string neighbor;
  std::string state;  // "up", "suspect" or "down"
  std::string reason;
};

// What any BGP must do to get from one stable state to the next.
struct LeastWork {
  std::uint64_t route_changes = 0;
  std::uint64_t prefixes = 0;  // announced or withdrawn, on all sessions
  std::uint64_t sends = 0;     // the session ends that carry any of those

  // For other prefixes, which the same sends may carry.
  LeastWork& operator+=(const LeastWork& more);
};

// The cold start, or an event and what followed it up to the next check or fault.
struct Episode {
  std::size_t step = 0;  // the same on every host; 0 for the cold start
  std::string label;
  UnixTime started = 0;
  bool checked = false;  // false if another fault came first
  // For each router that changed a route, the seconds until its last change.
  std::vector<float> finishes;
  std::string last_router;  // the one that took longest
  SessionChange awaited;    // the last one that made its router change routes
  double detection = -1;    // seconds until the last lost link was out of use; negative if none was
  std::uint64_t updates = 0;
  std::uint64_t prefixes_sent = 0;
  std::uint64_t fewest_updates = 0;  // for the withdrawal of one prefix, the floor; else 0
  double cpu_seconds = 0;
  double cpu_until_clean = 0;
  Harm harm;
  std::uint64_t last_resort_withdrawals = 0;
  std::uint64_t false_suspicions = 0;
  // For at least so many seconds, a router that went on to change routes lacked a link that it then
  // got. A suspect link returns without any change of its session, so only polls can tell.
  double lacked_link = 0;
  double avoided_link = 0;      // likewise, until a link was no longer poor
  std::vector<HostLoad> loads;  // one for each record merged
  RouterLoad last_load;
  std::vector<Stretch> holds;                   // in which some daemon slept with work pending
  std::map<std::size_t, LeastWork> least_work;  // by host, which each count a share of the prefixes

  [[nodiscard]] double clean() const;
};

struct Check {
  std::size_t step = 0;
  std::size_t routers_expected = 0;  // on all hosts
  std::size_t routers = 0;
  std::uint64_t routes = 0;
  double convergence = 0;  // seconds from the last event to the last change of any route
  double duration = 0;     // seconds spent reading tables
  // With real forwarding:
  std::uint64_t probes = 0;
  std::uint64_t delivered = 0;
  double longest_outage = 0;  // seconds, since the check before
};

struct Sample {
  UnixTime at = 0;
  std::uint64_t updates = 0;  // so far
  std::uint64_t changes = 0;  // so far
  std::uint64_t memory = 0;
};

// The daemons of one make. Memory is PSS, in bytes.
struct Usage {
  std::uint64_t peak_memory = 0;
  std::vector<std::uint64_t> settled_memory;  // of each daemon, after the cold start
};

struct Record {
  std::string scenario;
  std::uint64_t digest = 0;
  std::size_t routers = 0;
  std::size_t members = 0;
  std::size_t sessions = 0;
  std::size_t prefixes = 0;
  std::size_t checks_planned = 0;
  unsigned hold_seconds = 0;
  bool bfd = false;
  bool plain = false;
  bool equal_shares = false;
  std::size_t hosts = 1;
  std::size_t host = 0;
  UnixTime began = 0;     // the exchange
  UnixTime launched = 0;  // this host's lab, which may have joined late

  std::vector<Episode> episodes;
  std::vector<Check> checks;
  Findings findings;
  std::uint64_t sessions_lost = 0;  // on purpose
  std::uint64_t restarts = 0;
  double longest_search = 0;  // for late routes, in seconds past promise 2's deadline

  std::uint64_t updates = 0;
  std::uint64_t last_resort_withdrawals = 0;
  double cpu_seconds = 0;  // without what reading the tables took
  double latest_keepalive_ms = 0;
  std::uint64_t bytes_between_hosts = 0;
  std::map<std::string, Usage> usage;          // by make
  std::vector<std::vector<Sample>> timelines;  // one for each record merged

  [[nodiscard]] bool passed() const { return findings.empty(); }
  [[nodiscard]] std::uint64_t peak_memory() const;
};

void save_record(const Record& record, const std::filesystem::path& file);
Record load_record(const std::filesystem::path& file);

// The record of the whole exchange. A router that no record covers at a check is a finding.
Record merge_records(std::vector<Record> records);

}  // namespace kestrel::lab
