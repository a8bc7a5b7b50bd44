// The merged record of three hosts must pass, and must fail once a bug is planted.
#include <algorithm>

#include "check/check.hpp"
#include "planted/campaigns.hpp"
#include "planted/forgery.hpp"

namespace history {
namespace {

class ThreeHosts : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(Campaigns::exit_codes["hosts"], 0) << Campaigns::output("hosts");
    forgery = std::make_unique<Forgery>(Campaigns::folder / "hosts");
  }

  [[nodiscard]] const HostLife& host(HostId id) const { return forgery->timeline().hosts[id]; }

  std::unique_ptr<Forgery> forgery;
};

TEST_F(ThreeHosts, KeepEveryPromiseThroughAPartitionAPauseAndAPowerLoss) {
  const Findings findings = check_record(forgery->record(), 2);
  EXPECT_TRUE(findings.all_held()) << findings.report();
  EXPECT_GT(findings.tally(Tally::withdrawals_after_loss), 0);
  EXPECT_FALSE(host(1).deaf_to[0].all().empty());
  EXPECT_FALSE(host(1).frozen.all().empty());
  EXPECT_EQ(host(2).off.all().size(), 1);
}

TEST_F(ThreeHosts, PassWithAClockAheadByLessThanItsStatedError) {
  forgery->shift_clock(1, usual_clock_error - 5);
  const Findings findings = forgery->check();
  EXPECT_TRUE(findings.all_held()) << findings.report();
}

TEST_F(ThreeHosts, FailIfRoutesOutliveThePartition) {
  const Record& record = forgery->record();
  const Millis struck = host(1).deaf_to[0].all().at(0).from;
  const Millis too_late = struck + record.settings.deadline() + 300;
  // Host 0's routers go on as if nothing had happened: they close nothing, and tell nobody.
  forgery->remove([&](const Event& e) {
    if (e.connection == 0 || e.millis() < struck || e.millis() > too_late) return false;
    const auto& routers = record.scenario.sessions[e.subject].routers;
    return record.host_of(routers.at(e.side)) == 0;
  });
  EXPECT_TRUE(forgery->check().was_broken(Rule::late_withdrawal));
}

TEST_F(ThreeHosts, FailIfSessionsEndWithNoFaultOfAHostToExplainIt) {
  forgery->remove([](const Event& e) { return e.kind == Kind::deaf_to; });
  EXPECT_TRUE(forgery->check().was_broken(Rule::healthy_session_reset));
}

TEST_F(ThreeHosts, GetNoVerdictIfAClockIsFurtherOff) {
  forgery->add({.kind = Kind::beat, .value = Nanos{usual_clock_error} * 1'000'000}, 1'000);
  EXPECT_THROW(std::ignore = forgery->check(), std::runtime_error);
}

TEST_F(ThreeHosts, GetNoVerdictIfOneIsMissing) {
  EXPECT_THROW(Record{Campaigns::folder / "hosts" / "host0-run1"}, std::runtime_error);
}

TEST_F(ThreeHosts, GetNoVerdictIfAFaultDisturbsTheLastCheckpoint) {
  forgery->add({.kind = Kind::thawed}, forgery->record().end - 10'000);
  EXPECT_THROW(std::ignore = forgery->check(), std::runtime_error);
}

}  // namespace
}  // namespace history
