// Whatever is sent while a reload is being applied, no route leaves that both files forbid.

#include <numeric>

#include "core/policy/rule_filter.hpp"
#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::reload_leak_test {
namespace {

constexpr Asn bad_origin{666};
constexpr std::uint32_t count = 256;
constexpr std::uint32_t ballast = 20'000;  // which a walk needs some turns for

std::vector<Prefix> first_prefixes(std::uint32_t size) {
  std::vector<Prefix> all(size);
  for (std::uint32_t at = 0; at < size; ++at) all[at] = numbered(at);
  return all;
}

std::shared_ptr<const Filter> filter_of(kestrel::Rule rule) {
  const Rules rules{std::make_shared<const kestrel::Rule>(std::move(rule))};
  return make_filter(rules, {Asn{64500}, Asn{64500}}).value();
}

std::shared_ptr<const Filter> rejecting_bad_origin() {
  return filter_of(
      {.conditions = {{match::OriginAs{AsnSet{{{666, 666}}}}}}, .outcome = Outcome::reject});
}

enum class Kept : std::uint8_t { loose, in_a_catalog, in_two_catalogs, at_a_route_server };

// The first customer has the best routes, the second forbidden backups, and the third worse ones.
struct MovedRule : testing::TestWithParam<Kept>, CatalogStage {
  static Config old_file() {
    Config config = customers(4);
    for (NeighborConfig& neighbor : config.neighbors) {
      neighbor.session.hold_time = Seconds{0};
      if (GetParam() == Kept::at_a_route_server)
        neighbor.session.relationship = Relationship::route_server_client;
    }
    if (GetParam() == Kept::at_a_route_server)
      config.server = std::make_shared<const ServerPolicy>();
    config.neighbors[3].export_filter = rejecting_bad_origin();
    return config;
  }

  MovedRule() : CatalogStage{old_file()} {
    for (std::uint32_t at = 0; at < ballast; ++at) {
      third.write(MessageType::update,
                  update_body(route(3, {Asn{100'000 + at}}), {numbered(10'000 + at)}));
    }
    third.flush();
    if (uses_catalogs()) {
      first.supply(1, run_of(0, count));
      second.supply(1, run_of(0, count));
      third.supply(1, run_of(0, GetParam() == Kept::in_two_catalogs ? 3 * count : count));
    }
    offer(first, route(1, {}));
    offer(second, route(2, {bad_origin}));
    offer(third, route(3, {Asn{8}, Asn{9}}));
    listener.listen();
    EXPECT_EQ(held_from(Asn{1}), count);
  }

  static Attributes route(std::uint32_t customer, std::initializer_list<Asn> behind) {
    Attributes attributes = route_from(customer);
    for (const Asn asn : behind) attributes.path.push_back(asn);
    return attributes;
  }
  static bool uses_catalogs() {
    return GetParam() == Kept::in_a_catalog || GetParam() == Kept::in_two_catalogs;
  }
  enum class Turns : std::uint8_t { until_idle, none };
  void offer(PlayedNeighbor& source, const Attributes& attributes,
             Turns turns = Turns::until_idle) {
    std::vector<std::uint64_t> entries(count);
    std::iota(entries.begin(), entries.end(), 0);
    Buffer message;
    uses_catalogs()
        ? ScriptedRouter::append_message(catalog_message_type,
                                         announcement(attributes, 1, these(entries)), message)
        : ScriptedRouter::append_message(MessageType::update,
                                         update_body(attributes, first_prefixes(count)), message);
    stage.router.received(source.line, message.bytes(), stage.now);
    if (turns == Turns::until_idle) stage.run();
  }

  // The router gets no turn.
  void move_rule_to_import() {
    auto config = std::make_shared<Config>(stage.router.config());
    for (NeighborConfig& neighbor : config->neighbors) {
      neighbor.export_filter = nullptr;
      neighbor.import_filter = rejecting_bad_origin();
    }
    stage.router.reconfigure(config, stage.now);
  }

  [[nodiscard]] std::size_t held_from(Asn origin) const {
    return std::ranges::count_if(listener.told.routes(), [&](const auto& held) {
      return held.second.path.back() == origin;
    });
  }
  void expect_only_the_third_routes() {
    for (int turn = 0; turn < 2000 && held_from(Asn{9}) < count; ++turn) {
      take_turn();
      ASSERT_EQ(held_from(bad_origin), 0) << "in turn " << turn;
    }
    EXPECT_EQ(held_from(Asn{9}), count);
  }
  void take_turn() {
    stage.router.run(stage.now += Milliseconds{1});
    listener.listen();
  }
  void reload_while_the_backups_are_owed() {
    stage.make_room(listener.line, 0);
    stage.announce(third.line, numbered(5000), route(3, {}));  // it fills the socket
    offer(first, route(1, {Asn{5}, Asn{6}, Asn{7}}));
    stage.advance(Seconds{2});
    move_rule_to_import();
    stage.line(listener.line).room = SIZE_MAX;
    stage.router.writable(listener.line, stage.now);
  }

  PlayedNeighbor listener{stage, library, 3};
};

TEST_P(MovedRule, ABackupThatIsOwedIsJudgedAgain) {
  reload_while_the_backups_are_owed();
  expect_only_the_third_routes();
}

TEST_P(MovedRule, ARouteThatHasJustArrivedIsJudgedAgain) {
  offer(first, route(1, {bad_origin}), Turns::none);
  move_rule_to_import();
  expect_only_the_third_routes();
}

TEST_P(MovedRule, ABackupThatBothFilesAllowDoesNotWaitForTheRestOfTheTable) {
  offer(second, route(2, {Asn{10}}));
  reload_while_the_backups_are_owed();
  take_turn();
  take_turn();
  EXPECT_EQ(held_from(Asn{10}), count);
}

INSTANTIATE_TEST_SUITE_P(Reload, MovedRule,
                         testing::Values(Kept::loose, Kept::in_a_catalog, Kept::in_two_catalogs,
                                         Kept::at_a_route_server));

TEST(Reload, ATagThatMovesFromTheExportRulesToOurListIsOnEveryRouteSent) {
  const std::vector<Prefix> own = first_prefixes(40'000);
  Config config = customers(2);
  config.originated = {{.prefixes = SharedPrefixes{own}}};
  for (NeighborConfig& neighbor : config.neighbors)
    neighbor.export_filter = filter_of({.changes = {.add_communities = {red}}});
  ScriptedRouter stage{config};
  const ConnectionId asking = stage.establish(0);

  config.originated[0].communities = {red};
  for (NeighborConfig& neighbor : config.neighbors) neighbor.export_filter = nullptr;
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  stage.line(asking).sent.clear();
  Buffer refresh;
  encode_route_refresh(Family::ipv4, refresh);
  stage.router.received(asking, refresh.bytes(), stage.now);
  const ConnectionId joining = stage.ring(1);
  stage.send(joining, ScriptedRouter::greeting(stage.usual_open(1)).bytes());

  for (const ConnectionId line : {asking, joining}) {
    UpdateDecoder decoder;
    std::set<Prefix> tagged;
    std::set<Prefix> untagged;
    stage.take_sent(line, [&](const Message& message) {
      if (message.type != MessageType::update) return;
      const Update& update = *decoder.decode(message.body, {}).value();
      for_each_prefix(update.announced[0].nlri, [&](const Prefix& prefix) {
        (update.attributes.has(red) ? tagged : untagged).insert(prefix);
      });
    });
    EXPECT_EQ(tagged.size(), own.size());
    EXPECT_EQ(untagged.size(), 0);
  }
}

}  // namespace
}  // namespace kestrel::sim::reload_leak_test
