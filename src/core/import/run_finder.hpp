#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/table/table.hpp"

namespace kestrel {

// Finds prefixes that arrive in runs, in the order of their ids. Only a run's first is hashed.
//
// Each run costs three loads from memory, one after the other, and only its end tells where the
// next begins. So the input is cut into stretches, which take each step together.
class RunFinder {
 public:
  static constexpr std::size_t most_runs = 16;

  // Part of the input, by offsets. What lies between `at` and `end` has not been found.
  struct Stretch {
    Family family = Family::ipv4;
    std::uint8_t run_count = 0;
    std::uint8_t patience = 0;  // how many more runs of one prefix it will take
    bool follows_on = false;    // `id` is the one after an earlier run, and was not looked up
    std::uint32_t at = 0;
    std::uint32_t end = 0;
    std::uint32_t hash = 0;
    PrefixId id = 0;
    PrefixId interrupted = PrefixIndex::absent;  // where the run before the last would have gone on
  };

  explicit RunFinder(const Table& table) : table_{table} {}

  // Adds the input from `start` to its end, which PrefixIndex::overread bytes must follow.
  void add(Nlri input, std::size_t start);
  void find(Bytes input);
  void clear() { stretches_.clear(); }

  [[nodiscard]] std::span<const Stretch> stretches() const { return stretches_; }
  [[nodiscard]] std::span<const PrefixGroup> runs(std::size_t stretch) const {
    return std::span{runs_[stretch]}.first(stretches_[stretch].run_count);
  }

 private:
  void start_lookup(Stretch& stretch, Bytes input) const;
  bool take_run(std::size_t number, Bytes input);

  const Table& table_;
  std::vector<Stretch> stretches_;
  std::vector<std::array<PrefixGroup, most_runs>> runs_;
  std::vector<std::uint32_t> unfinished_;
};

}  // namespace kestrel
