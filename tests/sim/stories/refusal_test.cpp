// A withdrawal that a filter calls for never waits for the neighbor to fetch a catalog.

#include "shell/config_file/load.hpp"
#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::refusal_test {
namespace {

Config with_export_to_second(const std::string& rule) {
  return parse_config(R"(neighbor = [
      {address = "10.0.0.11", asn = 1, relationship = "customer", hold_time = 0},
      {address = "10.0.0.12", asn = 2, relationship = "customer", hold_time = 0, export = [)" +
                          rule + R"(]},
      {address = "10.0.0.13", asn = 3, relationship = "customer", hold_time = 0}]
    router = {asn = 64500, id = "10.0.0.1"})",
                      "transit.toml")
      .value();
}

// The second customer holds a route that has been beaten, and never replies to the catalog's name.
struct WhileFetching : testing::Test, CatalogStage {
  WhileFetching()
      : CatalogStage{with_export_to_second("{if.path_contains = 77, then = 'reject'}")} {
    second.reply.reset();
    Attributes distant = route_from(3);
    distant.path.resize(3, Asn{3});
    third.say(update_body(distant, {numbered(5)}), MessageType::update);
    advance(Seconds{1});
    EXPECT_TRUE(first.supply(0, run_of(0, 100)));
    first.say(announcement(route_from(1), 0));
    advance(Seconds{1});
    EXPECT_EQ(second.names_read.size(), 1);
    EXPECT_EQ(second.told.routes().size(), 1);
  }
};

TEST_F(WhileFetching, ANewRuleTakesTheRouteAtOnce) {
  stage.router.reconfigure(
      std::make_shared<const Config>(with_export_to_second("{then = 'reject'}")), stage.now);
  stage.run();
  advance(Milliseconds{100});
  EXPECT_EQ(second.told.routes().size(), 0);
}

TEST_F(WhileFetching, AReplacementThatTheFilterRefusesTakesTheRouteAtOnce) {
  Attributes longer = route_from(1);
  longer.path.push_back(Asn{77});
  first.say(announcement(longer, 0));
  advance(Milliseconds{100});
  EXPECT_EQ(second.told.routes().size(), 0);
}

}  // namespace
}  // namespace kestrel::sim::refusal_test
