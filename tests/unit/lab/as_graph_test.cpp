#include "lab/generate/as_graph.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/support/refusal.hpp"

namespace kestrel::lab::as_graph_test {
namespace {

using testing::HasSubstr;

ScenarioText topology(std::string_view text, std::size_t largest = 0) {
  return as_graph_topology("graph", text, largest);
}

std::string refusal_of(std::string_view text, std::size_t largest = 0) try {
  topology(text, largest);
  return "accepted";
} catch (const Refusal& refusal) {
  return refusal.what();
}

// Each sells transit to the next.
std::string chain_of(std::size_t ases) {
  std::string text;
  for (std::size_t as = 100'001; as < 100'000 + ases; ++as) {
    text += fmt::format("{}|{}|-1\n", as, as + 1);
  }
  return text;
}

TEST(AsGraph, EachAsIsARouterAndProvidersComeFirst) {
  const ScenarioText text = topology("# source:topology|BGP\n2|3|-1|bgp\n1|2|-1\n1|4|0|mlp\n");
  EXPECT_EQ(text.routers, "as1 1\nas2 2\nas3 3\nas4 4\n");
  EXPECT_EQ(text.sessions, "as2 as3 provider-of\nas1 as2 provider-of\nas1 as4 peer\n");
}

TEST(AsGraph, AFileAsAnEditorSavesItReadsLikeACleanOne) {
  EXPECT_EQ(topology("\xef\xbb\xbf"
                     "1|2|-1 \r\n\r\n 1 | 3 | 0\r\n3|1|0\r\n1|2|-1|")
                .sessions,
            topology("1|2|-1\n1|3|0\n").sessions);
}

TEST(AsGraph, ABadLineIsRefusedByItsNumber) {
  for (const char* line : {"1|2", "1|3|1", "1|3|", "1||0", "1|3|0|a|b", "x|3|0", "1 2|3|0", "3|3|0",
                           "0|3|0", "1|4294967296|0", "1 3 0", "2|1|-1", "2|1|0"}) {
    EXPECT_THAT(refusal_of(fmt::format("# first\n1|2|-1\n{}\n", line)),
                testing::StartsWith("graph:3: "))
        << line;
  }
  EXPECT_THAT(refusal_of("# nothing\n"), HasSubstr("lists no relationship"));
  EXPECT_THAT(refusal_of("BZh91AY"), HasSubstr("compressed"));
}

TEST(AsGraph, ACycleIsNamedWithoutWhatIsAboveOrBelowIt) {
  EXPECT_THAT(refusal_of("9|1|-1\n1|8|-1\n1|2|-1\n2|3|-1\n3|1|-1\n"),
              testing::EndsWith(": 1 > 2 > 3 > 1"));
  EXPECT_THAT(refusal_of(chain_of(5000) + "105000|100001|-1"), HasSubstr("cycle of 5000"));
}

TEST(AsGraph, TheLargestHaveTheLargestConesInWhichNobodyCountsTwice) {
  // AS 1 reaches AS 4 in two ways, so it has a cone of four. AS 5 has five.
  constexpr std::string_view graph =
      "1|2|-1\n1|3|-1\n2|4|-1\n3|4|-1\n1|5|0\n5|6|-1\n6|7|-1\n6|8|-1\n6|9|-1\n1|10|0\n1|11|0\n";
  EXPECT_EQ(topology(graph, 2).routers, "as5 5\nas1 1\n");
  EXPECT_EQ(topology(graph, 3).sessions, "as1 as5 peer\nas5 as6 provider-of\n");
  EXPECT_EQ(topology(graph, 100).routers, topology(graph).routers);
  EXPECT_THAT(refusal_of("1|2|-1\n3|4|-1\n", 2), HasSubstr("no relationship with each other"));
}

TEST(AsGraph, AGraphTooLargeForAScenarioNeedsLargest) {
  const std::string graph = chain_of(max_routers + 1);
  EXPECT_THAT(refusal_of(graph), HasSubstr("--largest"));
  EXPECT_EQ(topology(graph, 2).sessions, "as100001 as100002 provider-of\n");
  EXPECT_THAT(refusal_of(chain_of(max_graph_ases + 1), 2), HasSubstr("more than 250000 ASes"));
}

}  // namespace
}  // namespace kestrel::lab::as_graph_test
