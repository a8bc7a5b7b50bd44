// A campaign that judges a sample of the prefixes still finds the bugs that touch those.
#include "planted/planted_bug.hpp"

namespace history {
namespace {

TEST(Campaign, KeepsEveryPromiseForASampleOfThePrefixes) {
  EXPECT_EQ(Campaigns::exit_codes["sampled"], 0) << Campaigns::output("sampled");
}

class PlantedSampledBug : public PlantedBug {
 protected:
  PlantedSampledBug() : PlantedBug{"sampled"} {}
};

TEST_F(PlantedSampledBug, RoutesAreMissing) {
  alter_table(culprit, TableKind::final, [](Table& table) { table.clear(); });
  expect_caught({Rule::wrong_final_table});
}

TEST_F(PlantedSampledBug, LoopedRouteIsPassedOn) {
  forgery.say(to_customer,
              {.announced = {scenario.bait}, .path = {asn_of(culprit), stranger, asn_of(culprit)}});
  expect_caught({Rule::own_network_in_path});
}

}  // namespace
}  // namespace history
