#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace kestrel::lab {

// The ways in which a run can go wrong. Records hold their numbers, so new ones go last.
enum class Flaw : std::uint8_t {
  loop,
  late_withdrawal,
  stale_route,
  missing_route,
  wrong_best_path,
  wrong_session,
  slow_convergence,
  wrong_kernel_route,
  misdelivery,
  forwarding_loop,
  leak,
  wrong_after_restart,
  healthy_reset,
  unchecked,
  false_suspicion,
  wrong_table,
};

struct FlawMeaning {
  const char* name;
  int promise;  // the one that it breaks, or 0
};
FlawMeaning meaning_of(Flaw flaw);

// Counts every flaw, and describes the first few of each kind.
struct Findings {
  struct Entry {
    std::uint64_t count = 0;
    std::vector<std::string> examples;
  };
  static constexpr std::size_t max_examples = 3;

  std::map<Flaw, Entry> entries;

  // `describe` is called only if another example is wanted.
  template <typename Describe>
  void add(Flaw flaw, const Describe& describe) {
    Entry& entry = entries[flaw];
    ++entry.count;
    if (entry.examples.size() < max_examples) entry.examples.push_back(describe());
  }
  void note(Flaw flaw, const std::string& example) {
    add(flaw, [&] { return example; });
  }
  void merge(const Findings& other);

  [[nodiscard]] bool empty() const { return entries.empty(); }
  [[nodiscard]] std::uint64_t count(Flaw flaw) const;
};

}  // namespace kestrel::lab
