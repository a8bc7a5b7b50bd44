#include "core/router/agenda.hpp"

#include <algorithm>
#include <bit>
#include <span>

namespace kestrel {

void Agenda::set(Slot slot, Instant due) {
  if (slot >= first_leaf()) {
    const std::size_t leaves = std::bit_ceil(std::size_t{slot} + 1);
    const std::vector<Instant> old = std::exchange(tree_, std::vector(2 * leaves, never));
    Slot each = 0;
    for (const Instant leaf : std::span{old}.last(old.size() / 2)) set(each++, leaf);
  }
  for (std::size_t node = first_leaf() + slot; node >= root && tree_[node] != due; node /= 2) {
    tree_[node] = due;
    due = std::min(due, tree_[node ^ 1]);
  }
}

void Agenda::collect(std::size_t node, Instant now) {
  if (tree_[node] > now) return;
  if (node >= first_leaf()) {
    due_.push_back(static_cast<Slot>(node - first_leaf()));
  } else {
    collect(2 * node, now);
    collect(2 * node + 1, now);
  }
}

}  // namespace kestrel
