// A route that is withdrawn in spite of a backup must soon be announced again.
#include "planted/planted_bug.hpp"

namespace history {
namespace {

class PlantedGap : public PlantedBug {
 protected:
  // Routers are long offered the bait. They withdraw it from their customers for `gap`.
  void leave_gaps(Millis gap) {
    forgery.remove([](const Event& e) { return e.kind == Kind::injected; });
    for (const auto& spot : settled_spots(Relation::customer)) {
      const Update announcement{.announced = {scenario.bait},
                                .path = {asn_of(spot.router), stranger}};
      const Millis offered = gap + record.settings.deadline() + 300;
      forgery.hear(before(spot, offered), offer);
      forgery.say(before(spot, offered - 1), announcement);
      forgery.say(before(spot, gap), {.withdrawn = {scenario.bait}});
      forgery.say(spot, announcement);
    }
  }

  const Update offer{.announced = {scenario.bait}, .path = {stranger}};
};

TEST_F(PlantedGap, JustPastTheLimit) {
  leave_gaps(10'100);
  expect_caught({Rule::backup_withheld});
}

TEST_F(PlantedGap, WithinTheLimitIsOnlyCounted) {
  leave_gaps(9'900);
  const Findings findings = forgery.check();
  EXPECT_FALSE(findings.was_broken(Rule::backup_withheld)) << findings.report();
  EXPECT_GT(findings.tally(Tally::backups_withheld_for_long), 0);
}

TEST_F(PlantedGap, NoneIfTheOfferWasGoneMeanwhile) {
  leave_gaps(10'100);
  for (const auto& spot : settled_spots(Relation::customer)) {
    forgery.hear(before(spot, 10'200), {.withdrawn = {scenario.bait}});
    forgery.hear(before(spot, 100), offer);
  }
  const Findings findings = forgery.check();
  EXPECT_FALSE(findings.was_broken(Rule::backup_withheld)) << findings.report();
}

}  // namespace
}  // namespace history
