#include "lab/report/report.hpp"

#include <gmock/gmock.h>

#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

using testing::HasSubstr;
using testing::Not;

Record host_record(std::size_t host, float finish) {
  return {.checks_planned = 1,
          .hosts = 2,
          .host = host,
          .episodes = {{.label = "cut",
                        .finishes = {finish},
                        .last_router = std::to_string(host),
                        .awaited = {.at = finish / 2, .router = std::to_string(host)},
                        .detection = finish / 2}},
          .checks = {{.routers_expected = 2, .routers = 1}}};
}

TEST(Merge, TheSlowestHostSetsTheTimes) {
  const Record whole = merge_records({host_record(0, 2), host_record(1, 8)});
  EXPECT_TRUE(whole.passed());
  EXPECT_EQ(whole.episodes.at(0).clean(), 8);
  EXPECT_EQ(repair_of(whole.episodes.at(0)), 4);
  EXPECT_EQ(whole.episodes.at(0).last_router, "1");
  EXPECT_EQ(whole.episodes.at(0).awaited.router, "1");
}

TEST(Merge, ACopyOfOneRecordDoesNotStandInForAMissingOne) {
  const Record whole = merge_records({host_record(0, 2), host_record(0, 2)});
  EXPECT_FALSE(whole.passed());
  EXPECT_EQ(verdicts(whole)[2].outcome, "not fully checked");
}

TEST(Merge, OneHostsFindingBreaksThePromise) {
  Record bad = host_record(1, 2);
  bad.findings.note(Flaw::leak, "somewhere");
  const Record whole = merge_records({host_record(0, 2), bad});
  EXPECT_FALSE(whole.passed());
  EXPECT_EQ(verdicts(whole)[3].outcome, "broken");
  EXPECT_EQ(verdicts(whole)[0].outcome, "held");
}

TEST(Merge, RefusesRecordsOfDifferentRuns) {
  Record other = host_record(1, 2);
  other.digest = 1;
  EXPECT_THROW(merge_records({host_record(0, 2), other}), Refusal);
}

TEST(HtmlReport, OthersTextStaysText) {
  Record record = host_record(0, 2);
  record.scenario = record.episodes[0].label = record.episodes[0].awaited.reason = "<script>";
  record.findings.note(Flaw::healthy_reset, "<script>");
  EXPECT_THAT(html_report(record), Not(HasSubstr("<script>")));
  EXPECT_THAT(html_report(record), HasSubstr("&#60;script&#62;"));
}

}  // namespace
}  // namespace kestrel::lab
