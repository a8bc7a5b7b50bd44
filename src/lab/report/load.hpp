#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

// What the kernel counted during an episode. Records keep whole curves, since the time by which
// 90% of the routers were done is known only once all hosts' records are merged.

namespace kestrel::lab {

enum class Counter : std::uint8_t {
  // Seconds of the cores that the lab may use, whoever used them.
  computing,
  kernel,  // includes sending and receiving
  disk,
  idle,
  stolen,  // by a hypervisor
  // Seconds of the daemons' main threads.
  alive,
  running,
  queued,  // waiting for a core
  // The times that one of them was given a core.
  turns,
};

struct Counters {
  std::array<double, std::to_underlying(Counter::turns) + 1> values{};

  double& operator[](Counter counter) { return values.at(std::to_underlying(counter)); }
  double operator[](Counter counter) const { return values.at(std::to_underlying(counter)); }
  Counters& add(const Counters& more, double factor = 1);
};

// Counters that grow, by seconds into the episode.
struct LoadCurve {
  std::vector<double> times;  // rising
  std::vector<Counters> totals;

  // Interpolated. Time beyond either end adds nothing.
  [[nodiscard]] Counters between(double from, double to) const;
};

struct HostLoad {
  std::size_t host = 0;
  unsigned cores = 0;
  LoadCurve curve;
};

struct RouterLoad {
  std::size_t host = 0;
  std::size_t sessions = 0;
  LoadCurve curve;
};

// Seconds into the episode.
struct Stretch {
  double from = 0;
  double to = 0;
};

}  // namespace kestrel::lab
