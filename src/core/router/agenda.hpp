#pragma once

#include <utility>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// When each neighbor's timers are next due, so that a turn costs nothing for the others.
class Agenda {
 public:
  void set(Slot slot, Instant due);
  void wake(Slot slot) { set(slot, Instant{}); }
  [[nodiscard]] Instant deadline() const { return tree_[root]; }

  // Calls `run(slot)` once for each that is due, lowest first. It returns that one's next time.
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

  // A tournament: the slots are its leaves, and a node has the least time of its two children.
  std::vector<Instant> tree_{never, never};
  std::vector<Slot> due_;
};

}  // namespace kestrel
