#include "core/fib/buckets.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "core/config/config.hpp"

namespace kestrel {
namespace {

static_assert(FibConfig::widest_multipath <= usual_buckets);

std::vector<std::size_t> shares_in(const Buckets& buckets, std::size_t sharers) {
  std::vector<std::size_t> shares(sharers);
  for (const std::size_t owner : buckets) {
    if (owner != no_owner) ++shares[owner];
  }
  return shares;
}

}  // namespace

Buckets deal_buckets(Buckets buckets, std::size_t sharers, std::span<const std::size_t> loose) {
  std::vector<std::size_t> shares = shares_in(buckets, sharers);
  const auto share_of = [&](std::size_t sharer) { return shares[sharer]; };
  const auto everyone = std::views::iota(0UZ, sharers);
  std::vector<std::size_t> newcomers;
  std::ranges::copy_if(everyone, std::back_inserter(newcomers),
                       [&](std::size_t sharer) { return shares[sharer] == 0; });

  std::vector<std::size_t> heirs;
  for (auto left = std::ranges::count(buckets, no_owner); left > 0; --left)
    ++shares[heirs.emplace_back(std::ranges::min(everyone, {}, share_of))];
  std::ranges::sort(heirs);  // long runs take few steps to write
  for (const std::size_t heir : heirs) *std::ranges::find(buckets, no_owner) = heir;

  for (const std::size_t index : loose) {
    const std::size_t poorest = std::ranges::min(everyone, {}, share_of);
    if (shares[buckets[index]] <= shares[poorest] + 1) continue;
    --shares[std::exchange(buckets[index], poorest)];
    ++shares[poorest];
  }

  while (!newcomers.empty()) {
    const std::size_t poorest = std::ranges::min(newcomers, {}, share_of);
    const std::size_t richest = std::ranges::max(everyone, {}, share_of);
    if (shares[richest] <= shares[poorest] + 1) break;
    *std::ranges::find(buckets, richest) = poorest;
    --shares[richest];
    ++shares[poorest];
  }
  return buckets;
}

std::vector<std::uint8_t> weights_for(const Buckets& buckets, std::size_t sharers) {
  constexpr std::size_t heaviest = 255;
  const std::vector<std::size_t> shares = shares_in(buckets, sharers);
  const std::size_t most = std::ranges::max(shares);
  std::vector<std::uint8_t> weights;
  weights.reserve(sharers);
  for (const std::size_t share : shares)
    weights.push_back(static_cast<std::uint8_t>((heaviest * share + most / 2) / most));
  return weights;
}

// Linux goes through the buckets in order, and hands those of a member with too many to the last
// member with too few. So one step deals out as many runs as have different owners.
std::vector<std::vector<WeightedMember>> steps_to(const Buckets& buckets) {
  std::vector<std::vector<WeightedMember>> steps;
  std::map<std::size_t, std::uint8_t> dealt;
  for (auto next = buckets.begin(); next != buckets.end();) {
    std::vector<std::size_t> takers;
    for (; next != buckets.end(); ++next) {
      if (takers.empty() || takers.back() != *next) {
        if (std::ranges::count(takers, *next) > 0) break;
        takers.push_back(*next);
      }
      ++dealt[*next];
    }
    std::vector<WeightedMember>& step = steps.emplace_back();
    if (next != buckets.end())
      step.push_back({no_owner, static_cast<std::uint8_t>(buckets.end() - next)});
    for (const auto& [owner, count] : dealt) {
      if (std::ranges::count(takers, owner) == 0) step.push_back({owner, count});
    }
    for (const std::size_t taker : takers | std::views::reverse)
      step.push_back({taker, dealt[taker]});
  }
  return steps;
}

}  // namespace kestrel
