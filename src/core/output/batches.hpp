#pragma once

#include <algorithm>
#include <vector>

namespace kestrel {

// A *batch* is those of a source's routes that died in one turn. A slow reader's batches take
// turns, so a few routes need not wait for the many that died before them.
//
// Batches are joined unless one is so many times the size of the other. That leaves only a handful,
// and most routes in one, where they share messages.
inline constexpr std::size_t batch_ratio = 8;

// Leaves the smallest first. `may_join` can keep two apart although their sizes are comparable.
template <typename Batch, typename MayJoin>
void join_comparable(std::vector<Batch>& batches, const MayJoin& may_join) {
  std::ranges::sort(batches, {}, &Batch::size);
  for (auto small = batches.begin(); small != batches.end();) {
    const auto large = std::find_if(small + 1, batches.end(), [&](const Batch& other) {
      return other.size < batch_ratio * small->size && may_join(*small, other);
    });
    if (large == batches.end()) {
      ++small;
      continue;
    }
    large->size += small->size;
    large->absorb(*small);
    small = batches.erase(small);
  }
}

template <typename Batch>
void join_comparable(std::vector<Batch>& batches) {
  join_comparable(batches, [](const Batch& /*one*/, const Batch& /*other*/) { return true; });
}

}  // namespace kestrel
