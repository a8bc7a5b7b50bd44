#include <gtest/gtest.h>

#include "sim/campaign/campaign.hpp"

namespace kestrel::sim {
namespace {

// Seeds that once failed. A change to the campaign's dice gives them another meaning, so each bug
// also has a story of its own.
void replay(std::initializer_list<std::uint64_t> seeds, Weather weather = Weather::ordinary) {
  for (const std::uint64_t seed : seeds) {
    EXPECT_NO_THROW(run_campaign(Seed{seed}, {weather})) << seed;
  }
}

TEST(PastFailures, AFilteredBackupDelayedTheWithdrawal) {
  replay({44,   119,  165,  167,  242,  1007, 1114, 1119, 1228, 2004, 2010, 2020, 2075, 2111, 2148,
          2234, 2243, 3011, 3087, 4017, 4025, 4069, 4140, 4158, 4171, 4187, 4197, 4216, 4219, 4223,
          5016, 5024, 5214, 5262, 5299, 6089, 6092, 6256, 7041, 7161, 7251, 7285, 7291});
}

TEST(PastFailures, IdsWereCollectedBeforeTheirPagesWereTidied) { replay({1206, 2237, 4260, 6281}); }

TEST(PastFailures, AStaleHandshakeCountedAsASignOfLife) { replay({30392, 63535}); }

TEST(PastFailures, AOneWayCutTookTwoHoldTimesToReachBothEnds) { replay({31175, 41839, 63935}); }

TEST(PastFailures, AHandshakeOutlivedALossOfPower) { replay({54584, 92904}); }

TEST(PastFailures, AStuckReaderImposedTheSilenceItself) { replay({60313, 74072, 81096, 82678}); }

TEST(PastFailures, AHandshakeTimedOutJustAsAPausedNeighborWoke) { replay({1530217}); }

TEST(PastFailures, ACollisionWasDecidedWithTheAnswerStillUnread) { replay({26655, 39634}); }

TEST(PastFailures, ACutHidTheCloseOfACollisionsLoser) { replay({6301127, 1070561}); }

TEST(PastFailures, AKillTookACollisionsWinnerAway) { replay({41050663}); }

TEST(PastFailures, OnePauseDuringHeavyLossesWasTakenForABusyHost) { replay({920005}); }

TEST(PastFailures, ACutAfterHalfAMessageBroughtAHeadStartForward) {
  replay({9200022, 9200029}, Weather::stormy);
}

TEST(PastFailures, ALateRouterTookOnlySmallSlices) { replay({9200116, 9200271}, Weather::stormy); }

TEST(PastFailures, AStalledKernelMetASecondChange) { replay({11171, 12411, 13435, 31213}); }

TEST(PastFailures, TheHistoryTookAReusedOfferIdForTheSameRoute) {
  EXPECT_NO_THROW(run_campaign(Seed{771200157}, {.has_route_server = true}));
}

TEST(PastFailures, ANewExportRuleWaitedForTheKernel) {
  EXPECT_NO_THROW(run_campaign(Seed{771102054}, {.has_features = true}));
}

TEST(PastFailures, AnEqualBackupReplacedALostRouteBetweenTwoRests) {
  EXPECT_NO_THROW(run_campaign(Seed{772203541}, {.has_route_server = true}));
}

TEST(PastFailures, AnExportRuleForARouteThatLostOnMedRepeatedAClientsRoute) {
  for (const std::uint64_t seed : {772202378, 773200478, 773201946}) {
    EXPECT_NO_THROW(run_campaign(Seed{seed}, {.has_route_server = true})) << seed;
  }
}

}  // namespace
}  // namespace kestrel::sim
