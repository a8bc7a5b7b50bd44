#pragma once

#include <random>

#include "run/exchange.hpp"

namespace history {

using Action = std::function<void()>;
using Plan = std::multimap<Millis, Action>;  // by time from the start of the round

// Draws each round's faults and churn. The plan follows from the seed alone.
class Planner {
 public:
  explicit Planner(Exchange& exchange);
  // Faults overlap, and some outlast the round, so that its checkpoint sees a damaged exchange.
  Plan next_round(Millis length, int faults, int changes_per_second);

 private:
  struct Fault {
    std::string description;
    Millis duration = 0;
    Action begin = [] {};
    Action end = [] {};
    std::vector<RouterId> witnesses;  // whose tables to look at when the deadline has passed
    Millis* reserves = nullptr;       // what no other fault may use meanwhile
    bool may_outlast = true;
  };
  using Draw = std::optional<Fault> (Planner::*)();

  std::optional<Fault> draw_fault();
  void schedule(const Fault& fault, Millis round_length, Plan& plan);
  Action draw_change();
  void plan_commands(Millis length, Plan& plan);
  std::pair<RouterId, Command> draw_announcement();
  void plan_reloads(Millis length, Plan& plan);
  void plan_burst(RouterId router, Millis time, Plan& plan);
  Revision draw_revision(RouterId router);
  Action draw_looped_route(bool by_name);

  std::optional<Fault> kill();
  std::optional<Fault> power_loss();
  std::optional<Fault> short_pause() { return pause("short pause", brief()); }
  std::optional<Fault> long_pause() { return pause("long pause", lengthy()); }
  std::optional<Fault> short_cut() { return cut_link("short cut", brief()); }
  std::optional<Fault> long_cut() { return cut_link("long cut", lengthy()); }
  std::optional<Fault> one_way_cut();
  std::optional<Fault> reset_link();
  std::optional<Fault> lose_carrier();
  std::optional<Fault> slow_reader();
  std::optional<Fault> cut_member();
  std::optional<Fault> partition();

  std::optional<Fault> pause(const std::string& kind, Millis duration);
  Fault cut_link(const std::string& kind, Millis duration);
  Fault cut(std::string description, Millis duration, const std::vector<SessionId>& sessions);
  Fault isolate(std::string description, const std::set<MemberId>& members);
  Fault kill_router(const std::string& kind, RouterId router);
  [[nodiscard]] std::vector<RouterId> neighbors_of(RouterId router) const;

  std::uint32_t below(std::size_t limit) { return static_cast<std::uint32_t>(random_() % limit); }
  Millis between(Millis low, Millis high) { return low + static_cast<Millis>(below(high - low)); }
  Millis brief();    // which a session must survive, unless it has BFD
  Millis lengthy();  // from about the hold time to past the deadline
  SessionId any_session() { return below(scenario_.sessions.size()); }

  Exchange& exchange_;
  const Scenario& scenario_;
  std::mt19937_64 random_;
  Plan carried_over_;
  std::vector<Draw> deck_;
  Millis now_ = 0;
  int faults_drawn_ = 0;
  std::vector<Millis> router_reserved_until_;
  std::vector<Millis> session_reserved_until_;
};

}  // namespace history
