// A change of export policy is soon over, however many neighbors have rules of their own.

#include <gtest/gtest.h>

#include "core/policy/rule_filter.hpp"
#include "unit/router/busy_router.hpp"

namespace kestrel::sim::export_change_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;

Prefix numbered(std::uint32_t route) { return {Address::ipv4(0x0a000000 + (route << 8)), 24}; }

std::shared_ptr<const Rule> rejecting(Condition::Test test) {
  return std::make_shared<const Rule>(
      Rule{.conditions = {{std::move(test)}}, .outcome = Outcome::reject});
}

Condition::Test is_route(std::uint32_t route) {
  PrefixList::Builder list;
  list.add(PrefixRange::exactly(numbered(route)));
  return match::PrefixIn{std::make_shared<const PrefixList>(std::move(list))};
}

// The first neighbor sends a table. Each has the common rules, and then one of its own.
struct ExportChange : testing::TestWithParam<Relationship>, BusyRouter {
  static constexpr std::uint32_t neighbors = 70;
  static constexpr std::uint32_t table_size = 8000;
  // A walk for each neighbor takes over 8 million.
  static constexpr effort::Steps few_steps = 1'000'000;

  static Config config(const Rules& common) {
    Config config = customers(neighbors);
    if (GetParam() == Relationship::route_server_client)
      config.server = std::make_shared<const ServerPolicy>();
    std::uint32_t unused_route = table_size;
    for (NeighborConfig& neighbor : config.neighbors) {
      neighbor.session.relationship = GetParam();
      Rules rules = common;
      rules.push_back(rejecting(is_route(unused_route++)));
      neighbor.export_filter = make_filter(rules, {config.asn, config.asn}).value();
    }
    return config;
  }

  ExportChange() : BusyRouter{config({})} {
    make_invalid(0);
    announce(0, 0, table_size, 4);
    finish();
    take_news();
  }

  void set_common_rules(const Rules& rules) {
    stage.router.reconfigure(std::make_shared<const Config>(config(rules)), stage.now);
  }
  void make_invalid(std::uint32_t route) {
    stage.router.set_roas(std::make_shared<const RoaTable>(std::vector{Roa{numbered(route), 24}}));
  }
  void expect_a_quick_end(std::size_t withdrawn, std::size_t announced) {
    const effort::Meter meter;
    finish();
    EXPECT_LT(meter.steps(), few_steps);
    const News news = take_news();
    EXPECT_EQ(news.withdrawn, withdrawn);
    EXPECT_EQ(news.announced.size(), announced);
  }

  std::shared_ptr<const Rule> rpki = rejecting(match::RpkiState{{false, true, false}});
};

TEST_P(ExportChange, ToRpkiRulesAndThenToTheRecords) {
  set_common_rules({rpki});
  expect_a_quick_end(1, 0);
  make_invalid(table_size - 1);
  expect_a_quick_end(1, 1);
  set_common_rules({});
  expect_a_quick_end(0, 1);
}

TEST_P(ExportChange, ToRecordsThatMakeRoutesValidConcernsOnlyRulesThatAskForThat) {
  set_common_rules({rpki});
  expect_a_quick_end(1, 0);
  std::vector records{Roa{numbered(0), 24}};
  for (std::uint32_t route = 1; route < table_size; ++route)
    records.push_back({numbered(route), 24, Asn{100'000 + route / 4 * 4}});
  stage.router.set_roas(std::make_shared<const RoaTable>(records));
  expect_a_quick_end(0, 0);

  set_common_rules({rpki, rejecting(match::RpkiState{{false, false, true}})});
  finish();
  records.pop_back();
  stage.router.set_roas(std::make_shared<const RoaTable>(records));
  expect_a_quick_end(1, 0);
}

TEST_P(ExportChange, ToAListThatAllUse) {
  set_common_rules({rejecting(is_route(5))});
  expect_a_quick_end(1, 0);
  set_common_rules({rejecting(is_route(5000))});
  expect_a_quick_end(1, 1);
}

TEST_P(ExportChange, EndsThoughANeighborKeepsAskingForTheTable) {
  announce(0, 2 * table_size, 20'000, 1);  // so that an answer takes several turns
  finish();
  Buffer request;
  encode_route_refresh(Family::ipv4, request);
  set_common_rules({rejecting(is_route(5))});
  for (int turn = 0; turn < 250; ++turn) {
    stage.router.received(lines.front(), request.bytes(), stage.now);
    take_turn(40ms);
  }
  for (const auto& neighbor : stage.router.neighbors())
    EXPECT_FALSE(stage.router.output().is_revising(neighbor->slot()));
}

INSTANTIATE_TEST_SUITE_P(Neighbors, ExportChange,
                         testing::Values(Relationship::customer,
                                         Relationship::route_server_client));

}  // namespace
}  // namespace kestrel::sim::export_change_test
