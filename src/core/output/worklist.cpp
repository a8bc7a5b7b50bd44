#include "core/output/worklist.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel {
namespace {

constexpr unsigned bucket_shift = 32 + 13;  // some 500 routes
constexpr std::size_t most_rows_in_one_bucket = 2048;

}  // namespace

void Worklist::end_gathering_slice(bool was_last) {
  if (size_ > most_rows_in_one_bucket) {
    for (const std::uint64_t entry : fresh_) {
      const std::size_t bucket = entry >> bucket_shift;
      if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
      buckets_[bucket].push_back(entry);
    }
    fresh_.clear();
  }
  if (!was_last) return;
  buckets_.push_back(std::move(fresh_));
  rows_.reserve(size_);
  stage_ = Stage::sorting;
}

std::size_t Worklist::sort_slice(std::size_t rows) {
  const std::size_t before = rows_.size();
  for (; next_bucket_ < buckets_.size() && rows_.size() - before < rows; ++next_bucket_) {
    Entries bucket = std::move(buckets_[next_bucket_]);
    boost::sort::pdqsort_branchless(bucket.begin(), bucket.end());
    rows_.insert(rows_.end(), bucket.begin(), bucket.end());
  }
  if (rows_.size() == size_) {
    buckets_ = std::vector<Entries>{};
    stage_ = Stage::ready;
  }
  return rows_.size() - before;
}

}  // namespace kestrel
