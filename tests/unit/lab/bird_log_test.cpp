#include "lab/routers/bird_log.hpp"

#include <gtest/gtest.h>

namespace kestrel::lab {
namespace {

// How many starts count, of a session that opens at 100 s, goes through `lines`, and is up at 200
// s.
std::uint64_t starts_with(const std::string& lines) {
  return read_bird_log("99.0 <INFO> Started\n100.0 <TRACE> n1: BGP session established\n" + lines +
                       "200.0 <TRACE> n1: BGP session established\n")
      .at("n1")
      .established_count;
}

std::string closed(const std::string& time) { return time + " <TRACE> n1: BGP session closed\n"; }

std::string received(const std::string& time, const std::string& error) {
  return time + " <RMT> n1: Received: " + error + "\n";
}

TEST(BirdLog, ACollisionAsTheSessionOpensIsNoStart) {
  EXPECT_EQ(starts_with(received("100.1", "Cease") + closed("100.1")), 1);
  EXPECT_EQ(starts_with(closed("100.1") + received("100.2", "Connection collision resolution") +
                        received("100.2", "Cease")),
            1);
}

TEST(BirdLog, AnyOtherEndCounts) {
  EXPECT_EQ(starts_with(received("130.0", "Cease") + closed("130.0")), 2);
  EXPECT_EQ(starts_with(received("100.1", "Cease") + closed("130.0")), 2);
  EXPECT_EQ(starts_with(received("100.1", "Malformed AS_PATH") + closed("100.1")), 2);
}

TEST(BirdLog, TwoConnectionsShowACollisionWhoseCeaseWasLost) {
  const std::string dialed = "100.0 <TRACE> n1: Connected\n";
  const std::string both =
      dialed + "100.1 <TRACE> n1: Incoming connection from 10.0.0.2 accepted\n";
  EXPECT_EQ(starts_with(both + closed("100.2")), 1);
  EXPECT_EQ(starts_with(dialed + closed("100.2")), 2);
  EXPECT_EQ(starts_with(both + closed("130.0")), 2);
  EXPECT_EQ(starts_with(both + received("100.2", "Malformed AS_PATH") + closed("100.2")), 2);
}

TEST(BirdLog, ACollisionHidesNoResetBeforeIt) {
  EXPECT_EQ(starts_with(closed("130.0") + "131.0 <TRACE> n1: BGP session established\n" +
                        received("131.1", "Cease") + closed("131.1")),
            2);
}

}  // namespace
}  // namespace kestrel::lab
