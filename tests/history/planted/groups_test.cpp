// Routes that travel by group are judged like any others, and so is the use of groups itself.
#include "planted/planted_bug.hpp"

namespace history {
namespace {

class PlantedByGroup : public PlantedBug {
 protected:
  PlantedByGroup() { forgery.use_groups(); }

  // Replaces both OPENs of the culprit's connection.
  void offer_groups(std::optional<std::uint32_t> limit) {
    Bytes capabilities{6, 0, 65, 4, 0, 0, 0, 1};
    if (limit) {
      append(capabilities, Bytes{239, 9, 'K', 'R', 'G', 'P', 1});
      put_big(capabilities, *limit, 4);
    }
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

  void define_bait(const Label& communities, Millis earlier = 0) {
    forgery.say_bytes(before(to_customer, earlier),
                      encode_definition({scenario.bait, communities}, scenario.prefixes));
  }

  void announce_bait(bool with_label = true) {
    forgery.say_bytes(to_customer, encode_group_announcement({asn_of(culprit)}, 0, with_label));
  }

  const Label label{parse_community("100:7")};
};

TEST_F(PlantedByGroup, Promise1LoopedRoutePassedOn) {
  forgery.say(to_customer,
              {.announced = {scenario.bait}, .path = {asn_of(culprit), stranger, asn_of(culprit)}});
  expect_caught({Rule::own_network_in_path});
}

TEST_F(PlantedByGroup, Promise2WithdrawalNotPassedOn) {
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

TEST_F(PlantedByGroup, Promise4BetterOfferIgnored) {
  pass_over_customers_offers();
  expect_caught({Rule::not_installed});
}

TEST_F(PlantedByGroup, Promise4LabelLostOnTheWay) {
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

TEST_F(PlantedByGroup, NoneIfALabelledDefinitionIsAnnouncedAtOnce) {
  define_bait(label);
  announce_bait();
  expect_held({Rule::group_protocol, Rule::needless_definition, Rule::label_leak});
}

TEST_F(PlantedByGroup, LabelThatTheAnnouncementLacks) {
  define_bait(label);
  announce_bait(false);
  expect_caught({Rule::label_leak});
}

TEST_F(PlantedByGroup, DefinitionNeverAnnounced) {
  define_bait({}, 2'000);
  expect_caught({Rule::needless_definition});
}

TEST_F(PlantedByGroup, DefinitionAnnouncedOnlyAfterAKeepalive) {
  define_bait({});
  forgery.say_bytes(to_customer, frame(MessageType::keepalive, {}));
  announce_bait();
  expect_caught({Rule::needless_definition});
}

TEST_F(PlantedByGroup, DefinitionAnnouncedOnlyAfterALongSilence) {
  forgery.remove([&](const Event& e) {
    return e.kind == Kind::sent && e.subject == to_customer.link.session &&
           e.millis() > to_customer.time - grace - 200;
  });
  define_bait({}, grace + 100);
  announce_bait();
  expect_caught({Rule::needless_definition});
}

TEST_F(PlantedByGroup, DefinitionMadeOnlyToWithdraw) {
  forgery.say(to_customer, {.withdrawn = {scenario.bait}});
  expect_caught({Rule::needless_definition});
}

TEST_F(PlantedByGroup, UndefinedPlaceAnnounced) {
  announce_bait();
  expect_caught({Rule::group_protocol});
}

TEST_F(PlantedByGroup, GroupsUsedWithoutTheCapability) {
  offer_groups(std::nullopt);
  forgery.say(to_customer, {.announced = {scenario.bait}, .path = {asn_of(culprit)}});
  expect_caught({Rule::group_protocol});
}

TEST_F(PlantedByGroup, MorePlacesThanTheLimit) {
  offer_groups(0);
  forgery.say(to_customer, {.announced = {scenario.bait}, .path = {asn_of(culprit)}});
  expect_caught({Rule::group_protocol});
}

TEST_F(PlantedByGroup, GroupsOfferedAlthoughTurnedOff) {
  forgery.claimed_settings().plain_percent = 100;
  expect_caught({Rule::wrong_group_offer});
}

TEST_F(PlantedByGroup, GroupsNotOffered) {
  offer_groups(std::nullopt);
  expect_caught({Rule::wrong_group_offer});
}

}  // namespace
}  // namespace history
