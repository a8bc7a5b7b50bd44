#include "shell/control/commands/gap_log.hpp"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::control {
namespace {

Instant at(int seconds) { return Instant{} + Seconds{seconds}; }

TEST(GapLog, CountsOnlyPrefixesWithARouteBeforeAndAfter) {
  constexpr PrefixMask bystanders = 0b0011;
  constexpr PrefixMask victim = 0b0100;
  constexpr PrefixMask newcomer = 0b1000;
  GapLog log;
  log.note({7, newcomer}, true, at(0));
  log.note({7, bystanders | victim | newcomer}, false, at(1));
  log.note({7, victim | newcomer | 0b01}, true, at(3));
  log.note({7, victim}, false, at(4));
  log.note({7, 0b10}, true, at(6));
  EXPECT_TRUE(log.mentions(7));

  const GapLog::Gaps gaps = log.take({}).at(0);

  EXPECT_EQ(gaps.prefix_seconds, 2 + 5);
  EXPECT_EQ(gaps.longest, Seconds{5});
  EXPECT_FALSE(log.mentions(7));
  EXPECT_EQ(log.take({}).at(0).prefix_seconds, 0);
}

TEST(GapLog, AgreesWithFollowingEachPrefix) {
  constexpr PageId pages = 3;
  constexpr int span_length = 20;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  GapLog log;
  std::vector<std::array<PrefixMask, pages>> routed{
      {random(), random(), random()}};  // before each second
  for (int second = 0; second < 2 * span_length; ++second) {
    auto now = routed.back();
    for (PageId page = 0; page < pages; ++page) {
      const PrefixMask sparse = random();
      const PrefixMask changing = sparse & random();
      log.note({page, changing & now[page] & 0xffff}, false, at(second));
      log.note({page, changing & now[page] & ~0xffffULL}, false, at(second));
      log.note({page, changing & ~now[page]}, true, at(second));
      now[page] ^= changing;
    }
    routed.push_back(now);
  }

  const auto spans = log.take(std::array{at(span_length)});

  ASSERT_EQ(spans.size(), 2);
  for (std::size_t span = 0; span < spans.size(); ++span) {
    const auto states = std::span{routed}.subspan(span * span_length, span_length + 1);
    int total = 0;
    int longest = 0;
    for (PrefixId id = 0; id < pages * page_size; ++id) {
      const auto has_route = [&](const auto& state) {
        return (state[page_of(id)] & bit(place_of(id))) != 0;
      };
      if (!has_route(states.front()) || !has_route(states.back())) continue;
      int gap = 0;
      for (const auto& state : states) {
        gap = has_route(state) ? 0 : gap + 1;
        total += gap > 0 ? 1 : 0;
        longest = std::max(longest, gap);
      }
    }
    EXPECT_EQ(spans[span].prefix_seconds, total);
    EXPECT_EQ(spans[span].longest, Seconds{longest});
  }
}

}  // namespace
}  // namespace kestrel::control
