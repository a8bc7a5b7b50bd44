#pragma once

#include "lab/run/load_meter.hpp"
#include "lab/run/session_audit.hpp"

namespace kestrel::lab {

// The spells of pending work that may be holds. Work is also pending behind a slow or lossy link,
// and while a link that has returned is still suspect.
std::vector<Monitor::Spell> possible_holds(const Conditions& conditions,
                                           std::vector<Monitor::Spell> spells);

// Times one episode after another, from the times that the daemons themselves report.
class Stopwatch {
 public:
  explicit Stopwatch(Exchange& exchange)
      : exchange_{exchange},
        timer_{exchange.loop(), [this] { sample_cpu(); }},
        load_meter_{exchange.loop(), exchange.fleet()} {}

  // Call before the step is played, and started() after.
  void open(std::size_t step, std::string label, bool ignores_churn);
  void open(const Step& step);
  void started(UnixTime at, const Sessions& lost);
  // For a further change in the same episode, which restarts the clock.
  void extend(UnixTime at);
  [[nodiscard]] bool is_open() const { return episode_.has_value(); }

  Episode close_at_check(const SessionStatuses& sessions);
  Episode close_early();

 private:
  void sample_cpu();
  void time_sessions(RouterIndex router, UnixTime last_change, const SessionStatuses& sessions,
                     Episode& episode) const;

  Exchange& exchange_;
  EventLoop::Timer timer_;
  LoadMeter load_meter_;
  std::map<UnixTime, double> cpu_samples_;  // since the episode was opened
  std::optional<Episode> episode_;
  bool ignores_churn_ = false;
  std::map<SessionIndex, UnixTime> lost_;  // since when; also by earlier faults
  Monitor::Totals totals_before_;
  double cpu_before_ = 0;
};

}  // namespace kestrel::lab
