#pragma once

#include <fmt/format.h>

#include <map>

#include "check/periods.hpp"

namespace history {

enum class Rule : std::uint8_t {
  own_network_in_path,
  late_withdrawal,
  route_outlives_offer,
  late_convergence,
  wrong_final_table,
  wrong_final_advertisement,
  wrong_kernel_table,
  session_missing,
  not_installed,
  forbidden_export,
  route_from_before_crash,
  path_hidden,
  not_transparent,
  command_ignored,
  announcement_outlasts,
  worse_route_installed,
  needless_withdrawal,
  backup_withheld,
  internal_neighbor_kept_waiting,
  needless_repeat,
  wrong_attributes,
  healthy_session_reset,
  slow_detection,
  slow_suspicion,
  false_suspicion,
  slow_redial,
  never_settled,
  daemon_died,
  wrong_catalog_offer,
  catalog_protocol,
  catalog_leak,
  malformed,
};

// The worst case of each is reported.
enum class Figure : std::uint8_t {
  withdrawal_after_loss,
  withdrawal_after_change,
  backup_withheld,
  gap_at_internal_neighbor,
  detection,
  convergence,
  cold_start,
  silence,
  redial,
  relay_lateness,
};

// How much there was to judge: a rule that nothing exercised has not been shown to hold.
enum class Tally : std::uint8_t {
  messages,
  catalog_messages,
  catalogs_named,
  catalogs_forgotten,
  questions,
  answers,
  markers,
  advertisements,
  advertised_by_name,
  withdrawals_after_loss,
  last_resorts,
  backups_withheld,
  backups_withheld_for_long,
  gaps_at_internal_neighbors,
  looped_offers,
  looped_by_second_number,
  reflected,
  served,
  served_in_place_of_best,
  commands,
  renewals,
  leases_ended,
  announcements_ended,
  blackholes_sent,
  sampled_tables,
  final_tables,
  kernel_tables,
  shared_kernel_routes,
  discard_routes,
  table_routes,
  restarts,
  restarts_helped,
  sessions_established,
  sessions_lost,
  short_faults_survived,
  cuts_with_bfd,
  cut_links_sampled,
  origination_changes,
  checkpoints,
};

class Findings {
 public:
  // `describe` is called only for what is kept.
  void broke(Rule rule, Millis time, const auto& describe) {
    if (policy_unknown_.contains(time) && depends_on_policy(rule)) return;
    Breach& breach = breaches_[rule];
    if (++breach.count <= examples_kept) breach.examples.emplace(time, describe());
  }
  void measure(Figure figure, Millis value, Millis time, const auto& describe) {
    Worst& worst = worst_.at(std::to_underlying(figure));
    if (value > worst.value) worst = {value, time, describe()};
  }
  void count(Tally tally, std::size_t more = 1) { tallies_.at(std::to_underlying(tally)) += more; }
  void count_fault(const std::string& kind) { ++faults_[kind]; }
  // Rules that depend on a router's filters are not judged while those change.
  // Only at a route server can a rule allow what would otherwise be forbidden.
  void set_policy_unknown(Periods periods, bool is_route_server) {
    policy_unknown_ = std::move(periods);
    do_rules_forbid_exports_ = is_route_server;
  }
  [[nodiscard]] bool is_policy_known(Millis time) const { return !policy_unknown_.contains(time); }
  void merge(const Findings& other);

  [[nodiscard]] bool all_held() const { return breaches_.empty(); }
  [[nodiscard]] bool was_broken(Rule rule) const { return breaches_.contains(rule); }
  [[nodiscard]] std::size_t tally(Tally tally) const {
    return tallies_.at(std::to_underlying(tally));
  }
  [[nodiscard]] std::string report(std::size_t examples_shown = 12) const;

 private:
  [[nodiscard]] bool depends_on_policy(Rule rule) const;
  [[nodiscard]] bool was_exercised(Rule rule) const;

  static constexpr std::size_t examples_kept = 3;  // of each rule, for each router or session
  struct Breach {
    std::size_t count = 0;
    std::multimap<Millis, std::string> examples;
  };
  struct Worst {
    Millis value = -1;
    Millis time = 0;
    std::string where;
  };
  Periods policy_unknown_;
  bool do_rules_forbid_exports_ = false;
  std::map<Rule, Breach> breaches_;
  std::array<Worst, std::to_underlying(Figure::relay_lateness) + 1> worst_;
  std::array<std::size_t, std::to_underlying(Tally::checkpoints) + 1> tallies_{};
  std::map<std::string, std::size_t> faults_;
};

}  // namespace history
