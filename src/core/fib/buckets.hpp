#pragma once

#include <cstdint>
#include <span>
#include <vector>

// A flow's hash picks a bucket of a resilient group, and the bucket's owner gets the flow. So a new
// group keeps an old one's flows in place if it has the same owners (journal/keeping-flows.md).

namespace kestrel {

// For each bucket, its owner's place among the next hops that share the traffic.
using Buckets = std::vector<std::size_t>;
inline constexpr std::size_t no_owner = SIZE_MAX;

// With 128 or more, a backup beside the last sharer would be due half a bucket, and so get one.
inline constexpr std::size_t usual_buckets = 120;
inline constexpr std::uint8_t backup_weight = 1;

struct WeightedMember {
  std::size_t place = 0;
  std::uint8_t weight = 0;
};

// The shares that the sharers are to have.
struct Weighing {
  std::span<const std::uint8_t> weights;  // equal if empty
  bool is_new = false;                    // so buckets may pass between any two sharers
};

// Gives away the buckets without an owner, and then gives each sharer that had none its share.
// Only the `loose` ones may pass between two sharers that had some, and only to even the shares
// out. Linux has just taken those from a lost sharer, and dealt most to those that had most.
// A share that is then still far off shows that the weights have changed too, and all are mended.
Buckets deal_buckets(Buckets buckets, std::size_t sharers, std::span<const std::size_t> loose = {},
                     Weighing weighing = {});

// Weights in proportion to the sharers' buckets. Linux then moves none, and when a sharer is
// removed it moves only that one's. With equal weights, its rounding would move others too.
std::vector<std::uint8_t> weights_for(const Buckets& buckets, std::size_t sharers);
// The same for uneven shares, which rounding would not keep.
std::vector<std::uint8_t> exact_weights_for(const Buckets& buckets, std::size_t sharers);

// Linux has no request that sets a bucket. But a group that is given these members in turn, and
// then its own weights, ends up with these buckets. `no_owner` is a further member, which holds
// those that are still to be dealt.
std::vector<std::vector<WeightedMember>> steps_to(const Buckets& buckets);

}  // namespace kestrel
