#pragma once

#include <random>

#include "core/import/live_routes.hpp"
#include "core/output/export_policy.hpp"

namespace kestrel {

class FirstTables;
class LearnedConditions;
class Neighbor;
class NetworkView;
class Roster;
class Router;
struct HostFindings;
struct RouterParts;

// Turns the [[originate]] tables into live routes, and hides the routes inside aggregates.
//
// A neighbor lacks the routes inside an aggregate only while it holds the aggregate, is about to be
// sent it, or there are no such routes. So they go after the aggregate has come, and return before
// it goes; and an aggregate that comes and goes with its last specific changes no export rule.
class ConditionalRoutes {
 public:
  ConditionalRoutes(RouterParts& parts, const Roster& roster, std::uint64_t seed);
  ConditionalRoutes(const ConditionalRoutes&) = delete;
  ConditionalRoutes& operator=(const ConditionalRoutes&) = delete;
  ConditionalRoutes(ConditionalRoutes&&) = delete;
  ConditionalRoutes& operator=(ConditionalRoutes&&) = delete;
  ~ConditionalRoutes();

  // Call once the router's settings are the new ones. `host` may be null.
  void reconfigure(const NetworkView* host, Instant now);
  void follow_host(const NetworkView& host, Instant now);
  // Call after a start that is neither graceful nor an upgrade.
  void await_first_tables(const Router& router, Instant now);
  // Call before the table's turn.
  void run(Instant now) {
    if (conditions_ || !leaving_.empty()) advance(now);
  }
  // Call after it.
  [[nodiscard]] Instant next_run(Instant now) const;
  // The table has changed since run().
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] bool is_settled() const { return !is_about_to_change() && !needs_review_; }
  [[nodiscard]] bool has_leaving_routes() const { return !leaving_.empty(); }
  [[nodiscard]] bool is_about_to_change() const {
    return has_news() || !leaving_.empty() || !pauses_.empty() || first_tables_;
  }
  // For a handover: the aggregates whose specifics each neighbor lacks. Update their profiles after
  // a change.
  [[nodiscard]] std::map<Slot, std::set<Prefix>>& hidden() { return hidden_; }
  // What each table that lists the prefix waits for.
  [[nodiscard]] std::vector<std::string> unmet_conditions(const Prefix& prefix) const;

 private:
  void advance(Instant now);
  void judge(Instant now);
  [[nodiscard]] bool holds_back(std::size_t table, Instant now);
  [[nodiscard]] bool lacks_tables() const;
  void follow_first_tables(Instant now);
  void end_leaves(Instant now);
  [[nodiscard]] std::vector<Prefix> standing_aggregates() const;
  void review_hiding(Instant now);
  [[nodiscard]] bool may_hide(const Prefix& aggregate, Slot slot, bool is_hidden);
  void hide(Slot slot, ExportProfile& profile);

  RouterParts& parts_;
  const Roster& roster_;
  std::minstd_rand random_;
  std::unique_ptr<HostFindings> host_;
  std::unique_ptr<LearnedConditions> conditions_;  // null unless a table needs them
  LiveRouteMap aggregates_;                        // all that may hide their specifics
  std::set<Prefix> wanted_aggregates_;
  std::vector<Prefix> standing_;             // those of them that were installed at the last review
  std::map<Prefix, Instant> leaving_;        // aggregates that wait for their specifics, until then
  std::map<Slot, std::set<Prefix>> hidden_;  // the aggregates whose specifics a neighbor lacks
  std::set<std::size_t> announcing_;         // tables
  std::map<std::size_t, Instant> pauses_;    // of tables that gave way to another router's
  std::unique_ptr<FirstTables> first_tables_;  // while they are awaited
  Instant first_tables_due_;
  bool lacked_tables_ = false;
  bool needs_review_ = false;
  bool owes_look_ = false;
  Instant next_review_;
};

}  // namespace kestrel
