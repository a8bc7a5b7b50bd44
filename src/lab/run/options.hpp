#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/routers/fleet.hpp"

namespace kestrel::lab {

struct RunOptions {
  std::filesystem::path scenario;
  std::filesystem::path work_folder;  // empty: a temporary one
  FleetChoice fleet;
  unsigned hold_seconds = 9;
  bool bfd = false;
  bool plain = false;
  bool forwarding = false;
  double link_delay_ms = 0;
  double deadline = 60;  // for convergence
  double timeout = 600;  // for a check, while routes keep changing
  bool keep = false;

  // With several hosts, nobody can wait for convergence, so each wait has a fixed length.
  std::vector<std::string> hosts;
  UnixTime start_at = 0;
  double start_window = 120;
  double check_window = 60;
  std::filesystem::path record_folder;

  [[nodiscard]] bool by_the_clock() const { return !hosts.empty(); }
};

}  // namespace kestrel::lab
