#pragma once

#include <deque>

#include "sim/model/monitor.hpp"

namespace kestrel::sim {

// Holds a router to the timers and mechanisms of docs/output.md, which go beyond the promises.
// It only adds to the Monitor's checks, and goes when those mechanisms go.
class PacingMonitor {
 public:
  using LiveSession = Monitor::LiveSession;

  explicit PacingMonitor(Monitor& monitor) : monitor_{monitor} {}

  // `due` is when the router had asked to run.
  void before_running(const std::vector<Socket*>& sockets, Instant due) const;
  // It takes itself for swamped only with cause. `reading` is how long the turn's reads took.
  void after_running(Duration reading, bool is_crowded);
  // Settings or a link have changed what neighbors are due.
  void note_reconsidering() { reconsidered_at_ = now(); }
  void note_blame();
  void note_sleep(Instant until) { sleeps_until_ = until; }
  void route_changed(const RouteChange& change);
  void settle_detour(const Prefix& prefix, std::optional<DetourNote>& detour) const;
  void review_detours();
  void check_last_resort_is_counted();
  // Whether the neighbor may have waited so long. `route` is the one that it should have in place
  // of `best`, and `is_due` says that policy lets that go.
  [[nodiscard]] bool may_wait(Duration wait, const LiveSession& session, const Prefix& prefix,
                              const Transcript::Told& told, const std::optional<Route>& best,
                              const std::optional<Route>& route, bool is_due) const;

 private:
  [[nodiscard]] Instant now() const { return monitor_.witness_.world.now(); }
  [[nodiscard]] Duration less_unasked_hold(Duration wait, const LiveSession& session,
                                           const Prefix& prefix) const;
  [[nodiscard]] Duration less_catching_up(Duration wait, const LiveSession& session,
                                          const Transcript::Told& told, bool is_announcement) const;

  void note_detours(const RouteChange& change);
  void begin_detour(const Prefix& prefix, const NeighborPlan* from, const DetourNote& detour);
  void for_each_detour(const Prefix& prefix,
                       const std::function<void(std::optional<DetourNote>&)>& visit);
  void lose_backup(const Prefix& prefix, const std::optional<kestrel::Route>& next);
  [[nodiscard]] std::optional<DetourNote> detour_of(const Prefix& prefix, bool is_lost,
                                                    kestrel::Route before,
                                                    kestrel::Route after) const;
  [[nodiscard]] bool has_become_worse(const Prefix& prefix, kestrel::Route before) const;
  [[nodiscard]] static Instant end_of(const DetourNote& detour, const LiveSession& session);
  [[nodiscard]] bool may_withdraw_late(const LiveSession& session, const Transcript::Told& told,
                                       const Route& best) const;

  Monitor& monitor_;
  const Router& router_ = monitor_.router_;
  const Blueprint& blueprint_ = monitor_.blueprint_;
  const std::map<RouterIndex, LiveSession>& sessions_ = monitor_.sessions_;
  std::uint64_t last_resorts_ = 0;
  ByPrefix<bool> detours_;          // for which a withdrawal may still be waiting
  ByPrefix<Instant> backup_since_;  // when it fell back on its route, if that is in a catalog
  Instant next_detour_end_ = never;
  Instant sleeps_until_;
  Instant reconsidered_at_;
  Instant behind_until_;
  std::deque<Instant> latest_losses_;  // one for each route, as many as make a storm
  std::optional<Instant> made_way_at_;
  Instant blamed_at_;
  Instant troubled_until_;  // by a link that has failed, its own or a blamed one
  std::optional<Instant> swamped_at_;
};

}  // namespace kestrel::sim
