// ADD-PATH recipients share one record and one encoding. Each still ends with just what its own
// profile gives it, and none waits for another.

#include <gtest/gtest.h>

#include "core/add_path/path_group.hpp"
#include "core/handover/handover.hpp"
#include "core/router/storage.hpp"
#include "unit/router/busy_router.hpp"
#include "unit/router/random_rules.hpp"

namespace kestrel::sim::path_groups_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;
using namespace random_rules;
using random_rules::numbered;

// Every neighbor is sent paths with identifiers, and keeps a table of them.
class Hub {
 public:
  struct Client {
    ConnectionId line{};
    std::map<std::pair<Prefix, PathIdentifier>, Attributes> paths;
    std::size_t announcements = 0;
    std::size_t most_paths = 0;
    std::size_t ends_of_rib = 0;
    std::size_t paths_at_end_of_rib = 0;
  };

  Hub(Relationship kind, std::vector<Rules> their_rules)
      : rules{std::move(their_rules)}, clients(rules.size()), kind_{kind}, stage{config()} {
    // Each is on a link of its own.
    stage.adjust_link = [](Link& link) {
      const std::uint32_t number = load_big_u32(link.remote.address.bytes().data());
      link.ipv4 = link.local.address = Address::ipv4(0xc0000000 + number);
      link.ipv6 = numbered(5000 + number, Family::ipv6).address();
    };
    for (std::size_t at = 0; at < clients.size(); ++at) connect(at);
  }

  void connect(std::size_t at) {
    Open open = stage.usual_open(at);
    open.add_path = {AddPath::receive, AddPath::receive};
    clients[at] = {.line = stage.establish(at, open)};
  }
  void reconnect(std::size_t at) {
    stage.hang_up(clients[at].line);
    stage.advance(2s);
    connect(at);
  }
  void reload() { stage.router.reconfigure(std::make_shared<const Config>(config()), stage.now); }
  void refresh(std::size_t at, Family family) {
    Buffer message;
    encode_route_refresh(family, message);
    stage.send(clients[at].line, message.bytes());
  }
  void set_room(std::size_t at, std::size_t bytes) { stage.make_room(clients[at].line, bytes); }

  // Returns the size of the state.
  std::size_t upgrade() {
    stage.run();
    if (handover::obstacle(stage.router)) return 0;
    const auto connection = [this](std::size_t at) {
      return stage.router.neighbors()[at]->session().established();
    };
    std::vector<Buffer> unsent(clients.size());
    for (std::size_t at = 0; at < clients.size(); ++at) unsent[at] = connection(at)->take_output();
    Buffer state;
    handover::Saver saver{[&](Bytes records) { state.append(records); }};
    handover::save(stage.router, saver);
    saver.flush();
    std::destroy_at(&stage.router);
    std::construct_at(&stage.router, std::make_shared<const Config>(config()), stage.host(), 2,
                      stage.now);
    handover::Loader loader{state.bytes()};
    handover::load(stage.router, loader, stage.now);
    loader.finish();
    for (std::size_t at = 0; at < clients.size(); ++at)
      connection(at)->resume_output(unsent[at].bytes(), stage.now);
    stage.run();
    return state.size();
  }

  void announce(std::size_t at, std::uint32_t first, std::uint32_t count, Attributes route,
                Family family = Family::ipv4) {
    if (kind_ == Relationship::internal) {
      route.local_pref = 100;
    } else {
      route.path.insert(route.path.begin(), stage.settings(at).asn);
    }
    route.next_hop = family == Family::ipv4 ? stage.settings(at).address : ipv6_of(at);
    UpdateTemplate update;
    update.set(route, family, true);
    Buffer messages;
    update.write(nlri_of(first, count, family).bytes(), classic_message_limit, messages);
    stage.send(clients[at].line, messages.bytes());
  }
  void withdraw(std::size_t at, std::uint32_t first, std::uint32_t count,
                Family family = Family::ipv4) {
    Buffer messages;
    encode_withdrawals({family, nlri_of(first, count, family).bytes()}, messages);
    stage.send(clients[at].line, messages.bytes());
  }

  void read() {
    for (Client& client : clients) {
      ASSERT_FALSE(stage.line(client.line).is_closed);
      stage.take_sent(client.line, [&](const Message& message) {
        if (message.type == MessageType::update) take(message, client);
      });
    }
  }
  void settle() {
    for (std::size_t at = 0; at < clients.size(); ++at) set_room(at, SIZE_MAX);
    for (int step = 0; step < 1000 && !stage.router.is_settled(); ++step) stage.advance(50ms);
    ASSERT_TRUE(stage.router.is_settled());
    read();
  }

  [[nodiscard]] const PathSender& sender(std::size_t at) const {
    return *stage.router.path_sender(stage.router.neighbors()[at]->slot());
  }
  // A report runs the recipient's own profile, and knows nothing of its group's model.
  void expect_each_holds_its_due(std::uint32_t routes) {
    for (std::size_t at = 0; at < clients.size(); ++at) {
      decltype(Client::paths) due;
      for (const Family family : all_families) {
        for (std::uint32_t route = 0; route < routes; ++route) {
          const PrefixId id = stage.router.rib().table().prefixes.find(numbered(route, family));
          if (id == PrefixIndex::absent) continue;
          for (const PathSender::Report& path : sender(at).report(id)) {
            ASSERT_TRUE(path.is_up_to_date) << "client " << at << ", route " << route;
            due[{numbered(route, family), path.id}] = path.attributes;
          }
        }
      }
      const auto agree = [](const auto& one, const auto& other) {
        const auto seen = [](const Attributes& of) {
          return std::tie(of.path, of.next_hop, of.med, of.local_pref, of.communities,
                          of.large_communities);
        };
        return one.first == other.first && seen(one.second) == seen(other.second);
      };
      ASSERT_TRUE(std::ranges::equal(clients[at].paths, due, agree)) << "client " << at;
      ASSERT_EQ(sender(at).count(), due.size());
      ASSERT_EQ(clients[at].ends_of_rib, 2);
    }
  }

  std::vector<Rules> rules;
  std::vector<Client> clients;

 private:
  static Address ipv6_of(std::size_t at) { return numbered(1000 + at, Family::ipv6).address(); }
  static Buffer nlri_of(std::uint32_t first, std::uint32_t count, Family family) {
    Buffer nlri;
    for (std::uint32_t at = first; at < first + count; ++at) encode(numbered(at, family), nlri);
    return nlri;
  }

  [[nodiscard]] Config config() const {
    Config config = customers(rules.size());
    if (kind_ == Relationship::route_server_client) config.server = server_;
    for (std::size_t at = 0; NeighborConfig & neighbor : config.neighbors) {
      neighbor.session.relationship = kind_;
      neighbor.session.add_path = AddPath::send;
      neighbor.session.hold_time = 0s;
      neighbor.reflector_client = kind_ == Relationship::internal;
      if (neighbor.reflector_client) neighbor.session.asn = own_asn;
      if (kind_ == Relationship::route_server_client) neighbor.next_hops = {ipv6_of(at)};
      if (!rules[at].empty())
        neighbor.export_filter = make_filter(rules[at], {own_asn, own_asn}).value();
      ++at;
    }
    return config;
  }

  void take(const Message& message, Client& client) {
    const UpdateDialect dialect{.internal = kind_ == Relationship::internal,
                                .path_ids = {true, true}};
    const Update& update = *decoder_.decode(message.body, dialect).value();
    if (update.end_of_rib) {
      ++client.ends_of_rib;
      client.paths_at_end_of_rib = client.paths.size();
    }
    for (std::size_t field = 0; field < 2; ++field) {
      auto id = update.withdrawn_ids.at(field).begin();
      for_each_prefix(update.withdrawn.at(field), [&](const Prefix& prefix) {
        EXPECT_EQ(client.paths.erase({prefix, *id++}), 1);
      });
      id = update.announced_ids.at(field).begin();
      for_each_prefix(update.announced.at(field).nlri, [&](const Prefix& prefix) {
        Attributes& path = client.paths[{prefix, *id++}] = update.attributes;
        path.next_hop = update.announced.at(field).next_hop;
        ++client.announcements;
      });
    }
    client.most_paths = std::max(client.most_paths, client.paths.size());
  }

  Relationship kind_;
  std::shared_ptr<const ServerPolicy> server_ = std::make_shared<const ServerPolicy>();
  UpdateDecoder decoder_;

 public:
  ScriptedRouter stage;
};

// Either rules that few routes meet, or anything at all.
std::vector<Rules> draw_rules(Draws& draws, std::size_t count) {
  if (draws.below(4) == 0) return draws.rules(count);
  std::vector<Rules> all(count, draws.below(2) == 0 ? Rules{} : Rules{draws.rule()});
  const std::uint32_t in_four = draws.below(5);
  for (Rules& its : all) {
    if (draws.below(4) >= in_four) continue;
    Rule rule = *draws.rule();
    rule.conditions.push_back({draws.test()});
    its.insert(its.begin(), shared(std::move(rule)));
  }
  return all;
}

void play_an_event(Hub& hub, Draws& draws) {
  const std::uint32_t count = hub.clients.size();
  const std::size_t at = draws.below(count);
  const Family family = draws.below(3) == 0 ? Family::ipv6 : Family::ipv4;
  const std::uint32_t first = draws.below(Draws::routes);
  const std::uint32_t size = 1 + draws.below(draws.below(2) == 0 ? 1 : Draws::routes - first);
  const std::uint32_t event = draws.below(40);
  if (event < 16) {
    Attributes route{.path = {Asn{1000 + draws.below(6)}}};
    for (std::uint32_t more = draws.below(3); more > 0; --more)
      route.path.push_back(Asn{draws.below(4) == 0 ? 1 + draws.below(count) : 1000 + more});
    if (draws.below(2) == 0) route.add(draws.community());
    hub.announce(at % 8 * (count / 8), first, size, route, family);
  } else if (event < 24) {
    hub.withdraw(at % 8 * (count / 8), first, size, family);
  } else if (event < 30) {
    for (std::size_t one = at; one < count; one += 1 + draws.below(count / 2))
      hub.set_room(one, draws.below(3) == 0 ? SIZE_MAX : draws.below(300));
  } else if (event < 34) {
    hub.stage.advance(Milliseconds{draws.below(700)});
  } else if (event < 36) {
    hub.reconnect(at);
  } else if (event < 38) {
    hub.refresh(at, family);
  } else if (event < 39) {
    hub.rules = draw_rules(draws, count);
    hub.reload();
  } else {
    hub.upgrade();
  }
}

class PathGroups : public testing::TestWithParam<Relationship> {
 protected:
  static constexpr std::uint32_t routes = 6000;

  static void load(Hub& hub, std::size_t sender, std::uint32_t origins = 100'000) {
    for (std::uint32_t first = 0; first < routes; first += 20)
      hub.announce(sender, first, 20, {.path = {Asn{origins + first}}});
  }
};

// --gtest_random_seed=N gives other seeds. In 200, a stalled member loses a path just after a
// reload.
TEST_P(PathGroups, GiveEachItsDueThroughStallsReloadsAndUpgrades) {
  const std::uint32_t first = 200 + 8 * GTEST_FLAG_GET(random_seed);
  std::size_t paths = 0;
  for (std::uint32_t seed = first; seed < first + 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Draws draws{std::mt19937{seed}, seed % 2 == 1};
    Hub hub{GetParam(), draw_rules(draws, seed % 8 == 0 ? 70 : 9)};
    for (int lap = 0; lap < 4 && !HasFailure(); ++lap) {
      for (int event = 0; event < 40; ++event) play_an_event(hub, draws);
      hub.settle();
      hub.expect_each_holds_its_due(Draws::routes);
      paths += hub.clients.back().paths.size();
    }
  }
  EXPECT_GT(paths, 100);
}

TEST_P(PathGroups, RecordOnlyWhatAMembersOwnRulesChange) {
  std::vector<Rules> rules(70);
  for (std::uint32_t at = 0; at < rules.size(); ++at)
    rules[at] = {shared({.conditions = {{has_as(100'000 + 20 * at)}}, .outcome = Outcome::reject})};
  Hub hub{GetParam(), rules};
  load(hub, 0);
  hub.settle();
  for (std::size_t at = 1; at < hub.clients.size(); ++at) {
    EXPECT_EQ(hub.clients[at].paths.size(), routes - 20);
    EXPECT_EQ(hub.sender(at).apart().size(), 20);
  }
}

TEST_P(PathGroups, LeaveAStalledMemberBehindAndTakeItBack) {
  Hub hub{GetParam(), std::vector<Rules>(4)};
  hub.set_room(3, 100);
  const Instant start = hub.stage.now;
  for (const std::uint32_t origins : {100'000, 200'000, 300'000}) load(hub, 0, origins);
  hub.read();
  EXPECT_EQ(hub.stage.now, start);
  EXPECT_EQ(hub.clients[1].paths.size(), routes);
  EXPECT_EQ(hub.clients[1].paths.begin()->second.path.back(), Asn{300'000});

  hub.settle();
  hub.expect_each_holds_its_due(routes);
  EXPECT_LT(hub.clients[3].announcements, routes + 100);
  EXPECT_EQ(hub.sender(3).apart().size(), 0);
}

// A record of the table takes 50 KB, so the memory left has room for neither ten nor five.
TEST_P(PathGroups, KeepOneRecordForAllWhoStallInALargeChange) {
  for (const bool is_withdrawn : {false, true}) {
    Hub hub{GetParam(), std::vector<Rules>(12)};
    const Attributes route{.path = {Asn{1000}}};
    hub.announce(0, 0, routes, route);
    hub.settle();
    for (std::size_t at = 2; at < hub.clients.size(); ++at) hub.set_room(at, 0);
    hub.announce(0, routes, 1, route);  // which fills their sockets
    Budget& budget = Storage{hub.stage.router}.budget();
    budget.settle(240 << 10, 1 << 20);
    is_withdrawn ? hub.withdraw(0, 0, routes) : hub.announce(0, 0, routes, {.path = {Asn{1001}}});
    hub.stage.advance(2s);
    hub.read();
    ASSERT_FALSE(budget.has_refused());
    EXPECT_GE(hub.sender(11).apart().size(), routes);

    budget.settle(SIZE_MAX, 0);
    hub.settle();
    hub.expect_each_holds_its_due(routes + 1);
  }
}

TEST_P(PathGroups, TakeInALateCallerAndRepeatNothingToTheOthers) {
  Hub hub{GetParam(), std::vector<Rules>(4)};
  load(hub, 0);
  hub.reconnect(3);
  hub.refresh(2, Family::ipv4);
  hub.settle();
  EXPECT_EQ(hub.clients[3].paths_at_end_of_rib, routes);
  EXPECT_EQ(hub.clients[2].announcements, 2 * routes);
  EXPECT_EQ(hub.clients[1].announcements, routes);
  EXPECT_EQ(hub.sender(2).apart().size() + hub.sender(3).apart().size(), 0);
}

TEST_P(PathGroups, AreFoundedInMidRepairWhenASecondMemberCalls) {
  std::vector<Rules> rules(4);
  for (const std::uint32_t feed : {0, 1})
    rules[feed] = {shared({.changes = {.add_communities = {Community{feed + 1}}}})};
  Hub hub{GetParam(), rules};
  hub.stage.hang_up(hub.clients[3].line);
  hub.reconnect(2);
  load(hub, 0);
  load(hub, 1, 200'000);
  hub.stage.advance(10s);
  EXPECT_EQ(hub.sender(2).group(), nullptr);

  hub.set_room(2, 100);
  for (std::uint32_t first = 0; first < routes; first += 200) hub.withdraw(0, first, 100);
  hub.connect(3);
  hub.settle();
  hub.expect_each_holds_its_due(routes);
  ASSERT_NE(hub.sender(2).group(), nullptr);
  EXPECT_EQ(hub.sender(2).group(), hub.sender(3).group());
  EXPECT_EQ(hub.sender(2).apart().size(), 0);
}

TEST_P(PathGroups, StayTogetherInAnUpgradeThatSendsNothing) {
  const auto size_of_state = [](std::size_t clients) {
    Hub hub{GetParam(), std::vector<Rules>(clients)};
    load(hub, 0);
    hub.settle();
    const std::size_t size = hub.upgrade();
    hub.settle();
    EXPECT_EQ(hub.clients.back().announcements, routes);
    EXPECT_EQ(hub.sender(clients - 1).apart().size(), 0);
    return size;
  };
  EXPECT_LT(size_of_state(12), 2 * size_of_state(2));
}

TEST_P(PathGroups, SwapPrefixesWithinEachMembersLimit) {
  const auto refusing = [](std::uint32_t first) {
    return Rules{
        shared({.conditions = {{is_one_of(first, routes / 2)}}, .outcome = Outcome::reject})};
  };
  for (const std::size_t changed : {2, 4, 6}) {
    Hub hub{GetParam(), std::vector(6, refusing(0))};
    load(hub, 0);
    hub.settle();
    hub.set_room(1, 2000);
    std::fill_n(hub.rules.begin(), changed, refusing(routes / 2));
    hub.reload();
    hub.stage.advance(1s);
    hub.settle();
    hub.expect_each_holds_its_due(routes);
    for (std::size_t at = 1; at < 6; ++at) EXPECT_EQ(hub.clients[at].most_paths, routes / 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Neighbors, PathGroups,
                         testing::Values(Relationship::customer, Relationship::internal,
                                         Relationship::route_server_client));

}  // namespace
}  // namespace kestrel::sim::path_groups_test
