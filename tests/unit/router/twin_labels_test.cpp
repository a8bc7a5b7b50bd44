// Origins of one prefix may give it different communities. The table has one label for it, and each
// route must keep its own, and its catalog's name.

#include "core/policy/rule_filter.hpp"
#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::twin_labels_test {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t size = 200;

// Each entry has a label of its own.
Communities label_at(std::uint16_t origin, std::uint32_t entry) {
  return origin == 0 ? Communities{} : Communities{community(origin, entry)};
}

Body listed_by(std::uint16_t origin) {
  std::vector<Listing> listings(size);
  for (std::uint32_t at = 0; at < size; ++at) listings[at] = {numbered(at), label_at(origin, at)};
  return catalog_of(listings);
}

auto filter_of(const kestrel::Rule& rule) {
  return make_filter({std::make_shared<const kestrel::Rule>(rule)}, {}).value();
}

auto rejecting(std::uint32_t origin, std::uint32_t entry) {
  const CommunitySet one{.standard = {{NumberRange{origin, origin}, NumberRange{entry, entry}}}};
  return filter_of({.conditions = {{match::HasCommunity{one}}}, .outcome = Outcome::reject});
}

struct TwinLabels : testing::Test, CatalogStage {
  void SetUp() override {
    ASSERT_TRUE(first.supply(1, listed_by(1)));
    advance(1s);
  }

  void reconfigure(const Config& config) {
    stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
    stage.run();
    advance(1s);
  }
  void announce_as(std::uint16_t origin) {
    ASSERT_TRUE(second.supply(origin, listed_by(origin)));
    second.say(announcement(route_from(2), origin));
    advance(1s);
  }
  void expect_labels_of(std::uint16_t origin, std::size_t count = size) {
    EXPECT_EQ(second.difference(), std::nullopt);
    EXPECT_EQ(third.told.routes().size(), count);
    for (std::uint32_t at = 0; at < count; ++at) {
      ASSERT_EQ(third.told.routes().at(numbered(at)).communities, label_at(origin, at)) << at;
    }
  }
  [[nodiscard]] std::uint64_t messages_sent() const {
    return third.neighbor().history().sent.updates;
  }
};

TEST_F(TwinLabels, EachOriginsRoutesGoOnInOneRecord) {
  for (const std::uint16_t origin : {2, 0, 3, 4, 5}) {
    const std::uint64_t before = messages_sent();
    announce_as(origin);
    expect_labels_of(origin);
    EXPECT_EQ(messages_sent() - before, 1);
  }
}

TEST_F(TwinLabels, SoDoOurOwnWhereAnotherOriginCameFirst) {
  Config config = usual_config();
  for (std::uint32_t at = 0; at < size; ++at) {
    config.originated.push_back({.communities = label_at(2, at), .prefixes = {numbered(at)}});
  }
  reconfigure(config);
  expect_labels_of(2);
  EXPECT_EQ(messages_sent(), 1);

  config.originated.pop_back();
  reconfigure(config);
  expect_labels_of(2, size - 1);
}

TEST_F(TwinLabels, UpdatesHaveTheLabelOfTheRoutesOwnCatalog) {
  third.reply = catalogs::Kind::refuse;
  for (const std::uint16_t origin : {2, 1, 0, 3}) {
    announce_as(origin);
    expect_labels_of(origin);
  }
}

TEST_F(TwinLabels, ANewImportPolicyReadsThatLabel) {
  announce_as(2);
  Config config = usual_config();
  config.neighbors[1].import_filter = rejecting(2, size - 1);
  reconfigure(config);
  expect_labels_of(2, size - 1);
}

TEST_F(TwinLabels, AnImportPolicyThatReadsLabelsKeepsTheName) {
  Config config = usual_config();
  config.neighbors[1].import_filter = rejecting(1, 0);
  reconfigure(config);
  announce_as(2);
  expect_labels_of(2);
  EXPECT_EQ(messages_sent(), 1);
}

TEST_F(TwinLabels, ANewExportPolicyReadsThatLabel) {
  announce_as(2);
  Config config = usual_config();
  config.neighbors[2].export_filter = rejecting(2, size - 1);
  reconfigure(config);
  expect_labels_of(2, size - 1);
}

}  // namespace
}  // namespace kestrel::sim::twin_labels_test
