#pragma once

#include <random>

#include "core/base/time.hpp"

namespace kestrel::sim {

enum class Seed : std::uint64_t {};

// The standard distributions differ between libraries, and a seed must replay everywhere.
class Dice {
 public:
  explicit Dice(Seed seed) : engine_{static_cast<std::uint64_t>(seed)} {}

  std::uint64_t bits() { return engine_(); }
  std::uint32_t below(std::size_t limit) { return static_cast<std::uint32_t>(bits() % limit); }
  std::uint32_t between(std::size_t low, std::size_t high) { return low + below(high - low + 1); }
  bool one_in(unsigned odds) { return below(odds) == 0; }
  Duration up_to(Duration limit) { return Duration{bits() % (limit.count() + 1)}; }
  template <typename List>
  const auto& pick(const List& list) {
    return list[below(list.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace kestrel::sim
