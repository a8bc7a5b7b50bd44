#include "core/fib/buckets.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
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

// A group without a backup, as the writer makes it.
struct WeightedGroup {
  std::vector<std::uint8_t> weights;
  Buckets buckets = deal_buckets(Buckets(usual_buckets, no_owner), weights.size(), {}, {weights});

  [[nodiscard]] std::vector<WeightedMember> members() const {
    std::vector<WeightedMember> all;
    for (const std::uint8_t weight : exact_weights_for(buckets, weights.size()))
      all.push_back({all.size(), weight});
    return all;
  }

  void lose(std::size_t leaver, bool is_removed) {
    Buckets after = buckets;
    std::vector<WeightedMember> rest = members();
    std::erase_if(rest, [&](const WeightedMember& one) { return one.place == leaver; });
    if (is_removed) rebalance(after, rest);
    std::vector<std::size_t> loose;
    for (std::size_t index = 0; index < after.size(); ++index) {
      if (after[index] != buckets[index]) loose.push_back(index);
    }
    weights.erase(std::next(weights.begin(), static_cast<std::ptrdiff_t>(leaver)));
    buckets = deal_buckets(renumbered(after, leaver), weights.size(), loose, {weights});
  }

  void check(double tolerance) const {
    Buckets written(buckets.size(), unoccupied);
    for (const auto& step : steps_to(buckets)) rebalance(written, step);
    rebalance(written, members());
    ASSERT_EQ(written, buckets);
    const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (std::size_t sharer = 0; sharer < weights.size(); ++sharer) {
      ASSERT_GT(std::ranges::count(buckets, sharer), 0);
      ASSERT_NEAR(std::ranges::count(buckets, sharer), usual_buckets * weights[sharer] / total,
                  tolerance);
    }
  }
};

TEST(Buckets, WeightedSharersComeAndGoWithoutMovingOthersFlows) {
  for (unsigned seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    const auto weight = [&] { return static_cast<std::uint8_t>(25 + random() % 230); };
    WeightedGroup group{{weight(), weight(), weight()}};
    for (int change = 0; change < 60; ++change) {
      const Buckets before = group.buckets;
      const std::size_t count = group.weights.size();
      if (count == 2 || (count < 16 && random() % 2 == 0)) {
        group.weights.push_back(weight());
        group.buckets = deal_buckets(before, count + 1, {}, {group.weights});
        ASSERT_EQ(count_moves(before, group.buckets, count), 0);
      } else {
        const std::size_t leaver = random() % count;
        group.lose(leaver, random() % 2 == 0);
        ASSERT_EQ(count_moves(renumbered(before, leaver), group.buckets, no_owner), 0);
      }
      group.check(3);
    }
  }
}

TEST(Buckets, NewWeightsMoveOnlyWhatTheyMust) {
  WeightedGroup group{{100, 100, 100}};
  const Buckets before = group.buckets;
  group.weights = {95, 100, 105};
  group.buckets = deal_buckets(before, 3, {}, {group.weights, true});
  group.check(0.5);
  EXPECT_EQ(count_moves(before, group.buckets, no_owner), 2);
}

// Each step costs Linux a grace period of RCU.
TEST(Buckets, NewcomersTakeFewSteps) {
  const auto fresh = [](std::size_t sharers) {
    return deal_buckets(Buckets(usual_buckets, no_owner), sharers);
  };
  EXPECT_LE(steps_to(deal_buckets(fresh(2), 8)).size(), 2);
  EXPECT_EQ(steps_to(deal_buckets(fresh(15), 16)).size(), 1);
}

TEST(Buckets, TheLightestSharersKeepOneEach) {
  WeightedGroup group{std::vector<std::uint8_t>(63, 1)};
  group.weights.push_back(255);
  group.buckets = deal_buckets(group.buckets, 64, {}, {group.weights});
  EXPECT_EQ(std::ranges::count(group.buckets, 63), usual_buckets - 63);
  group.check(usual_buckets);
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
