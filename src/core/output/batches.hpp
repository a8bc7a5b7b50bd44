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

// Leaves the smallest first.
template <typename Batch>
void join_comparable(std::vector<Batch>& batches) {
  std::ranges::sort(batches, {}, &Batch::size);
  for (std::size_t at = 1; at < batches.size();) {
    if (batches[at].size >= batch_ratio * batches[at - 1].size) {
      ++at;
      continue;
    }
    batches[at].size += batches[at - 1].size;
    batches[at].absorb(batches[at - 1]);
    batches.erase(batches.begin() + static_cast<std::ptrdiff_t>(at - 1));
  }
}

}  // namespace kestrel
