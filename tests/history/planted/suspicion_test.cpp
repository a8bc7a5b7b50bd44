// A link is out of use while it drops packets, and at no other time.
#include <algorithm>

#include "check/attributes.hpp"
#include "check/check.hpp"
#include "check/offers.hpp"
#include "planted/planted_bug.hpp"

namespace history {
namespace {

TEST(Campaign, KeepsEveryPromiseWithSuspectLinksAndSomeRoutersWithoutCatalogs) {
  ASSERT_EQ(Campaigns::exit_codes["suspect"], 0) << Campaigns::output("suspect");
  const Findings findings = check_record(Record{Campaigns::folder / "suspect"}, 2);
  for (const Tally tally : {Tally::cut_links_sampled, Tally::short_faults_survived}) {
    EXPECT_GT(findings.tally(tally), 0) << findings.report();
  }
}

class PlantedSuspicion : public PlantedBug {
 protected:
  PlantedSuspicion() : PlantedBug{"suspect"} { forget_later_samples(); }

  Forgery::Spot busiest_uncut_link_to_a_provider() const {
    auto spots = calm_spots(Relation::provider, 15'000);
    std::erase_if(spots, [&](const Forgery::Spot& each) {
      return std::ranges::count(record.by_session[each.link.session], Kind::cut, &Event::kind) > 0;
    });
    // Another provider has the backups, which the check trusts after 5 s.
    std::erase_if(spots, [calm = calm_spots(Relation::provider, 6'000)](const auto& each) {
      return std::ranges::count(calm, each.router, &Forgery::Spot::router) < 2;
    });
    if (spots.empty()) throw std::runtime_error("every link to a provider was cut, or is alone");
    return std::ranges::max(spots, {}, [&](const auto& each) {
      return std::ranges::count_if(table_of(each.router), [&](const TableGroup& group) {
        return group.learned_from == bgp_identifier(each.link.neighbor);
      });
    });
  }

  // Times are before the router's last table was asked for.
  void cut(Millis from, std::optional<Millis> until = {}) {
    const auto asked = static_cast<Millis>(last_table(spot.router)->value);
    Event event{.kind = Kind::cut, .side = spot.link.side, .subject = spot.link.session};
    forgery.add(event, asked - from);
    event.kind = Kind::restored;
    if (until) forgery.add(event, asked - *until);
  }

  // The far end is then at fault too, and its tables must not decide the test.
  void cut_the_other_way(Millis from) {
    forgery.remove(
        [&](const Event& e) { return e.kind == Kind::table && e.subject == spot.link.neighbor; });
    forgery.add({.kind = Kind::cut, .side = other(spot.link.side), .subject = spot.link.session},
                static_cast<Millis>(last_table(spot.router)->value) - from);
  }

  // As if no other link of the router had been steady.
  void doubt_the_backups() {
    const auto asked = static_cast<Millis>(last_table(spot.router)->value);
    for (const Link& link : scenario.routers[spot.router].links) {
      if (link.session == spot.link.session) continue;
      forgery.add({.kind = Kind::cut, .side = link.side, .subject = link.session}, asked - 100);
    }
  }

  // The session ends 6 s after a cut began, and the router's TCP has yet to resend.
  void expire_after_a_cut_of(Millis length, Millis ago = 6'000) {
    cut(ago, ago - length);
    Event event{.kind = Kind::lagging,
                .side = spot.link.side,
                .subject = spot.link.session,
                .connection = spot.connection};
    const auto asked = static_cast<Millis>(last_table(spot.router)->value);
    forgery.add(event, asked - ago);
    event.kind = Kind::closed;
    forgery.add(event, asked);
  }

  // The router counts two suspicions for one cut. Its neighbor's pause ends, and begins, so long
  // after that.
  void suspect_twice(Millis overhang, Millis lag = -1'500) {
    cut(10'000, 3'500);
    const auto asked = static_cast<Millis>(last_table(spot.router)->value);
    forgery.add({.kind = Kind::paused, .subject = spot.link.neighbor}, asked - 3'500 + lag);
    forgery.add({.kind = Kind::resumed, .subject = spot.link.neighbor}, asked - 3'500 + overhang);
    std::string lines;
    for (const Link& link : scenario.routers[spot.router].links) {
      lines += fmt::format("{{\"address\": \"{}\", \"suspicions\": {}}}\n",
                           dotted(address_of(link.session, other(link.side))),
                           link.session == spot.link.session ? 2 : 0);
    }
    forgery.add({.kind = Kind::table,
                 .side = std::to_underlying(TableKind::neighbors),
                 .subject = spot.router,
                 .value = asked},
                asked, {lines.begin(), lines.end()});
  }

  // The link has long offered a route that the table lacks.
  void take_out_of_use() {
    forgery.remove([](const Event& e) { return e.kind == Kind::injected; });
    forgery.hear(before(spot, 15'000), {.announced = {scenario.bait}, .path = {stranger}});
  }

  // They would be past the limits that the tests stay just within.
  void forget_later_samples() {
    const auto asked = last_table(spot.router)->value;
    forgery.remove([&](const Event& e) {
      return e.kind == Kind::table && TableKind{e.side} == TableKind::sample && e.value > asked;
    });
  }

  Forgery::Spot spot = busiest_uncut_link_to_a_provider();
};

TEST_F(PlantedSuspicion, WithoutACause) {
  take_out_of_use();
  expect_caught({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, AfterACutThatDroppedNoPacket) {
  cut(1'000);
  take_out_of_use();
  forgery.claimed_settings().drop_packets = false;
  expect_caught({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, CountedMoreOftenThanLinksWereCut) {
  forgery.remove([](const Event& e) { return e.kind == Kind::cut; });
  expect_caught({Rule::false_suspicion});
}

TEST_F(PlantedSuspicion, NoneIfACutThatEndsInAPauseCountsTwice) {
  suspect_twice(100);
  expect_held({Rule::false_suspicion});
}

TEST_F(PlantedSuspicion, CountedTwiceThoughThePauseEndedFirst) {
  suspect_twice(-100);
  expect_caught({Rule::false_suspicion});
}

TEST_F(PlantedSuspicion, NoneIfAPauseBeforeTcpHasResentCountsTwice) {
  suspect_twice(3'000, 900);
  expect_held({Rule::false_suspicion});
}

TEST_F(PlantedSuspicion, CountedTwiceThoughThePauseBeganLater) {
  suspect_twice(3'000, 1'100);
  expect_caught({Rule::false_suspicion});
}

TEST_F(PlantedSuspicion, NoneIfTheLinkIsJustBack) {
  cut(longest_to_trust + 1'000, longest_to_trust - 100);
  take_out_of_use();
  expect_held({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, NotOverInTime) {
  cut(longest_to_trust + 1'000, longest_to_trust + 100);
  take_out_of_use();
  expect_caught({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, NoneIfALinkThatFlappedWaitsLonger) {
  cut(9'000, 8'000);
  cut(7'000, 5'900);
  take_out_of_use();
  expect_held({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, NotOverInTimeAfterFlapping) {
  cut(9'000, 8'000);
  cut(7'000, 6'100);
  take_out_of_use();
  expect_caught({Rule::worse_route_installed});
}

TEST_F(PlantedSuspicion, NoneIfALinkInUseWasJustCut) {
  cut(longest_to_suspect + longest_stay - 100);
  expect_held({Rule::slow_suspicion});
}

TEST_F(PlantedSuspicion, NotBegunInTime) {
  cut(longest_to_suspect + longest_stay + 100);
  expect_caught({Rule::slow_suspicion});
}

TEST_F(PlantedSuspicion, NoneIfALinkThatIsStillHeardIsALastResort) {
  cut(longest_to_suspect + 100);
  doubt_the_backups();
  expect_held({Rule::slow_suspicion});
}

TEST_F(PlantedSuspicion, DeadLinkKeptAsALastResort) {
  cut(longest_to_suspect + 100);
  cut_the_other_way(longest_to_suspect + 100);
  doubt_the_backups();
  expect_caught({Rule::slow_suspicion});
}

TEST_F(PlantedSuspicion, DeadLinkKeptAlthoughBfdWasDownBeforeTcpFellSilent) {
  cut(longest_to_suspect + 100);
  cut_the_other_way(longest_to_suspect + 900);
  doubt_the_backups();
  expect_caught({Rule::slow_suspicion});
}

TEST_F(PlantedSuspicion, PreferenceLoweredWithoutACut) {
  const auto to = calm_spots(Relation::internal, 0).at(0);
  Update announcement{.announced = {scenario.bait},
                      .communities = {member_tag(asn_of(to.router))},
                      .next_hop = address_of(to.link.session, to.link.side),
                      .preference = preference_of(Source::own_member)};
  forgery.say(to, announcement);
  expect_held({Rule::wrong_attributes});
  announcement.preference = 0;
  forgery.say(to, announcement);
  expect_caught({Rule::wrong_attributes});
}

TEST_F(PlantedSuspicion, RouteSentAgainAfterTheLinkReturned) {
  const auto to = calm_spots(Relation::customer, 15'000).at(0);
  const Update announcement{.announced = {scenario.bait}, .path = {asn_of(to.router), stranger}};
  forgery.remove([](const Event& e) { return e.kind == Kind::injected; });
  forgery.hear(before(to, 14'300), {.announced = {scenario.bait}, .path = {stranger}});
  forgery.say(before(to, 14'299), announcement);
  expect_held({Rule::needless_repeat});
  forgery.say(to, announcement);
  expect_caught({Rule::needless_repeat});
}

TEST_F(PlantedSuspicion, SessionEndsLongAfterACutThatItSurvivedWhileTheRelayLags) {
  expire_after_a_cut_of(record.settings.hold() * 2 / 3, record.settings.deadline());
  expect_caught({Rule::healthy_session_reset});
}

TEST_F(PlantedSuspicion, SessionEndsWhileTcpBacksOff) {
  expire_after_a_cut_of(4'000);
  expect_caught({Rule::healthy_session_reset});
}

}  // namespace
}  // namespace history
