#pragma once

#include "lab/report/record.hpp"
#include "lab/run/monitor.hpp"

namespace kestrel::lab {

// Follows the daemons' memory. PSS is too dear to read all the time, so the peak is that of their
// private memory, plus their share of the program and libraries as measured once.
class Meter {
 public:
  Meter(EventLoop& loop, Fleet& fleet, const Monitor& monitor);

  // Reads every daemon's PSS. It may run on another thread, while no daemon starts or ends.
  void measure_settled();
  void write_to(Record& record) const;

 private:
  void sample();

  Fleet& fleet_;
  const Monitor& monitor_;
  EventLoop::Timer timer_;
  std::vector<Sample> timeline_;
  std::map<std::string, std::uint64_t> private_peaks_;
  std::map<std::string, std::uint64_t> shared_;
  std::map<std::string, std::vector<std::uint64_t>> settled_;
};

}  // namespace kestrel::lab
