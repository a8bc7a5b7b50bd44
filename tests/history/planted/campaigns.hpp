#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <map>

namespace history {

// The short campaigns on real daemons, which run once and side by side before all tests.
class Campaigns : public testing::Environment {
 public:
  static inline std::filesystem::path folder;
  static inline std::map<std::string, int> exit_codes;

  void SetUp() override;
  void TearDown() override;
  static std::string output(const std::string& campaign);
};

}  // namespace history
