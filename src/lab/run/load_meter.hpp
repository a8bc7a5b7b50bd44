#pragma once

#include <set>

#include "core/base/file_descriptor.hpp"
#include "lab/report/record.hpp"
#include "lab/run/monitor.hpp"

namespace kestrel::lab {

// Follows how the cores and the daemons spend an episode. It reads only the kernel's counters, so
// it wakes no daemon, and works with any make or release.
class LoadMeter {
 public:
  LoadMeter(EventLoop& loop, const Fleet& fleet);

  // Forgets what came before.
  void begin();
  // Fills in the episode's loads, and its holds: the spells that a daemon slept through.
  void end(Episode& episode, std::optional<RouterIndex> last,
           const std::vector<Monitor::Spell>& spells);

 private:
  // Of one daemon's main thread.
  struct Schedule {
    double alive = 0;
    double running = 0;
    double queued = 0;
    double turns = 0;
  };
  struct Daemon {
    pid_t id = 0;
    FileDescriptor file;  // its schedstat
    Schedule read;        // last, of this process
    Schedule total;       // of all that have been this router
  };
  struct Reading {
    UnixTime at = 0;
    Counters cores;
    std::vector<Schedule> daemons;  // in the order of the fleet's routers
  };

  void take_reading();
  [[nodiscard]] Counters read_cores() const;
  void read_daemon(RouterIndex router, Daemon& daemon, double elapsed) const;
  [[nodiscard]] LoadCurve curve_of(std::size_t place, UnixTime zero) const;

  const Fleet& fleet_;
  EventLoop::Timer timer_;
  std::set<std::string, std::less<>> cores_;  // as /proc/stat names them
  std::vector<Daemon> daemons_;
  std::vector<Reading> readings_;
};

}  // namespace kestrel::lab
