#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <map>

namespace history {

// The short campaigns on real daemons, which run once and side by side before all tests.
struct Campaigns {
  static inline std::filesystem::path folder;
  static inline std::map<std::string, int> exit_codes;

  static void play();
  static std::string output(const std::string& campaign);
};

}  // namespace history
