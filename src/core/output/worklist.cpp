#include "core/output/worklist.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel {
namespace {

constexpr unsigned bucket_shift = 32 + 13;  // some 500 routes, or 128 pages
constexpr std::size_t most_rows_in_one_bucket = 2048;

}  // namespace

void Worklist::Buckets::add(std::span<const std::uint64_t> entries, bool are_few) {
  for (const std::uint64_t entry : entries) {
    const std::size_t bucket = are_few ? 0 : entry >> bucket_shift;
    if (bucket >= buckets.size()) buckets.resize(bucket + 1);
    buckets[bucket].push_back(entry);
  }
}

Worklist::Entries Worklist::Buckets::take_sorted() {
  Entries bucket = std::move(buckets[next++]);
  if (is_done()) *this = {};
  boost::sort::pdqsort_branchless(bucket.begin(), bucket.end());
  return bucket;
}

bool Worklist::is_small() const { return size_ <= most_rows_in_one_bucket; }

void Worklist::end_gathering_slice(bool was_last) {
  if (!is_small()) {
    by_route_.add(fresh_, false);
    fresh_.clear();
  }
  if (!was_last) return;
  by_route_.buckets.push_back(std::move(fresh_));
  rows_.reserve(size_);
  stage_ = Stage::sorting;
}

std::size_t Worklist::sort_slice(std::size_t rows) {
  std::size_t done = 0;
  while (done < rows && !by_route_.is_done()) {
    Entries bucket = by_route_.take_sorted();
    std::uint64_t first = ~std::uint64_t{0};  // of the route
    for (std::uint64_t& row : bucket) {
      if (row >> 32 != first >> 32) first = row;
      row = entry(static_cast<PrefixId>(first), static_cast<PrefixId>(row));
    }
    by_first_prefix_.add(bucket, is_small());
    done += bucket.size();
  }
  while ((done < rows || is_small()) && !by_first_prefix_.is_done()) {
    const Entries bucket = by_first_prefix_.take_sorted();
    rows_.insert(rows_.end(), bucket.begin(), bucket.end());
    done += is_small() ? 0 : bucket.size();
  }
  if (by_route_.is_done() && by_first_prefix_.is_done()) stage_ = Stage::ready;
  return done;
}

}  // namespace kestrel
