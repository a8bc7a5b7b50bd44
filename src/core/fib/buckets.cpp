#include "core/fib/buckets.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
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

// Dues are counted in parts of a bucket.
constexpr std::int64_t whole_bucket = 1024;
// No coming or going leaves a share so far from its due.
constexpr std::int64_t most_drift = 3 * whole_bucket;

// In proportion to the weights, but at least one bucket each.
std::vector<std::int64_t> dues_of(std::size_t buckets, std::size_t sharers,
                                  std::span<const std::uint8_t> weights) {
  const auto weight_of = [&](std::size_t sharer) { return weights.empty() ? 1 : weights[sharer]; };
  std::vector<std::size_t> lightest_first(sharers);
  std::iota(lightest_first.begin(), lightest_first.end(), 0);
  std::ranges::sort(lightest_first, {}, weight_of);
  auto room = static_cast<std::int64_t>(buckets) * whole_bucket;
  std::int64_t weight = 0;
  for (const std::size_t sharer : lightest_first) weight += weight_of(sharer);
  std::vector<std::int64_t> dues(sharers);
  for (const std::size_t sharer : lightest_first) {
    dues[sharer] = room * weight_of(sharer) / weight;
    if (dues[sharer] >= whole_bucket) continue;
    room -= dues[sharer] = whole_bucket;
    weight -= weight_of(sharer);
  }
  return dues;
}

using Steps = std::vector<std::vector<WeightedMember>>;

// Linux goes through the buckets in order, and hands those of a member with too many to the last
// member with too few. So one step deals out as many runs as have different owners.
Steps steps_from_a_filler(const Buckets& buckets) {
  Steps steps;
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

// A member can also take the first buckets of any number of others in one step, as a newcomer does.
// Returns the buckets before the step that has most givers, if one has several.
std::optional<Buckets> before_widest_gift(const Buckets& buckets) {
  std::map<std::size_t, std::vector<std::size_t>> gifts;  // by taker, where each of them ends
  std::set<std::size_t> seen{buckets.front()};
  for (std::size_t index = 1; index < buckets.size(); ++index) {
    if (seen.insert(buckets[index]).second) gifts[buckets[index - 1]].push_back(index);
  }
  const auto widest =
      std::ranges::max_element(gifts, {}, [](const auto& gift) { return gift.second.size(); });
  if (widest == gifts.end() || widest->second.size() < 2) return std::nullopt;
  Buckets earlier = buckets;
  for (const std::size_t end : widest->second) {
    for (std::size_t index = end; index > 0 && buckets[index - 1] == widest->first; --index)
      earlier[index - 1] = buckets[end];
  }
  return earlier;
}

std::vector<WeightedMember> members_of(const Buckets& buckets) {
  std::vector<WeightedMember> members;
  for (std::size_t place = 0;
       const std::size_t share : shares_in(buckets, std::ranges::max(buckets) + 1)) {
    if (share > 0) members.push_back({place, static_cast<std::uint8_t>(share)});
    ++place;
  }
  return members;
}

}  // namespace

Buckets deal_buckets(Buckets buckets, std::size_t sharers, std::span<const std::size_t> loose,
                     Weighing weighing) {
  std::vector<std::size_t> shares = shares_in(buckets, sharers);
  const std::vector<std::int64_t> dues = dues_of(buckets.size(), sharers, weighing.weights);
  const auto surplus = [&](std::size_t sharer) {
    return static_cast<std::int64_t>(shares[sharer]) * whole_bucket - dues[sharer];
  };
  const auto should_give = [&](std::size_t giver, std::size_t taker) {
    return shares[giver] > 1 && surplus(giver) > surplus(taker) + whole_bucket;
  };
  std::vector<std::size_t> everyone(sharers);
  std::iota(everyone.begin(), everyone.end(), 0);
  std::vector<std::size_t> newcomers;
  std::ranges::copy_if(everyone, std::back_inserter(newcomers),
                       [&](std::size_t sharer) { return shares[sharer] == 0; });

  // The buckets without an owner go to these in the end.
  std::vector<std::size_t> heirs;
  for (auto left = std::ranges::count(buckets, no_owner); left > 0; --left)
    ++shares[heirs.emplace_back(std::ranges::min(everyone, {}, surplus))];
  const auto bequeath = [&] {
    std::ranges::sort(heirs);  // long runs take few steps to write
    for (const std::size_t heir : heirs) *std::ranges::find(buckets, no_owner) = heir;
    heirs.clear();
  };
  bequeath();

  for (const std::size_t index : loose) {
    const std::size_t poorest = std::ranges::min(everyone, {}, surplus);
    if (!should_give(buckets[index], poorest)) continue;
    --shares[std::exchange(buckets[index], poorest)];
    ++shares[poorest];
  }

  const auto give_to = [&](const std::vector<std::size_t>& takers) {
    while (!takers.empty()) {
      const std::size_t poorest = std::ranges::min(takers, {}, surplus);
      const std::size_t richest = std::ranges::max(everyone, {}, surplus);
      if (!should_give(richest, poorest)) break;
      *std::ranges::find(buckets, richest) = no_owner;
      --shares[richest];
      ++shares[heirs.emplace_back(poorest)];
    }
    bequeath();
  };
  give_to(newcomers);
  const auto is_far_off = [&](std::size_t one) { return std::abs(surplus(one)) > most_drift; };
  if (weighing.is_new || std::ranges::any_of(everyone, is_far_off)) give_to(everyone);
  return buckets;
}

std::vector<std::uint8_t> exact_weights_for(const Buckets& buckets, std::size_t sharers) {
  const std::vector<std::size_t> shares = shares_in(buckets, sharers);
  const std::size_t factor = 255 / std::ranges::max(shares);
  std::vector<std::uint8_t> weights;
  weights.reserve(sharers);
  for (const std::size_t share : shares) weights.push_back(share * factor);
  return weights;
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

std::vector<std::vector<WeightedMember>> steps_to(const Buckets& buckets) {
  Steps best = steps_from_a_filler(buckets);
  Steps gifts;  // the last first. The group's own weights make the very last
  Buckets later = buckets;
  for (bool is_last = true; const auto earlier = before_widest_gift(later); is_last = false) {
    if (!is_last) gifts.push_back(members_of(later));
    later = *earlier;
    Steps steps = steps_from_a_filler(later);
    steps.insert(steps.end(), gifts.rbegin(), gifts.rend());
    if (steps.size() < best.size()) best = std::move(steps);
  }
  return best;
}

}  // namespace kestrel
