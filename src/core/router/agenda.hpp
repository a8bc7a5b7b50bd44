#pragma once

#include <utility>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// When each neighbor's timers are next due, so that a turn costs nothing for the others.
class Agenda {
 public:
  struct Times {
    Instant earliest = never;  // from then on, in any turn that happens anyway
    Instant latest = never;

    bool operator==(const Times&) const = default;
  };

  void set(Slot slot, Times times);
  void wake(Slot slot) { set(slot, {Instant{}, Instant{}}); }
  [[nodiscard]] Instant deadline() const { return tree_[root].latest; }

  // Calls `run(slot)` once for each that is due, lowest first. It returns that one's next times.
  template <typename Run>
  void run_due(Instant now, const Run& run) {
    due_.clear();
    collect(root, now);
    for (const Slot slot : due_) set(slot, run(slot));
  }

 private:
  static constexpr std::size_t root = 1;

  [[nodiscard]] std::size_t first_leaf() const { return tree_.size() / 2; }
  void collect(std::size_t node, Instant now);

  // A tournament: the slots are its leaves, and a node has the least times of its two children.
  std::vector<Times> tree_ = std::vector<Times>(2);
  std::vector<Slot> due_;
};

}  // namespace kestrel
