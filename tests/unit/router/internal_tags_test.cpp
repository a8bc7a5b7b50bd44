#include <gtest/gtest.h>

#include "core/policy/business_rules.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::internal_tags_test {
namespace {

// An internal neighbor of another make may leave our tags on a peer's route, but marks it
// only-to-customer.
struct AnInternalNeighborsTaggedBlackhole : testing::Test {
  static Config config() {
    Config config = customers(2);
    config.blackholes = true;
    config.neighbors[0].session.relationship = Relationship::internal;
    config.neighbors[0].session.asn = config.asn;
    config.neighbors[1].session.relationship = Relationship::provider;
    config.neighbors[1].blackhole = true;
    return config;
  }
  void arrive(std::optional<Asn> only_to_customer) {
    Open open = script.usual_open(0);
    open.extended_messages = true;  // so it passes for a Kestrel
    const ConnectionId internal = script.establish(0, open);
    script.establish(1);
    const Asn own = script.router.config().asn;
    Attributes route;
    route.path = {Asn{700}};
    route.next_hop = script.settings(0).address;
    route.communities = {Community::blackhole};
    route.large_communities = {customer_tag(own), discard_tag(own)};
    route.only_to_customer = only_to_customer;
    script.announce(internal, target, route);
    script.advance(Seconds{2});
  }
  [[nodiscard]] bool is_discarded() const {
    return script.router.selection().find(target).value().installed().value().assessment().discards;
  }
  [[nodiscard]] std::size_t sent_to_provider() const {
    return script.router.neighbors()[1]->advertised();
  }

  Prefix target = Prefix::parse("11.0.0.7/32").value();
  ScriptedRouter script{config()};
};

TEST_F(AnInternalNeighborsTaggedBlackhole, IsARequest) {
  arrive(std::nullopt);
  EXPECT_TRUE(is_discarded());
  EXPECT_EQ(sent_to_provider(), 1);
}

TEST_F(AnInternalNeighborsTaggedBlackhole, IsNoRequestWithOnlyToCustomer) {
  arrive(Asn{700});
  EXPECT_FALSE(is_discarded());
  EXPECT_EQ(sent_to_provider(), 0);
}

}  // namespace
}  // namespace kestrel::sim::internal_tags_test
