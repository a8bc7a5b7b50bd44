#pragma once

#include <set>

#include "lab/check/oracle.hpp"
#include "lab/routers/feeder.hpp"
#include "lab/run/meter.hpp"
#include "lab/run/options.hpp"
#include "lab/run/steps.hpp"
#include "lab/support/parallel.hpp"

namespace kestrel::lab {

// What playing a step did.
struct Effect {
  UnixTime at = 0;
  Sessions lost;
  Sessions regained;
  std::vector<RouterIndex> restarted;  // on this host
};

// This host's part of the running exchange: events go in, and observations come out.
class Exchange {
 public:
  Exchange(const Scenario& scenario, const RunOptions& options, const std::filesystem::path& folder,
           std::vector<Prefix> churning);

  // Steps played before this only decide the state that the exchange starts in.
  void start();
  Effect play(const Step& step);

  // Keeps observing until `done` or the deadline, and returns whether it was `done`.
  bool wait(const std::function<bool()>& done, UnixTime deadline);
  // Waits a while for a new status of every present router.
  void refresh(double patience_seconds);
  // Runs `inspect` for each router on other threads, and keeps observing meanwhile. The CPU time
  // that a daemon uses while it is asked is not counted.
  void inspect(const std::vector<RouterIndex>& routers,
               const std::function<void(RouterIndex)>& inspect, unsigned at_once = usable_cores());
  void meanwhile(const std::function<void()>& task);
  // The routes that the present conditions call for on this host.
  Oracle solve();

  [[nodiscard]] const Scenario& scenario() const { return conditions_.scenario(); }
  [[nodiscard]] const Conditions& conditions() const { return conditions_; }
  [[nodiscard]] const Fleet& fleet() const { return fleet_; }
  [[nodiscard]] Network& network() { return *network_; }
  [[nodiscard]] EventLoop& loop() { return loop_; }
  [[nodiscard]] Monitor& monitor() { return monitor_; }
  [[nodiscard]] Meter& meter() { return meter_; }
  [[nodiscard]] double cpu_seconds() const { return fleet_.cpu_seconds() - inspection_cpu_; }

 private:
  std::map<RouterIndex, Endpoint> start_feeders(HostIndex host);
  void apply(const Event& event, Effect& effect);
  void update_sessions(Effect& effect);
  void update_process(RouterIndex router, Effect& effect);
  void update_originations(std::span<const Event> events);

  Conditions conditions_;
  std::unique_ptr<Network> network_;
  EventLoop loop_;
  std::map<RouterIndex, Feeder> feeders_;
  Setup setup_;
  Fleet fleet_;
  Monitor monitor_;
  Meter meter_;
  std::vector<bool> silenced_;  // by way
  std::vector<bool> usable_;    // by session
  bool started_ = false;
  double inspection_cpu_ = 0;
};

}  // namespace kestrel::lab
