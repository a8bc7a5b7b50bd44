#include "check/findings.hpp"

#include <algorithm>
#include <ranges>

namespace history {
namespace {

constexpr std::array rule_names{
    "promise 1: no route has the router's own network in its path",
    "promise 2: a lost route is withdrawn within hold time + 5 s",
    "promise 2: a lost route leaves the table within hold time + 5 s",
    "promise 3: UPDATEs end within 60 s of the last change",
    "promise 3: each table then holds the best of what is offered",
    "promise 3: each neighbor then holds exactly what it is owed",
    "promise 3: each kernel then forwards by that table",
    "promise 3: each session that can be up then is",
    "promise 4: only installed routes are advertised",
    "promise 4: no export against the rules",
    "promise 5: no route from before a crash",
    "a route server's client gets the best route that it may have",
    "it gets it unchanged, but for what control communities ask",
    "an announced prefix stays until it is withdrawn or its lease ends",
    "it is gone 5 s after that, and after a restart",
    "no offer is passed over for long, unless its link is cut or just back",
    "a route with a backup is withdrawn only as a last resort",
    "a route withdrawn in spite of a backup is back within 10 s",
    "an internal neighbor is sent the backup after the hold on loss",
    "a route that has not changed is not sent again",
    "next hops, preferences and marks against leaks are right",
    "no healthy session is reset",
    "BFD notices a cut before the hold timer could",
    "a link that drops packets is out of use within 3 s",
    "no router counts more suspicions than cuts",
    "a lost session is redialled",
    "every router says that it has settled",
    "no daemon ends by itself",
    "catalogs are offered unless turned off",
    "they are used as specified",
    "a catalog is named only to those who may have its routes",
    "every message and table is well formed",
};
constexpr std::array figure_names{
    "session lost to route withdrawn",
    "offer withdrawn or replaced to the same",
    "withdrawal in spite of a backup to announcement",
    "the same at an internal neighbor",
    "cut to session closed",
    "last change to last UPDATE",
    "cold start",
    "silence of a running sender",
    "session possible but not up",
    "lateness of the relay itself",
};
constexpr std::array tally_names{
    "messages",
    "of those, about catalogs",
    "catalogs named",
    "catalogs forgotten",
    "questions about backups",
    "answers to those",
    "markers of waves",
    "routes advertised",
    "of those, by name",
    "withdrawals timed after a lost session",
    "withdrawals of last resort",
    "gaps in spite of a backup",
    "of those, for over a second",
    "such gaps at internal neighbors",
    "looped routes offered",
    "of those, looped by a second AS number alone",
    "routes reflected",
    "routes advertised by route servers",
    "clients' final routes that are not the server's best",
    "commands to announce or withdraw",
    "of those, renewals",
    "leases that ran out before the next command or crash",
    "announcements ended by a crash",
    "routes advertised with BLACKHOLE",
    "tables sampled during faults",
    "final tables",
    "kernel tables",
    "routes in them that share their traffic",
    "routes in them that discard",
    "routes in all those tables",
    "restarts",
    "graceful restarts, as helpers count them at checkpoints",
    "sessions established",
    "sessions ended by a fault",
    "times a session outlived a fault",
    "cuts left to BFD",
    "cut links in sampled tables",
    "changes of originated prefixes",
    "checkpoints",
};
static_assert(rule_names.size() == std::to_underlying(Rule::malformed) + 1);
static_assert(figure_names.size() == std::to_underlying(Figure::relay_lateness) + 1);
static_assert(tally_names.size() == std::to_underlying(Tally::checkpoints) + 1);

}  // namespace

void Findings::merge(const Findings& other) {
  for (const auto& [rule, breach] : other.breaches_) {
    breaches_[rule].count += breach.count;
    breaches_[rule].examples.insert(breach.examples.begin(), breach.examples.end());
  }
  for (std::size_t i = 0; i < worst_.size(); ++i) {
    if (other.worst_.at(i).value > worst_.at(i).value) worst_.at(i) = other.worst_.at(i);
  }
  for (std::size_t i = 0; i < tallies_.size(); ++i) tallies_.at(i) += other.tallies_.at(i);
  for (const auto& [kind, count] : other.faults_) faults_[kind] += count;
}

bool Findings::depends_on_policy(Rule rule) const {
  using enum Rule;
  if (rule == forbidden_export) return do_rules_forbid_exports_;
  constexpr std::array rules{
      not_installed,         path_hidden,         not_transparent, command_ignored,
      worse_route_installed, needless_withdrawal, backup_withheld, internal_neighbor_kept_waiting,
      needless_repeat};
  return std::ranges::count(rules, rule) > 0;
}

bool Findings::was_exercised(Rule rule) const {
  if (rule == Rule::wrong_kernel_table) return tally(Tally::kernel_tables) != 0;
  if (rule == Rule::path_hidden || rule == Rule::not_transparent) return tally(Tally::served) != 0;
  if (rule == Rule::command_ignored || rule == Rule::announcement_outlasts)
    return tally(Tally::commands) != 0;
  if (rule == Rule::slow_detection) return tally(Tally::cuts_with_bfd) != 0;
  if (rule == Rule::slow_suspicion) return tally(Tally::cut_links_sampled) != 0;
  if (rule == Rule::catalog_leak) return tally(Tally::catalogs_named) != 0;
  return true;
}

std::string Findings::report(std::size_t examples_shown) const {
  std::size_t fault_count = 0;
  for (const auto& [kind, count] : faults_) fault_count += count;
  std::string text = fmt::format("Faults: {}\n", fault_count);
  for (const auto& [kind, count] : faults_) text += fmt::format("{:>14}  {}\n", count, kind);
  text += "Judged:\n";
  for (std::size_t i = 0; i < tallies_.size(); ++i) {
    text += fmt::format("{:>14}  {}\n", tallies_.at(i), tally_names.at(i));
  }
  text += "Longest:\n";
  for (std::size_t i = 0; i < worst_.size(); ++i) {
    const Worst& worst = worst_.at(i);
    if (worst.value < 0) continue;
    text += fmt::format("{:>12.2f} s  {} (at {:.3f} s{}{})\n", to_seconds(worst.value),
                        figure_names.at(i), to_seconds(worst.time), worst.where.empty() ? "" : ", ",
                        worst.where);
  }
  text += "Verdict:\n";
  for (std::size_t i = 0; i < rule_names.size(); ++i) {
    const auto breach = breaches_.find(static_cast<Rule>(i));
    if (breach == breaches_.end()) {
      text +=
          fmt::format("{:>14}  {}\n", was_exercised(static_cast<Rule>(i)) ? "held" : "not checked",
                      rule_names.at(i));
      continue;
    }
    text +=
        fmt::format("{:>14}  {} ({} times)\n", "BROKEN", rule_names.at(i), breach->second.count);
    for (const auto& [time, example] : breach->second.examples | std::views::take(examples_shown)) {
      text += fmt::format("{:18}{:.3f} s: {}\n", "", to_seconds(time), example);
    }
  }
  return text;
}

}  // namespace history
