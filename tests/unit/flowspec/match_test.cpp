#include <gmock/gmock.h>

#include <ranges>

#include "core/flowspec/messages.hpp"
#include "core/flowspec/packet_tests.hpp"
#include "core/flowspec/words.hpp"
#include "core/wire/extended_communities.hpp"

namespace kestrel::flow {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;
using Octets = std::vector<std::uint8_t>;

std::expected<Match, std::string> parsed(std::string_view text) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(text, ' ')) words.emplace_back(word.begin(), word.end());
  return parse_match(words);
}

Action action_of(std::initializer_list<std::uint64_t> values) {
  std::vector<ExtendedCommunity> communities;
  for (const std::uint64_t value : values) communities.push_back(ExtendedCommunity{value});
  Attributes attributes;
  set_extended_communities(attributes.opaque, communities);
  return action_in(attributes);
}

TEST(FlowMatch, WordsGiveTheBytesOfRfc8955sExample) {
  const auto match = parsed("port 8080,137-139 source 203.0.113.0/24 destination 192.0.2.0/24");
  ASSERT_TRUE(match);
  EXPECT_THAT(match->encode().bytes(),
              ElementsAreArray({0x01, 0x18, 0xc0, 0x00, 0x02, 0x02, 0x18, 0xcb, 0x00, 0x71, 0x04,
                                0x03, 0x89, 0x45, 0x8b, 0x91, 0x1f, 0x90}));
  EXPECT_EQ(to_string(*match), "destination 192.0.2.0/24 source 203.0.113.0/24 port 137-139,8080");
}

TEST(FlowMatch, APatternMayBeginInsideAByte) {
  const Octets nlri{0x02, 0x68, 0x41, 0x24, 0x68, 0xac, 0xf1, 0x34};
  const auto match = Match::decode(Family::ipv6, nlri);
  ASSERT_TRUE(match);
  EXPECT_EQ(to_string(*match), "source ::1234:5678:9a00:0/104 offset 65");
  EXPECT_THAT(match->encode().bytes(), ElementsAreArray(nlri));
}

TEST(FlowMatch, NarrowerRulesApplyFirst) {
  const std::vector<std::string> ordered{"destination 10.0.0.7/32",
                                         "destination 10.0.0.0/24 source 9.0.0.0/8",
                                         "destination 10.0.0.0/24 protocol tcp port 80",
                                         "destination 10.0.0.0/24 protocol tcp",
                                         "destination 10.0.0.0/24 protocol udp",
                                         "destination 10.0.0.0/24 port 80",
                                         "destination 10.0.0.0/24",
                                         "destination 10.0.1.0/25",
                                         "destination 0.0.0.0/0",
                                         "source 9.0.0.0/8",
                                         "destination ::/0"};
  for (auto one = ordered.begin(); one != ordered.end(); ++one) {
    for (auto other = ordered.begin(); other != ordered.end(); ++other)
      EXPECT_EQ(*parsed(*one) < *parsed(*other), one < other) << *one << " and " << *other;
  }
}

TEST(FlowMatch, BadWordsNameTheirFault) {
  for (const auto& [text, fault] : std::to_array<std::pair<const char*, const char*>>({
           {"dest 10.0.0.0/8", "is none of destination"},
           {"destination", "needs a value"},
           {"destination 10.0.0.1/8", "destination: "},
           {"destination ::/0 source 10.0.0.0/8", "different families"},
           {"source ::/0 source ::/0", "given twice"},
           {"source ::/0 port 9-1", "runs backwards"},
           {"source ::/0 port 1,", "up to 65535"},
           {"source ::/0 tcp-flags sin", "fin, syn"},
           {"source 10.0.0.0/8 flow-label 1", "only IPv6"},
       })) {
    const auto match = parsed(text);
    ASSERT_FALSE(match) << text;
    EXPECT_THAT(match.error(), HasSubstr(fault));
  }
}

TEST(FlowMessages, AMalformedRuleIsNamed) {
  for (const auto& [nlri, fault] :
       std::vector<std::pair<Octets, const char*>>{{{0}, "no component"},
                                                   {{3, 1, 0}, "it is cut short"},
                                                   {{0xf0}, "it is cut short"},
                                                   {{5, 3, 0x81, 6, 1, 0}, "out of order"},
                                                   {{4, 1, 0, 1, 0}, "out of order"},
                                                   {{3, 13, 0x81, 0}, "unknown"},
                                                   {{3, 3, 0x01, 6}, "component is cut short"},
                                                   {{7, 1, 33, 0, 0, 0, 0, 0}, "too long"}}) {
    Octets value{0, 1, 133, 2, 1, 0};  // with a sound rule
    std::ranges::copy(nlri, std::back_inserter(value));
    const Listing listing = read_listing(value, false, {true, true});
    EXPECT_THAT(listing.fault, HasSubstr(fault));
    EXPECT_TRUE(listing.matches.empty());
  }
}

TEST(FlowMessages, ARuleThatFitsNoMessageWritesNothing) {
  Buffer out;
  EXPECT_FALSE(encode_announcement(*parsed("source ::/0"), Octets(4090), 4096, out));
  EXPECT_TRUE(out.empty());
}

TEST(FlowAction, TheLowestRateHolds) {
  EXPECT_EQ(to_string(action_of({0x8006'0000'447a'0000, 0x8006'0000'42c8'0000})), "rate 100");
  EXPECT_EQ(to_string(action_of({0x8006'0000'bf80'0000})), "discard");  // a negative one
  EXPECT_EQ(to_string(action_of({0x800c'0000'42c8'0000, 0x8007'0000'0000'0001})),
            "packet-rate 100 continue");
  EXPECT_EQ(to_string(action_of({0x0002'0001'0000'0001})), "accept");
}

TEST(FlowAction, OneThatCannotBeEnforcedKeepsTheWholeRuleOut) {
  const Match match = *parsed("source ::/0");
  for (const std::uint64_t other :
       {0x8007'0000'0000'0002, 0x8008'0001'0000'0001, 0x8009'0000'0000'002e, 0x8006'0000'7fc0'0000})
    EXPECT_FALSE(cases_of(match, action_of({0x8006'0000'0000'0000, other}))) << other;
  EXPECT_FALSE(cases_of(match, action_of({0x8006'0000'7f80'0000})));  // infinity
}

}  // namespace
}  // namespace kestrel::flow
