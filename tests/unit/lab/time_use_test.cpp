#include "lab/report/time_use.hpp"

#include <gmock/gmock.h>

#include "lab/report/report.hpp"
#include "lab/run/monitor.hpp"

namespace kestrel::lab::time_use_test {
namespace {

using enum Counter;
using testing::DoubleNear;
using testing::HasSubstr;

// Counters that grow at these rates from one time to another, and stand still otherwise.
LoadCurve steady(std::initializer_list<std::pair<Counter, double>> rates,
                 Stretch during = {0, 10}) {
  Counters total;
  for (const auto& [counter, rate] : rates) total[counter] = rate * (during.to - during.from);
  return {{during.from, during.to}, {Counters{}, total}};
}

Episode idle_for_ten_seconds() {
  return {.step = 1, .finishes = {10}, .loads = {{0, 2, steady({{idle, 2}, {alive, 8}})}}};
}

TimeUse use_of(const Episode& episode) { return time_use({}, episode).value_or(TimeUse{}); }

double amount(const Parts& parts, std::string_view name) {
  const auto part = std::ranges::find(parts, name, &Part::name);
  return part == parts.end() ? -1 : part->amount;
}

TEST(TimeUse, HalfAndNinetyAreTheTimesByWhichSoManyWereDone) {
  const TimeUse ten = use_of({.finishes = {10, 1, 2, 3, 4, 5, 6, 7, 8, 9}});
  EXPECT_EQ(std::pair(ten.half, ten.ninety), std::pair(5.0, 9.0));
  const TimeUse three = use_of({.finishes = {1, 2, 3}});
  EXPECT_EQ(std::pair(three.half, three.ninety), std::pair(2.0, 3.0));
  EXPECT_FALSE(time_use({}, {}));
}

TEST(TimeUse, AWaitWithoutEvidenceIsUnknown) {
  const TimeUse use = use_of(idle_for_ten_seconds());
  EXPECT_EQ(use.waited_for(), "unknown");
  EXPECT_THAT(amount(use.waits, "unknown"), DoubleNear(10, 0.01));
}

TEST(TimeUse, EachMomentGoesToTheCauseThatHasEvidence) {
  Episode episode = idle_for_ten_seconds();
  episode.detection = 1;
  episode.awaited = {.at = 3, .state = "up"};
  episode.holds = {{0, 7}};
  episode.last_load.curve = steady({{running, 0.25}, {queued, 0.75}}, {7, 9});
  const TimeUse use = use_of(episode);
  for (const auto& [name, seconds] : Parts{{"detection", 1},
                                           {"redial", 2},
                                           {"hold", 4},
                                           {"core", 1.5},
                                           {"work", 0.5},
                                           {"unknown", 1}}) {
    EXPECT_THAT(amount(use.waits, name), DoubleNear(seconds, 0.03)) << name;
  }
  EXPECT_EQ(use.waited_for(), "hold");
}

TEST(TimeUse, ALateDetectionThatChangedNoRouteIsNotWaitedFor) {
  Episode episode = idle_for_ten_seconds();
  episode.detection = 20;
  episode.awaited = {.at = 2, .state = "suspect"};
  EXPECT_THAT(amount(use_of(episode).waits, "detection"), DoubleNear(2, 0.03));
}

TEST(TimeUse, ASuspectLinkThatReturnsCountsAsARedial) {
  Episode episode = idle_for_ten_seconds();
  episode.lacked_link = 6;
  EXPECT_EQ(use_of(episode).waited_for(), "redial");
}

TEST(TimeUse, ALinkThatHasReturnedButIsStillPoorCountsAsAPenalty) {
  Episode episode = idle_for_ten_seconds();
  episode.lacked_link = 2;
  const Record first{.hosts = 2, .episodes = {episode}};
  episode.avoided_link = 9;
  const Record whole = merge_records({first, {.hosts = 2, .host = 1, .episodes = {episode}}});
  const TimeUse use = use_of(whole.episodes.at(0));
  EXPECT_THAT(amount(use.waits, "redial"), DoubleNear(2, 0.03));
  EXPECT_THAT(amount(use.waits, "penalty"), DoubleNear(7, 0.03));
  EXPECT_EQ(use.waited_for(), "penalty");
}

TEST(TimeUse, APoorLinkThatIsLostEndsNoPenalty) {
  const Status before{.established = 3, .poor = 2};
  EXPECT_TRUE(has_ended_a_penalty(before, {.established = 3, .poor = 1}));
  EXPECT_FALSE(has_ended_a_penalty(before, {.established = 2, .poor = 1}));
  EXPECT_FALSE(has_ended_a_penalty(before, before));
}

TEST(TimeUse, SessionsThatComeUpLateBehindAQueueAtEveryCoreWaitedForACore) {
  Episode episode = idle_for_ten_seconds();
  episode.awaited = {.at = 9, .state = "up"};
  episode.loads[0].curve = steady({{alive, 8}, {queued, 1}});
  EXPECT_EQ(use_of(episode).waited_for(), "redial");
  episode.loads[0].curve = steady({{alive, 8}, {queued, 3}});
  EXPECT_EQ(use_of(episode).waited_for(), "core");
  episode.loads[0].curve = steady({{alive, 8}, {queued, 3}, {idle, 1}});
  EXPECT_EQ(use_of(episode).waited_for(), "redial") << "bursts between idle times are no queue";
}

Record host_with(std::size_t host, std::vector<float> finishes, const LoadCurve& curve) {
  return {.hosts = 2,
          .host = host,
          .episodes = {{.step = 1,
                        .finishes = std::move(finishes),
                        .loads = {{host, 2, curve}},
                        .last_load = {.host = host},
                        .least_work = {{host, {200'000'000, 7, 50'000}}}}}};
}

TEST(TimeUse, MergedSharesRunToTheWholeExchangesNinetyPercent) {
  // The first host computed for 1 s, and the second was idle. One router took 10 s, and the rest 4.
  const Record first = host_with(0, {1}, steady({{computing, 2}}, {0, 1}));
  const Record second = host_with(1, {4, 4, 4, 4, 4, 4, 4, 4, 10}, steady({{idle, 2}}));
  const Record whole = merge_records({first, second});
  const TimeUse use = time_use(whole, whole.episodes.at(0)).value_or(TimeUse{});
  EXPECT_EQ(use.ninety, 4);
  EXPECT_THAT(amount(use.cores, "computing"), DoubleNear(0.2, 1e-9));
  EXPECT_THAT(use.least, testing::Optional(testing::FieldsAre(400'000'000, 14, 50'000)));
  EXPECT_THAT(use.limit, testing::Optional(DoubleNear((4.0 + 1.0) / 4, 1e-9)));
  EXPECT_EQ(whole.episodes.at(0).last_load.host, 1);

  EXPECT_THAT(json_report(merge_records({first})), HasSubstr(R"("limit_s":null)"))
      << "one host's share is not the whole";
}

TEST(TimeUse, ThePlotKeepsOthersTextAsText) {
  Record record{.episodes = {idle_for_ten_seconds()}};
  record.episodes[0].label = "<script>";
  EXPECT_THAT(time_plot(record), HasSubstr("&#60;script&#62;"));
}

}  // namespace
}  // namespace kestrel::lab::time_use_test
