#include "core/output/worklist.hpp"

#include <array>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

namespace kestrel {
namespace {

constexpr unsigned bucket_shift = 32 + 13;  // some 500 routes, or 128 pages
constexpr unsigned low_digit_bits = 7;
constexpr std::size_t most_rows_in_one_bucket = 2048;

// A stable counting sort by one digit.
template <unsigned shift, unsigned bits>
void distribute(std::span<const std::uint64_t> from, std::span<std::uint64_t> to) {
  const auto digit = [](std::uint64_t entry) { return entry >> shift & ((1U << bits) - 1); };
  std::array<std::uint32_t, 1U << bits> starts{};
  for (const std::uint64_t entry : from) ++starts[digit(entry)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  for (const std::uint64_t entry : from) to[starts[digit(entry)]++] = entry;
}

}  // namespace

inline void Worklist::Buckets::add(std::uint64_t entry, bool are_few) {
  const std::size_t bucket = are_few ? 0 : entry >> bucket_shift;
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  buckets[bucket].push_back(entry);
}

Worklist::Entries Worklist::Buckets::take_sorted(bool are_few) {
  Entries bucket = std::move(buckets[next++]);
  if (is_done()) *this = {};
  if (are_few) {
    boost::sort::pdqsort_branchless(bucket.begin(), bucket.end());
    return bucket;
  }
  // These keys differ only in their low bits, and a route's rows were gathered page by page.
  Entries by_low_digit(bucket.size());
  distribute<32, low_digit_bits>(bucket, by_low_digit);
  distribute<32 + low_digit_bits, bucket_shift - 32 - low_digit_bits>(by_low_digit, bucket);
  return bucket;
}

bool Worklist::is_small() const { return size_ <= most_rows_in_one_bucket; }

SlotMask Worklist::owed_little() const {
  if (is_small()) return 0;
  const std::uint32_t little = std::ranges::max(pages_owed_) / 8;
  SlotMask found = 0;
  for (const unsigned position : SetBits{recipients}) {
    if (pages_owed_[position] < little) found |= bit(position);
  }
  return found;
}

void Worklist::end_gathering_slice(bool was_last) {
  if (!is_small()) {
    for (const std::uint64_t row : fresh_) by_route_.add(row, false);
    fresh_.clear();
  }
  if (!was_last) return;
  by_route_.buckets.push_back(std::move(fresh_));
  grouped_.reserve(size_);
  starts_route_.resize(size_ + 1);
  starts_route_.back() = true;
  stage_ = Stage::sorting;
}

std::size_t Worklist::sort_slice(std::size_t rows) {
  std::size_t done = 0;
  while (done < rows && !by_route_.is_done()) done += group_next_bucket();
  if (!by_route_.is_done()) return done;
  if (2 * route_count_ <= size_) {
    rows_ = std::move(grouped_);
    by_first_prefix_ = {};
  }
  rows_.reserve(size_);
  while ((done < rows || is_small()) && !by_first_prefix_.is_done()) {
    const std::size_t ordered = order_next_bucket();
    if (!is_small()) done += ordered;
  }
  if (!by_first_prefix_.is_done()) return done;
  grouped_ = std::vector<PrefixId>{};
  starts_route_ = std::vector<bool>{};
  stage_ = Stage::ready;
  return done;
}

// These two return how many entries they dealt with.
std::size_t Worklist::group_next_bucket() {
  const Entries bucket = by_route_.take_sorted(is_small());
  std::uint64_t route = ~std::uint64_t{0};
  for (const std::uint64_t row : bucket) {
    const auto prefix = static_cast<PrefixId>(row);
    if (std::exchange(route, row >> 32) != row >> 32) {
      by_first_prefix_.add(entry(prefix, static_cast<std::uint32_t>(grouped_.size())), is_small());
      starts_route_[grouped_.size()] = true;
      ++route_count_;
    }
    grouped_.push_back(prefix);
  }
  return bucket.size();
}

std::size_t Worklist::order_next_bucket() {
  const Entries bucket = by_first_prefix_.take_sorted(is_small());
  for (const std::uint64_t route : bucket) {
    rows_.push_back(static_cast<PrefixId>(route >> 32));
    for (std::size_t at = static_cast<std::uint32_t>(route) + 1; !starts_route_[at]; ++at) {
      rows_.push_back(grouped_[at]);
    }
  }
  return bucket.size();
}

}  // namespace kestrel
