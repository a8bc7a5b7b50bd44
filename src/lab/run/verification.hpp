#pragma once

#include <atomic>

#include "lab/check/table_check.hpp"
#include "lab/check/table_digest.hpp"
#include "lab/run/session_audit.hpp"

namespace kestrel::lab {

// One check of this host's routers. Nothing tells from outside that the last message has arrived,
// so it goes in rounds: a router is right once its table matched and has not changed since.
class Verification {
 public:
  // `since` is the time of the last event. A lost session must have ended at both ends, or without
  // `awaits_expiry` at least be suspect.
  Verification(Exchange& exchange, UnixTime since, bool awaits_expiry);

  // Whether the statuses give any hope that a round would pass.
  [[nodiscard]] bool looks_final() const;
  [[nodiscard]] std::string progress() const;
  [[nodiscard]] UnixTime last_activity() const;
  [[nodiscard]] UnixTime last_change() const;

  // Works out the right tables. That takes every core, so call it once the routers look final, and
  // before the first round. They may then look final no longer.
  void solve();
  // Reads the tables not known to be right, and returns whether all now are. One whose turn comes
  // after the deadline stays unchecked.
  bool round(UnixTime deadline = std::numeric_limits<UnixTime>::infinity());

  // Of the latest round. Loops and leaks are never allowed, so those of every round count.
  [[nodiscard]] Findings findings(const std::set<RouterIndex>& restarted) const;
  [[nodiscard]] const SessionStatuses& sessions() const { return sessions_; }
  [[nodiscard]] bool awaits_expiry() const { return awaits_expiry_; }
  [[nodiscard]] Check summary() const;

 private:
  struct Result {
    std::optional<std::uint64_t> changes;  // the router's count when it was read
    std::uint64_t routes = 0;
    Findings findings;
  };

  [[nodiscard]] bool looks_final(RouterIndex router) const;
  [[nodiscard]] bool is_right(RouterIndex router) const;
  void read_table(RouterIndex router, UnixTime deadline);
  [[nodiscard]] Findings session_findings() const;
  [[nodiscard]] std::string_view fault_of(const SessionStatus& status, const Link& link,
                                          RouterIndex router) const;

  Exchange& exchange_;
  const Monitor& monitor_;
  const Scenario& scenario_;
  UnixTime since_;
  bool awaits_expiry_;
  // Tables are read while lost sessions are only suspect, and again if their end changes a route.
  bool has_seen_right_tables_ = false;
  std::optional<Oracle> oracle_;
  std::optional<TableDigests> digests_;
  std::optional<Latitude> latitude_;  // while a link is lossy
  PathRules rules_;
  std::vector<RouterIndex> routers_;
  std::vector<std::size_t> usable_sessions_;  // of each router
  std::vector<std::size_t> lossy_sessions_;   // of those
  std::vector<Result> results_;
  std::atomic<std::size_t> routes_compared_ = 0;  // one by one, in this round
  Findings forbidden_;
  ForwardingResult forwarding_;
  SessionStatuses sessions_;
  double reading_seconds_ = 0;
};

}  // namespace kestrel::lab
