// The decoder, on bytes that are written out from docs/route-groups.md.
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "model/groups.hpp"

namespace history {
namespace {

Bytes message(MessageType type, std::string hex) {
  std::erase(hex, ' ');
  Bytes body;
  boost::algorithm::unhex(hex, std::back_inserter(body));
  return frame(type, body);
}

class GroupMessages : public testing::Test {
 protected:
  // Group 7 has IPv4 prefixes at places 0, 1 and 3, with a label from place 1, and IPv6 at 63.
  GroupMessages() {
    take(
        "01 00000007 000000000000000b 01 0000000000000002 0006 0801 0802 0803 01 00640007"
        "   00000007 8000000000000000 02 0000000000000000 0003 102001");
  }

  Meaning take(const std::string& body) {
    return decoder.decode(message(MessageType::groups, body), prefixes);
  }

  Prefixes prefixes;
  std::vector<PrefixId> ids{prefixes.add("1.0.0.0/8"), prefixes.add("2.0.0.0/8"),
                            prefixes.add("3.0.0.0/8"), prefixes.add("2001::/16")};
  RouteDecoder decoder;
  // ORIGIN, the path [9], a next hop and the community 1:2.
  std::string attributes = "001b 40010100 400206020100000009 4003040a000001 c0080400010002";
  std::string specimen = "0020 0000" + attributes + "00";
  Community labelled = parse_community("100:7");
  Community tagged = parse_community("1:2");
};

TEST_F(GroupMessages, LabelsComeBeforeTheSpecimensCommunities) {
  const auto updates = take("02 01" + specimen + "00000007 000000000000000b").updates;
  ASSERT_EQ(updates.size(), 2);
  EXPECT_EQ(updates[0].announced, std::vector{ids[0]});
  EXPECT_EQ(updates[0].communities, Label{tagged});
  EXPECT_EQ(updates[1].announced, (std::vector{ids[1], ids[2]}));
  EXPECT_EQ(updates[1].communities, (Label{labelled, tagged}));
  EXPECT_EQ(updates[1].path, Path{9});
}

TEST_F(GroupMessages, WithoutTheFlagLabelsAreLeftOut) {
  const auto updates = take("02 00" + specimen + "00000007 000000000000000a").updates;
  ASSERT_EQ(updates.size(), 1);
  EXPECT_EQ(updates[0].communities, Label{tagged});
}

TEST_F(GroupMessages, AWithdrawalLeavesPlacesDefinedAndForgettingChangesNoRoute) {
  const std::string places = "00000007 8000000000000001";
  EXPECT_EQ(take("03" + places).updates.at(0).withdrawn, (std::vector{ids[0], ids[3]}));
  EXPECT_EQ(decoder.places_defined(), 4);
  EXPECT_TRUE(take("04" + places).updates.empty());
  EXPECT_EQ(decoder.places_defined(), 2);
  EXPECT_THROW(take("03" + places), std::runtime_error);
}

TEST_F(GroupMessages, EachRuleBrokenInTurn) {
  const std::string first = "00000007 0000000000000001";
  const std::string fresh = "01 00000008 0000000000000001";
  const std::string no_starts = "0000000000000000";
  const std::string one_start = "0000000000000001";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "overruns"},
      {"05" + first, "no known kind"},
      {"01", "is empty"},
      {"03", "no reference"},
      {"03" + first + "00", "overruns"},
      {"03 00000007 0000000000000000", "mask is zero"},
      {"03 00080000 0000000000000001", "too high"},
      {"03 00000007 0000000000000004", "undefined"},
      {"04" + first + first, "undefined"},
      {"01" + first + "01" + no_starts + "0002 0801", "twice"},
      {fresh + "03" + no_starts + "0002 0801", "no known family"},
      {fresh + "01 0000000000000002 0002 0801 00", "starts outside"},
      {fresh + "01" + no_starts + "0004 0801 0802", "one prefix for each"},
      {fresh + "01" + one_start + "0002 0801 21", "too many communities"},
      {fresh + "01" + one_start + "0002 0801 01 ffffff01", "well-known"},
      {"02 02" + specimen + first, "unknown flag"},
      {"02 00" + specimen, "no reference"},
      {"02 00" + specimen + "00000007 8000000000000000", "specimen's family"},
      {"02 00 0021 0000" + attributes + "0801" + first, "default route"},
      {"02 00 0021 0001 00" + attributes + "00" + first, "default route"},
  };
  const RouteDecoder before = decoder;
  for (const auto& [body, complaint] : cases) {
    decoder = before;
    try {
      take(body);
      ADD_FAILURE() << "accepted " << body;
    } catch (const std::runtime_error& error) {
      EXPECT_TRUE(std::string{error.what()}.contains(complaint)) << body << ": " << error.what();
    }
  }
}

TEST(GroupCapability, IsKnownByItsMagicAndVersion) {
  const auto offer = [](const std::string& value) {
    return decode_group_offer(
        message(MessageType::open, "04 0009 0003 01000001 15 0213 0600 410400000009 ef09" + value));
  };
  EXPECT_TRUE(offer("4b524750 01 000003e8").is_usable());
  EXPECT_EQ(offer("4b524750 01 000003e8").limit, 1'000);
  EXPECT_FALSE(offer("4b524750 02 000003e8").is_usable());
  EXPECT_FALSE(offer("4b524751 01 000003e8").is_usable());
}

}  // namespace
}  // namespace history
