#pragma once

#include <vector>

#include "core/policy/roa_table.hpp"

namespace kestrel::rpki {

// Several times today's RPKI. A cache that sends more is cut off.
inline constexpr std::size_t max_records = 8'000'000;

struct RoaChange {
  Roa roa;
  bool announced = true;

  bool operator==(const RoaChange&) const = default;
};

// One complete answer from a cache, which takes effect all at once.
struct RoaBatch {
  bool replaces_all = false;
  std::vector<RoaChange> changes;  // in the order received

  bool operator==(const RoaBatch&) const = default;
};

struct BatchResult {
  std::vector<Roa> changed;  // the records that came or went
  // False if the batch withdrew a record that we lack or announced one that we hold, or would pass
  // the limit. We are then out of step with the cache.
  bool consistent = true;
};

// Makes one batch of each run of incremental ones, since a batch costs a pass over all records.
std::vector<RoaBatch> join(std::vector<RoaBatch> batches);

// `records` is sorted, without duplicates, and stays so.
BatchResult apply_batch(RoaBatch batch, std::vector<Roa>& records);

}  // namespace kestrel::rpki
