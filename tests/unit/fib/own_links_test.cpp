#include "core/fib/own_links.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using enum OwnLinks::Overlap;

Address address_of(const char* text) { return Address::parse(text).value_or(Address{}); }

// One neighbor is behind a route of the host's, and one behind its default route.
class DistantNeighbors : public testing::Test {
 public:
  DistantNeighbors() {
    view.set_link({1, "eth0", true, true});
    for (const char* prefix : {"11.0.0.0/24", "0.0.0.0/0"})
      view.add_route({.prefix = *Prefix::parse(prefix), .gateway = {address_of("10.0.0.9"), 1}});
  }

  [[nodiscard]] OwnLinks::Overlap overlap(const char* text, const char* next_hop) const {
    const OwnLinks links{view, {.known = {{address_of("11.0.0.1")}, {address_of("12.0.0.1")}}}, {}};
    const Prefix prefix = *Prefix::parse(text);
    return links.concern(prefix) ? links.overlap(prefix, Address::parse(next_hop)) : none;
  }

  NetworkView view;
};

TEST_F(DistantNeighbors, NoDiscardRouteTakesOne) {
  EXPECT_EQ(overlap("11.0.0.1/32", "0.0.0.0"), hijack);
  EXPECT_EQ(overlap("12.0.0.0/24", "0.0.0.0"), hijack);
  EXPECT_EQ(overlap("11.0.0.2/32", "0.0.0.0"), none);
  EXPECT_EQ(overlap("11.0.0.0/16", "0.0.0.0"), none);
}

TEST_F(DistantNeighbors, NoRouteLeadsOneOffTheHostsWay) {
  EXPECT_EQ(overlap("11.0.0.1/32", "10.0.0.7"), hijack);
  EXPECT_EQ(overlap("11.0.0.0/24", "10.0.0.7"), covered);
  EXPECT_EQ(overlap("11.0.0.1/32", "own"), covered);
  EXPECT_EQ(overlap("11.0.0.0/25", "11.0.0.1"), none);
  EXPECT_EQ(overlap("11.0.0.0/25", "10.0.0.9"), none);
}

TEST_F(DistantNeighbors, AWiderRouteIsWrittenBesideAnExemption) {
  EXPECT_EQ(overlap("11.0.0.0/25", "10.0.0.7"), none);
  EXPECT_EQ(overlap("11.0.0.0/25", "own"), none);
  const OwnLinks links{view, {.known = {{address_of("11.0.0.1")}}}, {}};
  const OwnLinks::DistantWay& way = links.distant().at(*Prefix::parse("11.0.0.1/32"));
  EXPECT_EQ(way.exemption.gateway.address, address_of("10.0.0.9"));
  EXPECT_TRUE(way.outranks_learned);
}

TEST_F(DistantNeighbors, ALearnedRouteMayReplaceTheDefault) {
  EXPECT_EQ(overlap("12.0.0.0/24", "10.0.0.7"), none);
}

}  // namespace
}  // namespace kestrel
