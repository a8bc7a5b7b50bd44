#include "shell/kestreld/memory_guard.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <utility>

namespace kestrel {
namespace {

// A look takes as long as reading tens of kilobytes, so it is rarer while there is much room.
constexpr std::int64_t fewest_bytes_between_looks = 128 << 10;
constexpr std::int64_t most_bytes_between_looks = 2 << 20;
constexpr std::int64_t room_for_a_byte = 1024;
constexpr std::size_t least_margin = 8 << 20;

std::size_t resource_limit(__rlimit_resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return std::min<rlim_t>(limit.rlim_cur, std::numeric_limits<std::int64_t>::max());
}

// The machine's memory, or the least `memory.max` of our control group and those above it.
std::size_t physical_limit() {
  std::size_t least = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups{"/proc/self/cgroup"};
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path folder = "/sys/fs/cgroup";
    for (const auto& part : std::filesystem::path{line.substr(3)}) {
      folder /= part.relative_path();
      if (std::size_t most = 0; std::ifstream{folder / "memory.max"} >> most) {
        least = std::min(least, most);
      }
    }
  }
  return least;
}

}  // namespace

MemoryGuard::MemoryGuard()
    : limits_{{&MemoryUse::address_space, resource_limit(RLIMIT_AS)},
              {&MemoryUse::data, resource_limit(RLIMIT_DATA)},
              {&MemoryUse::resident, physical_limit()}},
      margin_{static_cast<std::int64_t>(
          std::max(least_margin, std::ranges::min(limits_, {}, &Limit::bytes).bytes / 8))},
      last_room_{room()} {}

// A sample of the reads: each connection is charged in proportion to what it brings.
void MemoryGuard::note_input(Router& router, ConnectionId connection, std::size_t bytes) {
  bytes_since_look_ += bytes;
  if (std::cmp_less(bytes_since_look_,
                    std::clamp(last_room_ / room_for_a_byte, fewest_bytes_between_looks,
                               most_bytes_between_looks))) {
    return;
  }
  bytes_since_look_ = 0;
  const std::int64_t left = room();
  charge(connection, std::exchange(last_room_, left) - left);
  if (left >= 0) least_room_allowed_ = 0;
  if (left >= least_room_allowed_) return;
  least_room_allowed_ = left - (margin_ + left) / 8;
  end_greediest_session(router);
}

std::int64_t MemoryGuard::room() const {
  const auto room_with = [&](const MemoryUse& use) {
    std::int64_t least = std::numeric_limits<std::int64_t>::max();
    for (const auto& [measure, bytes] : limits_) {
      least = std::min(least, static_cast<std::int64_t>(bytes - use.*measure));
    }
    return least - margin_;
  };
  const MemoryUse use = memory_use();
  if (const std::int64_t plain = room_with(use); plain >= 0) return plain;
  const std::size_t spare = std::min(spare_heap_bytes(), use.data);
  return room_with(
      {use.address_space - spare, use.data - spare, std::min(use.resident, use.data - spare)});
}

void MemoryGuard::charge(ConnectionId connection, std::int64_t growth) {
  if (growth <= 0) return;
  charges_[connection] += growth;
  growth_since_halving_ += growth;
  if (growth_since_halving_ < margin_) return;
  growth_since_halving_ = 0;
  for (auto& [id, bytes] : charges_) bytes /= 2;
  std::erase_if(charges_, [](const auto& entry) { return entry.second == 0; });
}

void MemoryGuard::end_greediest_session(Router& router) {
  Neighbor* greediest = nullptr;
  std::int64_t most = 0;
  for (const auto& neighbor : router.neighbors()) {
    const Connection* connection = neighbor->session().established();
    const auto charged = connection == nullptr ? charges_.end() : charges_.find(connection->id);
    if (charged == charges_.end() || charged->second <= most) continue;
    most = charged->second;
    greediest = neighbor.get();
  }
  if (greediest == nullptr) return;
  greediest->session().reset({ErrorCode::out_of_resources, "memory is running out"}, router.time());
}

}  // namespace kestrel
