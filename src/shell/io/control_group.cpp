#include "shell/io/control_group.hpp"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

namespace kestrel {

std::vector<std::filesystem::path> control_group_folders(const std::string& controller) {
  std::vector<std::filesystem::path> folders;
  std::ifstream file{"/proc/self/cgroup"};
  for (std::string id, controllers, group; std::getline(file, id, ':') &&
                                           std::getline(file, controllers, ':') &&
                                           std::getline(file, group);) {
    std::filesystem::path folder = "/sys/fs/cgroup";
    if (!controllers.empty()) {
      if (!("," + controllers + ",").contains("," + controller + ",")) continue;
      folder /= controller;
    }
    for (const auto& part : std::filesystem::path{group})
      folders.push_back(folder /= part.relative_path());
  }
  return folders;
}

int usable_processors() {
  cpu_set_t allowed;
  std::int64_t count =
      sched_getaffinity(0, sizeof(allowed), &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
  for (const std::filesystem::path& folder : control_group_folders("cpu")) {
    std::int64_t quota = 0;  // without a limit, the files have "max" or -1
    std::int64_t period = 0;
    if (!(std::ifstream{folder / "cpu.max"} >> quota >> period)) {
      std::ifstream{folder / "cpu.cfs_quota_us"} >> quota;
      std::ifstream{folder / "cpu.cfs_period_us"} >> period;
    }
    if (quota > 0 && period > 0) count = std::clamp<std::int64_t>(quota / period, 1, count);
  }
  return static_cast<int>(count);
}

}  // namespace kestrel
