#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "shell/control/commands/explain.hpp"
#include "unit/router/featured_stage.hpp"

namespace kestrel::sim::explain_wave_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;

// The first customer announces 10.0.0.0/24 in a wave.
struct ExplainInAWave : testing::Test, FeaturedStage {
  ExplainInAWave() {
    advance(5s);
    first.say(marker_record(0));
    first.say(update_body({.path = {Asn{1}}, .next_hop = Address::ipv4(1)}, {numbered(0)}),
              MessageType::update);
  }

  std::string outcome_for(const std::string& name) {
    control::Request request{R"({"words":["10.0.0.0/24"],"json":true})"};
    control::Answer answer = control::explain(stage.router, request);
    std::string text;
    while (answer(text, stage.now)) stage.run();
    std::istringstream lines{text};
    for (std::string line; std::getline(lines, line);) {
      const auto record = nlohmann::json::parse(line);
      if (record.contains("sent") && record["name"] == name) return record["reason"];
    }
    return text;
  }
};

TEST_F(ExplainInAWave, NamesTheBusyNeighborsUntilTheyAreDone) {
  second.say(marker_record(0));
  EXPECT_EQ(outcome_for("3"), "held back by a wave; still busy: 1, 2");
  EXPECT_THAT(outcome_for("1"), testing::StartsWith("not sent"));
  first.say(marker_record(last_stage));
  EXPECT_EQ(outcome_for("3"), "held back by a wave; still busy: 2");
  second.say(marker_record(last_stage));
  EXPECT_THAT(outcome_for("3"), testing::StartsWith("sent with path"));
}

TEST_F(ExplainInAWave, SaysThatAWithdrawalWaitsToo) {
  const auto replaced =
      update_body({.path = {Asn{1}, Asn{3}}, .next_hop = Address::ipv4(1)}, {numbered(0)});
  first.say(marker_record(last_stage));
  advance(5s);
  first.say(marker_record(0));
  first.say(replaced, MessageType::update);
  EXPECT_EQ(outcome_for("3"), "its withdrawal is held back by a wave; still busy: 1");
}

}  // namespace
}  // namespace kestrel::sim::explain_wave_test
