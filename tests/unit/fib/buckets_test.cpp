#include "core/fib/buckets.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <ranges>

namespace kestrel::buckets_test {
namespace {

constexpr std::size_t backup = 1000;
constexpr std::size_t unoccupied = 1001;

// What Linux does to a resilient group's idle buckets when the group gets these members.
void rebalance(Buckets& buckets, const std::vector<WeightedMember>& members) {
  std::size_t total = 0;
  for (const WeightedMember& member : members) total += member.weight;
  std::map<std::size_t, std::ptrdiff_t> lacking;
  std::size_t running = 0;
  std::size_t given = 0;
  for (const auto& [place, weight] : members) {
    running += weight;
    const std::size_t bound = (buckets.size() * running + total / 2) / total;
    lacking[place] = std::ssize(std::views::iota(std::exchange(given, bound), bound)) -
                     std::ranges::count(buckets, place);
  }
  for (std::size_t& owner : buckets) {
    if (lacking.contains(owner) && lacking[owner] >= 0) continue;
    if (lacking.contains(owner)) ++lacking[owner];
    owner = std::ranges::find_if(members.rbegin(), members.rend(), [&](const auto& member) {
              return lacking[member.place] > 0;
            })->place;
    --lacking[owner];
  }
}

std::vector<WeightedMember> members_for(const Buckets& buckets, std::size_t sharers) {
  std::vector<WeightedMember> members;
  for (const std::uint8_t weight : weights_for(buckets, sharers))
    members.push_back({members.size(), weight});
  members.push_back({backup, backup_weight});
  return members;
}

Buckets as_written(const Buckets& wanted, std::size_t sharers) {
  Buckets buckets(wanted.size(), unoccupied);
  for (const auto& step : steps_to(wanted)) rebalance(buckets, step);
  rebalance(buckets, members_for(wanted, sharers));
  return buckets;
}

Buckets renumbered(Buckets buckets, std::size_t leaver) {
  std::ranges::replace(buckets, leaver, no_owner);
  for (std::size_t& owner : buckets) owner -= owner != no_owner && owner > leaver ? 1 : 0;
  return buckets;
}

// Linux removes the sharer itself after a lost session or carrier, but not after a withdrawal.
Buckets without(const Buckets& before, std::size_t sharers, std::size_t leaver, bool is_removed) {
  Buckets after = before;
  if (is_removed) {
    std::vector<WeightedMember> members = members_for(before, sharers);
    std::erase_if(members, [&](const WeightedMember& one) { return one.place == leaver; });
    rebalance(after, members);
  }
  std::vector<std::size_t> loose;
  for (std::size_t index = 0; index < after.size(); ++index) {
    if (after[index] != before[index]) loose.push_back(index);
  }
  return deal_buckets(renumbered(after, leaver), sharers - 1, loose);
}

// Other than to the newcomer, or from no owner.
std::size_t count_moves(const Buckets& before, const Buckets& after, std::size_t newcomer) {
  return std::ranges::count_if(std::views::iota(0UZ, before.size()), [&](std::size_t index) {
    return before[index] != no_owner && after[index] != newcomer && before[index] != after[index];
  });
}

double unevenness_of(const Buckets& buckets, std::size_t sharers) {
  const double fair = static_cast<double>(buckets.size()) / static_cast<double>(sharers);
  double worst = 0;
  for (std::size_t sharer = 0; sharer < sharers; ++sharer) {
    worst =
        std::max(worst, std::abs(static_cast<double>(std::ranges::count(buckets, sharer)) - fair));
  }
  return worst;
}

void change_at_random(std::size_t size, std::size_t sharers) {
  std::mt19937 random{size * sharers};
  Buckets buckets = deal_buckets(Buckets(size, no_owner), sharers);
  for (int change = 0; change < 30; ++change) {
    const Buckets before = buckets;
    if (sharers == 2 || (sharers < 64 && random() % 2 == 0)) {
      buckets = deal_buckets(before, ++sharers);
      ASSERT_EQ(count_moves(before, buckets, sharers - 1), 0);
    } else {
      const std::size_t leaver = random() % sharers;
      buckets = without(before, sharers--, leaver, random() % 2 == 0);
      ASSERT_EQ(count_moves(renumbered(before, leaver), buckets, no_owner), 0);
    }
    ASSERT_EQ(as_written(buckets, sharers), buckets);
    ASSERT_LE(unevenness_of(buckets, sharers), 2);
  }
}

TEST(Buckets, OnlyThoseOfTheSharerThatComesOrGoesMoveAndSharesStayEven) {
  // An inherited group may have from 64 to 127.
  for (const std::size_t size : {usual_buckets, 64UZ, 126UZ}) {
    for (std::size_t sharers = 2; sharers <= 64; ++sharers) change_at_random(size, sharers);
  }
}

TEST(Buckets, ABackupGetsNoneBesideTheLastOfEightSharers) {
  for (std::size_t sharers = 2; sharers <= 8; ++sharers) {
    const Buckets dealt = deal_buckets(Buckets(usual_buckets, no_owner), sharers);
    const std::vector<WeightedMember> members = members_for(dealt, sharers);
    for (std::size_t last = 0; last < sharers; ++last) {
      Buckets buckets = dealt;
      rebalance(buckets, {members[last], members.back()});
      EXPECT_EQ(buckets, Buckets(usual_buckets, last));
    }
  }
}

}  // namespace
}  // namespace kestrel::buckets_test
