// Routes that travel by name are judged like any others, and so is the use of catalogs itself.
#include "catalogs/writer.hpp"
#include "planted/planted_bug.hpp"

namespace history {
namespace {

class PlantedByName : public PlantedBug {
 protected:
  PlantedByName() { forgery.use_catalogs(); }

  // Replaces both OPENs of the culprit's connection.
  void withhold_the_capability() {
    const Bytes capabilities{6, 0, 65, 4, 0, 0, 0, 1};
    Bytes body(9);
    put_big(body, capabilities.size() + 2, 1);
    put_big(body, 2, 1);
    put_big(body, capabilities.size(), 1);
    append(body, capabilities);
    for (const Side side : both_sides) {
      Forgery::Spot spot = to_customer;
      spot.link.side = side;
      forgery.say_bytes(spot, frame(MessageType::open, body));
    }
  }

  void say(const Bytes& messages) { forgery.say_bytes(to_customer, messages); }
  void reply(catalogs::Kind kind) { forgery.reply(to_customer, kind); }

  const Update bait{.announced = {scenario.bait}, .path = {asn_of(culprit)}};
  const Detour detour{bait, scenario.prefixes, 0};
  const Label label{parse_community("100:7")};
};

TEST_F(PlantedByName, Promise1LoopedRoutePassedOn) {
  forgery.say(to_customer,
              {.announced = {scenario.bait}, .path = {asn_of(culprit), stranger, asn_of(culprit)}});
  expect_caught({Rule::own_network_in_path});
}

TEST_F(PlantedByName, Promise2WithdrawalNotPassedOn) {
  const Millis deadline = record.settings.deadline();
  for (const auto& spot : settled_spots(Relation::customer)) {
    forgery.hear(before(spot, deadline + 302), {.announced = {scenario.bait}, .path = {stranger}});
    forgery.say(before(spot, deadline + 301),
                {.announced = {scenario.bait}, .path = {asn_of(spot.router), stranger}});
    forgery.hear(before(spot, deadline + 300), {.withdrawn = {scenario.bait}});
    forgery.say(spot, {.withdrawn = {scenario.bait}});
  }
  expect_caught({Rule::late_withdrawal});
}

TEST_F(PlantedByName, Promise4BetterOfferIgnored) {
  pass_over_customers_offers();
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedByName, Promise4LabelLostOnTheWay) {
  forgery.hear(to_customer,
               {.announced = {scenario.bait}, .path = {stranger}, .communities = label});
  Update passed_on{
      .announced = {scenario.bait}, .path = {asn_of(culprit), stranger}, .communities = label};
  forgery.say(to_customer, passed_on);
  expect_held({Rule::not_installed});
  passed_on.communities.clear();
  forgery.say(to_customer, passed_on);
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedByName, NoneIfEachStepWaitsForItsReply) {
  forgery.say(to_customer, bait);
  expect_held({Rule::catalog_protocol, Rule::catalog_leak});
}

TEST_F(PlantedByName, StrangersCatalogNamedToAProvider) {
  forgery.say(settled_spots(Relation::provider).at(0), {.withdrawn = {scenario.bait}});
  expect_caught({Rule::catalog_leak});
}

TEST_F(PlantedByName, UnboundNumberAnnounced) {
  say(detour.routes);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, NumberBoundTwice) {
  say(detour.name);
  say(detour.name);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, BodyThatNobodyWanted) {
  say(detour.name);
  say(detour.body);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, BodyOfAnotherName) {
  say(detour.name);
  reply(catalogs::Kind::want);
  say(Detour{{.announced = {scenario.bait}, .communities = label}, scenario.prefixes, 0}.body);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, AnnouncedBeforeHave) {
  say(detour.name);
  reply(catalogs::Kind::want);
  say(detour.body);
  say(detour.routes);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, AnnouncedAfterARefusal) {
  say(detour.name);
  reply(catalogs::Kind::want);
  say(detour.body);
  reply(catalogs::Kind::refuse);
  say(detour.routes);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, CatalogsUsedWithoutTheCapability) {
  withhold_the_capability();
  forgery.say(to_customer, bait);
  expect_caught({Rule::catalog_protocol});
}

TEST_F(PlantedByName, CatalogsOfferedAlthoughTurnedOff) {
  forgery.claimed_settings().plain_percent = 100;
  expect_caught({Rule::wrong_catalog_offer});
}

TEST_F(PlantedByName, NoneForALossThatIsSentOnce) {
  say(frame(MessageType::catalogs, catalogs::loss_record(7, 1, 2)));
  expect_held({Rule::catalog_protocol});
}

TEST_F(PlantedByName, LossSentTwice) {
  const Bytes loss = catalogs::loss_record(7, 1, 2);
  say(frame(MessageType::catalogs, catalogs::joined(loss, loss)));
  expect_caught({Rule::catalog_protocol});
}

class PlantedHangUps : public PlantedByName {
 protected:
  // Each call ends after an OPEN, which lacks the capability in the last.
  void call(std::uint32_t times) {
    for (std::uint32_t number = 1; number <= times; ++number) {
      Bytes open{4, 0, 1, 0, 9, 1, 1, 1, 1};
      append(open, number == times
                       ? Bytes{0}
                       : Bytes{17, 2, 15, 6, 0, 65, 4, 0, 0, 0, 1, 239, 5, 'K', 'R', 'G', 'P', 3});
      const Forgery::Spot spot{culprit, to_customer.link, 900 + number,
                               static_cast<Millis>(number)};
      forgery.say_bytes(spot, frame(MessageType::open, open));
      forgery.add({.kind = Kind::closed,
                   .side = spot.link.side,
                   .subject = spot.link.session,
                   .connection = spot.connection},
                  spot.time + 1);
    }
  }
};

TEST_F(PlantedHangUps, TheSeventhCallMayLackTheCapability) {
  call(7);
  expect_held({Rule::wrong_catalog_offer});
}

TEST_F(PlantedHangUps, TheSixthMayNot) {
  call(6);
  expect_caught({Rule::wrong_catalog_offer});
}

TEST_F(PlantedHangUps, NorMayASession) {
  withhold_the_capability();
  call(7);
  expect_caught({Rule::wrong_catalog_offer});
}

TEST_F(PlantedByName, CatalogsNotOffered) {
  withhold_the_capability();
  expect_caught({Rule::wrong_catalog_offer});
}

}  // namespace
}  // namespace history
