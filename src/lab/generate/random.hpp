#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>
#include <vector>

namespace kestrel::lab {

// The standard's distributions differ between libraries, and a seed must mean one scenario.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_{seed} {}

  std::uint64_t bits() { return engine_(); }
  std::uint32_t below(std::size_t limit) { return static_cast<std::uint32_t>(bits() % limit); }
  double fraction() { return std::ldexp(static_cast<double>(bits() >> 11U), -53); }
  bool chance(double probability) { return fraction() < probability; }
  // Below `limit`, and about as likely as 1 / (value + 1).
  std::uint32_t zipf(std::size_t limit) {
    const auto rank = std::pow(static_cast<double>(limit) + 1, fraction());
    return static_cast<std::uint32_t>(std::min(static_cast<std::size_t>(rank), limit) - 1);
  }

  template <typename T>
  const T& pick(const std::vector<T>& items) {
    return items[below(items.size())];
  }
  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t size = items.size(); size > 1; --size) {
      std::swap(items[size - 1], items[below(size)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace kestrel::lab
