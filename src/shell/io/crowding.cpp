#include "shell/io/crowding.hpp"

#include <sched.h>
#include <sys/stat.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace kestrel {
namespace {

std::string name_of_process(const std::filesystem::path& folder) {
  std::string name;
  std::getline(std::ifstream{folder / "comm"}, name);
  return name;
}

// Linux gives /proc a link for each.
std::int64_t most_processes() {
  struct stat folder{};
  return stat("/proc", &folder) == 0 ? static_cast<std::int64_t>(folder.st_nlink) : 0;
}

}  // namespace

bool has_more_namesakes_on_a_core_than(int most, Census census) {
  cpu_set_t ours{};
  if (sched_getaffinity(0, sizeof(ours), &ours) != 0) return false;
  const std::string own_name = name_of_process("/proc/self");
  double room = most * CPU_COUNT(&ours);
  const int stride = (CPU_COUNT(&ours) + 1) / 2;
  double unsampled = 0;  // the shares of our processors that those since the last sample have
  // The count ends once too few are left to fill the room, or a large mesh would cost its square.
  std::int64_t uncounted = most_processes();
  std::error_code error;
  for (std::filesystem::directory_iterator entry{"/proc", error};
       room >= 0 && uncounted > static_cast<std::int64_t>(room) &&
       entry != std::filesystem::directory_iterator{};
       entry.increment(error)) {
    const auto id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    cpu_set_t shared{};
    if (id == 0) continue;
    --uncounted;
    if (sched_getaffinity(id, sizeof(shared), &shared) != 0) continue;
    const double theirs = CPU_COUNT(&shared);
    CPU_AND(&shared, &shared, &ours);
    const double share = CPU_COUNT(&shared) / theirs;
    const double sample = census == Census::rough ? stride : share;
    unsampled += share;
    if (share == 0 || unsampled < sample) continue;
    unsampled -= sample;
    if (name_of_process(entry->path()) == own_name) room -= sample;
  }
  return room < 0;
}

}  // namespace kestrel
