#pragma once

#include <filesystem>

#include "sim/study/crowd.hpp"

namespace kestrel::sim {

struct WaveOptions {
  std::filesystem::path scenario;
  std::uint64_t seed = 1;
  Crowd::Machines machines;
  double delay_ms = 10;
  bool is_unordered = false;
  bool sends_probes = false;
};

// Plays the cold start and the cuts of one of the lab's scenarios, and prints the work of each.
void study_waves(const WaveOptions& options);

}  // namespace kestrel::sim
