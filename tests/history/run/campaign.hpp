#pragma once

#include "run/routers.hpp"

namespace history {

struct Campaign {
  std::filesystem::path scenario;
  std::filesystem::path folder;  // for the record
  std::filesystem::path daemon;
  Settings settings;
  int faults = 100;
  int faults_per_round = 100;
  int round_seconds = 30;
  int changes_per_second = 10;
  // On several hosts.
  std::vector<std::string> hosts;
  HostId host_index = 0;
  int window_seconds = convergence_deadline / 1000;
};

// Plays rounds of faults and churn, each followed by a checkpoint, and writes the record.
// The process must have one thread, and stays in a private network afterwards.
void record_campaign(const Campaign& campaign);

}  // namespace history
