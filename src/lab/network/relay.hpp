#pragma once

#include <atomic>
#include <map>
#include <thread>
#include <vector>

#include "core/base/address.hpp"

namespace kestrel::lab {

// Carries TCP connections at a limited rate. A router dials its neighbor's
// address at the relay's port, and the relay dials on from the router's address, so both halves
// pass the firewall as the session itself would. Only what the routers send passes the delay line,
// so a byte is delayed once.
class Relay {
 public:
  using Direction = std::pair<Address, Address>;  // from, to

  struct Settings {
    std::uint16_t port = 0;
    std::uint16_t onward_port = 0;
    std::map<Direction, std::atomic<std::uint64_t>> bytes_per_second;  // 0: no limit
  };

  // `directions` are those that may be limited later.
  Relay(std::uint16_t port, std::uint16_t onward_port, const std::vector<Direction>& directions);

  void limit_rate(const Direction& direction, std::uint64_t bytes_per_second) {
    settings_.bytes_per_second.at(direction) = bytes_per_second;
  }

 private:
  Settings settings_;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::lab
