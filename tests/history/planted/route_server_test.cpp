// A route server gives each client the best route that it may have, and changes nothing in it.
#include "check/route_server.hpp"

#include "check/attributes.hpp"
#include "planted/planted_bug.hpp"

namespace history {
namespace {

class PlantedServerBug : public PlantedBug {
 protected:
  using Spot = Forgery::Spot;

  PlantedServerBug() : PlantedBug{"small/exchange"} {
    std::erase_if(clients, [&](const Spot& spot) { return spot.router != clients[0].router; });
    std::map<Asn, Spot> without_rules;
    for (const Spot& spot : clients) {
      if (spot.link.added_on_import.empty()) without_rules.emplace(spot.link.neighbor_asn, spot);
    }
    if (without_rules.size() < 3) throw std::runtime_error("the server has too few clients");
    auto next = without_rules.begin();
    for (Spot* role : {&first, &second, &shunned}) *role = (next++)->second;
  }

  Update route_from(const Spot& client, Path rest) const {
    rest.insert(rest.begin(), client.link.neighbor_asn);
    return {.announced = {scenario.bait},
            .path = rest,
            .next_hop = address_of(client.link.session, other(client.link.side))};
  }

  // Two clients offer the bait, and the better one keeps it from a third. The server gives all what
  // they are owed, except that `alter` has a say in what the victim gets.
  void serve_all(const Spot& victim, const std::function<void(Update&)>& alter) {
    Update steered = route_from(first, {});
    steered.communities = {{first.link.own_asn, 0, shunned.link.neighbor_asn}};
    forgery.hear(first, steered);
    forgery.hear(second, route_from(second, {stranger}));
    for (const Spot& client : clients) {
      const Asn asn = client.link.neighbor_asn;
      const bool gets_best = asn != first.link.neighbor_asn && asn != shunned.link.neighbor_asn;
      Update owed = gets_best ? route_from(first, {}) : route_from(second, {stranger});
      if (client.link.session == victim.link.session) alter(owed);
      forgery.say(client, owed);
    }
  }

  std::vector<Spot> clients = settled_spots(Relation::client);
  Spot first{}, second{}, shunned{};
};

TEST_F(PlantedServerBug, NoneIfEachClientGetsTheBestThatItMayHave) {
  serve_all(shunned, [](Update&) {});
  expect_held({Rule::path_hidden, Rule::not_transparent, Rule::not_installed,
               Rule::forbidden_export, Rule::wrong_final_advertisement, Rule::own_network_in_path});
}

TEST_F(PlantedServerBug, PathHiddenByACommunity) {
  serve_all(shunned, [](Update& update) { update = {}; });
  expect_caught({Rule::path_hidden});
}

TEST_F(PlantedServerBug, PathHiddenByTheClientsOwnRoute) {
  serve_all(first, [](Update& update) { update = {}; });
  expect_caught({Rule::path_hidden});
}

TEST_F(PlantedServerBug, WorseRouteSentWhileABetterOneHasLongStood) {
  const Millis length = record.settings.deadline() + 300;
  forgery.remove([](const Event& e) { return e.kind == Kind::injected; });
  for (const Spot& source : clients) {
    if (!is_calm(source, length)) continue;
    forgery.hear(before(source, length), route_from(source, {}));
  }
  forgery.hear(second, route_from(second, {stranger}));
  forgery.say(shunned, route_from(second, {stranger}));
  // Nothing is on offer at the checkpoint, so only the announcement itself can be at fault.
  for (const Spot& source : clients) forgery.hear(source, {.withdrawn = {scenario.bait}});
  expect_caught({Rule::path_hidden});
}

TEST_F(PlantedServerBug, ControlCommunityIgnored) {
  serve_all(shunned, [&](Update& update) { update = route_from(first, {}); });
  expect_caught({Rule::forbidden_export});
}

TEST_F(PlantedServerBug, ControlCommunityPassedOn) {
  serve_all(second, [&](Update& update) {
    update.communities = {{first.link.own_asn, 0, shunned.link.neighbor_asn}};
  });
  expect_caught({Rule::not_transparent});
}

TEST_F(PlantedServerBug, OwnNextHopSet) {
  serve_all(second, [&](Update& update) {
    update.next_hop = address_of(second.link.session, second.link.side);
  });
  expect_caught({Rule::not_transparent});
}

TEST_F(PlantedServerBug, PrependedUnasked) {
  serve_all(second, [](Update& update) { update.path.push_back(update.path[0]); });
  expect_caught({Rule::not_transparent});
}

TEST_F(PlantedServerBug, OwnAsAdded) {
  serve_all(second,
            [&](Update& update) { update.path.insert(update.path.begin(), first.link.own_asn); });
  expect_caught({Rule::own_network_in_path});
}

TEST_F(PlantedServerBug, OnlyToCustomerWrongInTurn) {
  const auto is_right = [&](const Update& update) {
    return fault_in_attributes(record, first.router, first.link, update) == nullptr;
  };
  EXPECT_TRUE(is_right({.only_to_customer = first.link.own_asn}));
  EXPECT_FALSE(is_right({.only_to_customer = stranger}));
  EXPECT_FALSE(is_right({}));
}

TEST_F(PlantedServerBug, ClientSendsAProvidersRouteToTheServer) {
  for (const Spot& to : settled_spots(Relation::route_server)) {
    for (const Spot& from : forgery.spots(to.router, to.time)) {
      if (from.link.relation != Relation::provider) continue;
      forgery.hear(from, {.announced = {scenario.bait}, .path = {stranger}});
      forgery.say(to, {.announced = {scenario.bait}, .path = {to.link.own_asn, stranger}});
    }
  }
  expect_caught({Rule::forbidden_export});
}

ServedRoute served_with(const std::vector<std::string>& communities, bool is_filtered = false) {
  return serve({.own_asn = 500, .neighbor_asn = 7, .is_filtered = is_filtered}, {1, 2},
               parse_communities(communities));
}

TEST(ControlCommunities, TheFirstRowThatFitsDecides) {
  for (const char* refusal : {"0:7", "500:0:7", "0:500", "500:0:0"}) {
    EXPECT_FALSE(served_with({refusal}).is_allowed) << refusal;
  }
  EXPECT_TRUE(served_with({"0:8", "501:0:7"}).is_allowed);
  EXPECT_TRUE(served_with({"0:500", "500:7"}).is_allowed);
  EXPECT_TRUE(served_with({"500:0:0", "500:1:7"}).is_allowed);
  EXPECT_FALSE(served_with({"0:7", "500:7"}).is_allowed);
  EXPECT_TRUE(served_with({filtered_community}).is_allowed);
  EXPECT_FALSE(served_with({filtered_community}, true).is_allowed);
}

TEST(ControlCommunities, TheLargestPrependForThatClientWins) {
  EXPECT_EQ(served_with({"500:101:7", "500:102:7", "500:103:0"}).path, (Path{1, 1, 1, 2}));
  EXPECT_EQ(served_with({"500:103:8", "500:101:0"}).path, (Path{1, 1, 2}));
}

TEST(ControlCommunities, AreRemovedWhicheverAsTheyName) {
  EXPECT_EQ(served_with({"0:8", "500:9", "1:1", "500:103:9", "500:104:9"}).communities,
            parse_communities({"1:1", "500:104:9"}));
}

}  // namespace
}  // namespace history
