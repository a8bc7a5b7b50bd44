// Short campaigns on real daemons must pass, and their records must fail once a bug is planted.
#include <gtest/gtest.h>

#include <ranges>

#include "check/attributes.hpp"
#include "check/check.hpp"
#include "planted/campaigns.hpp"
#include "planted/forgery.hpp"

namespace history {
namespace {

constexpr Asn stranger = 4'199'999'999;

TEST(Campaign, KeepsEveryPromise) {
  ASSERT_EQ(Campaigns::exit_codes["plain"], 0) << Campaigns::output("plain");
  const Findings findings = Forgery{Campaigns::folder / "plain"}.check();
  EXPECT_TRUE(findings.all_held()) << "an unaltered copy must pass too\n" << findings.report();
  for (const Tally tally : {Tally::withdrawals_after_loss, Tally::looped_offers, Tally::restarts,
                            Tally::sampled_tables, Tally::sessions_lost}) {
    EXPECT_GT(findings.tally(tally), 0) << findings.report();
  }
}

TEST(Campaign, KeepsEveryPromiseWithKernelTables) {
  EXPECT_EQ(Campaigns::exit_codes["kernel"], 0) << Campaigns::output("kernel");
}

TEST(Campaign, FailsWithADaemonThatKeepsWithdrawnPrefixes) {
  ASSERT_EQ(Campaigns::exit_codes["forgetful"], 1) << Campaigns::output("forgetful");
  const Findings findings = check_record(Record{Campaigns::folder / "forgetful"}, 2);
  EXPECT_TRUE(findings.was_broken(Rule::late_withdrawal));
  EXPECT_TRUE(findings.was_broken(Rule::wrong_final_table));
}

class PlantedBug : public testing::Test {
 protected:
  using Table = std::vector<TableGroup>;

  explicit PlantedBug(const char* campaign = "plain") : forgery{Campaigns::folder / campaign} {}

  const Event* last_table(RouterId router, TableKind kind = TableKind::final) const {
    const Event* last = nullptr;
    for (const Event* event : record.by_router[router]) {
      if (event->kind == Kind::table && TableKind{event->side} == kind) last = event;
    }
    return last;
  }

  // Connections as they stood just before each router's last table.
  std::vector<Forgery::Spot> settled_spots(Relation relation) const {
    std::vector<Forgery::Spot> found;
    for (RouterId router = 0; router < scenario.routers.size(); ++router) {
      if (last_table(router)->value < last_checkpoint().value) continue;
      for (const auto& spot : forgery.spots(router, last_table(router)->millis() - 1)) {
        if (spot.link.relation == relation) found.push_back(spot);
      }
    }
    return found;
  }

  const Event& last_checkpoint() const {
    return **std::ranges::find(record.general | std::views::reverse, Kind::checkpoint,
                               &Event::kind);
  }

  Table table_of(RouterId router) const {
    return decode_table(last_table(router)->payload(), scenario.prefixes);
  }

  void alter_table(RouterId router, TableKind kind, const std::function<void(Table&)>& alter) {
    const Event* original = last_table(router, kind);
    Table table = decode_table(original->payload(), scenario.prefixes);
    alter(table);
    forgery.remove(
        [&](const Event& e) { return e.kind == Kind::table && e.time == original->time; });
    forgery.add(*original, original->millis() + 1, encode_table(table, scenario.prefixes));
  }

  // A router that is offered the bait, is killed and returns: a connection from each life.
  std::pair<Forgery::Spot, Forgery::Spot> offer_bait_before_a_crash() {
    for (const auto& after : settled_spots(Relation::provider)) {
      const auto& down = forgery.timeline().routers[after.router].down.all();
      if (down.size() < 2) continue;
      for (const auto& before : forgery.spots(after.router, down.back().from - 100)) {
        forgery.hear(before, {.announced = {scenario.bait}, .path = {stranger}});
        return {before, after};
      }
    }
    throw std::runtime_error("no router was restarted");
  }

  // Routers advertise a worse route to the bait than their customers have long offered.
  void pass_over_customers_offers() {
    const Path worse{stranger, stranger};
    for (const auto& spot : settled_spots(Relation::customer)) {
      auto earlier = spot;
      earlier.time -= record.settings.deadline() + 300;
      forgery.hear(earlier, {.announced = {scenario.bait}, .path = {asn_of(spot.link.neighbor)}});
      for (const auto& second : forgery.spots(spot.router, spot.time)) {
        if (second.link.relation == Relation::customer) continue;
        forgery.hear(second, {.announced = {scenario.bait}, .path = worse});
        forgery.say(spot, {.announced = {scenario.bait},
                           .path = {asn_of(spot.router), worse[0], worse[1]}});
      }
    }
  }

  void pause_providers_until_the_end() {
    for (const auto& spot : settled_spots(Relation::customer)) {
      forgery.add({.kind = Kind::paused, .subject = spot.router}, spot.time + 1);
    }
  }

  // A connection that the router gave up for this one, and whose close the relay has yet to read.
  Forgery::Spot predecessor_of(const Forgery::Spot& spot) {
    const auto& connections = forgery.timeline().sessions[spot.link.session].connections;
    const Millis replaced = connections.at(spot.connection).ends.at(spot.link.side).first_update;
    forgery.say({spot.router, spot.link, 999, replaced - 1}, {});
    return {spot.router, spot.link, 999, spot.time};
  }

  Asn asn_of(RouterId router) const { return scenario.routers[router].asn; }

  void expect_caught(std::initializer_list<Rule> rules) const {
    const Findings findings = forgery.check();
    for (const Rule rule : rules) EXPECT_TRUE(findings.was_broken(rule)) << findings.report();
  }

  Forgery forgery;
  const Record& record = forgery.record();
  const Scenario& scenario = record.scenario;
  Forgery::Spot to_customer = settled_spots(Relation::customer).at(0);
  RouterId culprit = to_customer.router;
};

TableGroup& learned_group(std::vector<TableGroup>& table) {
  return *std::ranges::find_if(table, [](const TableGroup& group) {
    return group.learned_from != 0 && group.learned_from != nowhere && !group.prefixes.empty();
  });
}

TEST_F(PlantedBug, Promise1LoopedRouteInstalled) {
  alter_table(culprit, TableKind::final, [&](Table& table) {
    table.push_back({bgp_identifier(to_customer.link.neighbor),
                     {asn_of(to_customer.link.neighbor), asn_of(culprit)},
                     {scenario.bait}});
  });
  expect_caught({Rule::own_network_in_path});
}

TEST_F(PlantedBug, Promise1LoopedRoutePassedOn) {
  forgery.say(to_customer,
              {.announced = {scenario.bait}, .path = {asn_of(culprit), stranger, asn_of(culprit)}});
  expect_caught({Rule::own_network_in_path});
}

TEST_F(PlantedBug, Promise2SilenceGoesUnnoticedJustPastTheDeadline) {
  const Millis silent_from = to_customer.time - record.settings.deadline() - 300;
  forgery.remove(
      [&](const Event& e) { return e.kind == Kind::delivered && e.millis() > silent_from; });
  expect_caught({Rule::late_withdrawal, Rule::route_outlives_offer});
}

TEST_F(PlantedBug, Promise3UpdateJustPastTheDeadline) {
  Event checkpoint = last_checkpoint();
  forgery.remove(
      [&](const Event& e) { return e.kind == Kind::checkpoint && e.time == checkpoint.time; });
  checkpoint.value = to_customer.time - convergence_deadline - 100;
  forgery.add(checkpoint, checkpoint.millis());
  forgery.hear(to_customer, {.withdrawn = {scenario.bait}});
  expect_caught({Rule::late_convergence});
}

TEST_F(PlantedBug, Promise3BlackHole) {
  alter_table(culprit, TableKind::final,
              [](Table& table) { learned_group(table).prefixes.pop_back(); });
  expect_caught({Rule::wrong_final_table});
}

TEST_F(PlantedBug, Promise3RightPathButWrongNeighbor) {
  alter_table(culprit, TableKind::final, [](Table& table) { ++learned_group(table).learned_from; });
  expect_caught({Rule::wrong_final_table});
}

TEST_F(PlantedBug, Promise3RouteToAnUnreachablePrefix) {
  alter_table(culprit, TableKind::final,
              [&](Table& table) { learned_group(table).prefixes.push_back(scenario.bait); });
  expect_caught({Rule::wrong_final_table});
}

TEST_F(PlantedBug, Promise3RouteKeptFromACustomer) {
  for (const TableGroup& group : table_of(culprit)) {
    if (group.path.size() == 1) forgery.say(to_customer, {.withdrawn = group.prefixes});
  }
  expect_caught({Rule::wrong_final_advertisement});
}

TEST_F(PlantedBug, Promise3RouteWithdrawnOnlyOnAReplacedConnection) {
  auto earlier = to_customer;
  --earlier.time;
  forgery.say(earlier, {.announced = {scenario.bait}, .path = {asn_of(culprit)}});
  forgery.say(predecessor_of(to_customer), {.withdrawn = {scenario.bait}});
  expect_caught({Rule::wrong_final_advertisement});
}

TEST_F(PlantedBug, NoneIfAReplacedConnectionsLastWordsAreReadLate) {
  forgery.say(predecessor_of(to_customer), {.withdrawn = {scenario.bait}});
  const Findings findings = forgery.check();
  EXPECT_FALSE(findings.was_broken(Rule::wrong_final_advertisement)) << findings.report();
}

TEST_F(PlantedBug, Promise4InventedRoute) {
  forgery.say(to_customer, {.announced = {scenario.bait}, .path = {asn_of(culprit), stranger}});
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedBug, Promise4BetterOfferIgnored) {
  pass_over_customers_offers();
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedBug, Promise4BetterOfferIgnoredJustBeforeALastPause) {
  pass_over_customers_offers();
  pause_providers_until_the_end();
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedBug, NoneIfALastPauseHidesThatTheBetterOffersSessionTimedOut) {
  pass_over_customers_offers();
  pause_providers_until_the_end();
  for (const auto& spot : settled_spots(Relation::customer)) {
    forgery.add({.kind = Kind::cut, .side = other(spot.link.side), .subject = spot.link.session},
                spot.time - record.settings.hold());
  }
  const Findings findings = forgery.check();
  EXPECT_FALSE(findings.was_broken(Rule::not_installed)) << findings.report();
}

TEST_F(PlantedBug, Promise4ProvidersRouteLeaksToAProvider) {
  const auto spot = settled_spots(Relation::provider).at(0);
  forgery.hear(spot, {.announced = {scenario.bait}, .path = {stranger}});
  forgery.say(spot, {.announced = {scenario.bait}, .path = {asn_of(spot.router), stranger}});
  expect_caught({Rule::forbidden_export});
}

TEST_F(PlantedBug, Promise5OldRouteAdvertised) {
  const auto [before, after] = offer_bait_before_a_crash();
  forgery.say(after, {.announced = {scenario.bait}, .path = {asn_of(after.router), stranger}});
  expect_caught({Rule::route_from_before_crash});
}

TEST_F(PlantedBug, Promise5OldRouteInstalled) {
  const auto lives = offer_bait_before_a_crash();
  alter_table(lives.second.router, TableKind::final, [&](Table& table) {
    table.push_back({bgp_identifier(lives.first.link.neighbor), {stranger}, {scenario.bait}});
  });
  expect_caught({Rule::route_from_before_crash});
}

TEST_F(PlantedBug, AnnouncementWithoutItsAttributes) {
  forgery.say(to_customer, {.announced = {scenario.bait}, .path = {asn_of(culprit)}});
  expect_caught({Rule::wrong_attributes});
}

TEST_F(PlantedBug, AnnouncementWithoutANextHop) {
  Bytes message =
      encode_update({.announced = {scenario.bait}, .path = {stranger}}, scenario.prefixes, 0);
  EXPECT_NO_THROW(decode_update(message, scenario.prefixes));
  const Bytes next_hop{0x40, 3, 4};
  std::ranges::search(message, next_hop)[1] = 99;  // an attribute that nobody knows
  EXPECT_THROW(decode_update(message, scenario.prefixes), std::runtime_error);
}

TEST_F(PlantedBug, EachAttributeWrongInTurn) {
  const Asn own = asn_of(culprit);
  const Path customers{asn_of(to_customer.link.neighbor)};
  const std::vector<Community> tag{{own, 1, 1}};
  const auto is_right = [&](Relation to, const Update& update) {
    return fault_in_attributes(scenario, culprit, {0, 0, 0, to}, update) == nullptr;
  };
  using enum Relation;
  EXPECT_TRUE(is_right(provider, {.next_hop = address_of(0, 0)}));
  EXPECT_FALSE(is_right(provider, {.next_hop = address_of(0, 1)}));
  EXPECT_FALSE(is_right(provider, {.preference = 300}));
  EXPECT_FALSE(is_right(provider, {.only_to_customer = own}));
  EXPECT_TRUE(is_right(customer, {.only_to_customer = stranger}));
  EXPECT_FALSE(is_right(customer, {}));
  EXPECT_FALSE(is_right(peer, {.only_to_customer = stranger}));
  EXPECT_TRUE(is_right(colleague, {.path = customers, .communities = tag, .preference = 300}));
  EXPECT_FALSE(is_right(colleague, {.path = customers, .communities = tag, .preference = 200}));
  EXPECT_FALSE(is_right(colleague, {.path = customers, .preference = 300}));
  EXPECT_FALSE(is_right(colleague, {.path = {stranger}, .preference = 100}));
}

TEST_F(PlantedBug, HealthySessionClosed) {
  forgery.add({.kind = Kind::closed,
               .side = to_customer.link.side,
               .subject = to_customer.link.session,
               .connection = to_customer.connection},
              to_customer.time);
  expect_caught({Rule::healthy_session_reset, Rule::session_missing});
}

TEST_F(PlantedBug, SessionNeverDialled) {
  forgery.remove([](const Event& e) { return e.connection != 0; });
  expect_caught({Rule::slow_redial, Rule::session_missing});
}

TEST_F(PlantedBug, BfdNeverComesUp) {
  forgery.claim_bfd();
  expect_caught({Rule::slow_detection});
}

class PlantedKernelBug : public PlantedBug {
 protected:
  PlantedKernelBug() : PlantedBug{"kernel"} {}
};

TEST_F(PlantedKernelBug, RouteLeadsNowhere) {
  alter_table(culprit, TableKind::kernel,
              [](Table& table) { learned_group(table).learned_from = nowhere; });
  expect_caught({Rule::wrong_kernel_table});
}

}  // namespace
}  // namespace history
