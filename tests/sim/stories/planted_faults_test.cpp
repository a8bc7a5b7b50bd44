// Each check of a promise catches a router that breaks it.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::planted_faults_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::HasSubstr;

// Passes a stream of messages on, but keeps those of one type back until they are released.
// A KEEPALIVE takes its place, since its marker may have gone ahead as a probe.
class Dam {
 public:
  void operator()(std::vector<std::uint8_t>& bytes) {
    for (const std::uint8_t byte : std::exchange(bytes, {})) {
      message_.push_back(byte);
      if (message_.size() <= marker_size) {
        bytes.push_back(byte);
      } else if (const auto whole = frame_message(message_).value()) {
        if (is_closed && whole->type == type) {
          held_.insert(held_.end(), message_.begin(), message_.end());
          bytes.insert(bytes.end(), {0, 19, std::to_underlying(MessageType::keepalive)});
        } else {
          bytes.insert(bytes.end(), message_.begin() + marker_size, message_.end());
        }
        if (!is_closed) std::ranges::copy(std::exchange(held_, {}), std::back_inserter(bytes));
        message_.clear();
      }
    }
  }

  MessageType type = MessageType::update;
  bool is_closed = false;

 private:
  std::vector<std::uint8_t> message_;
  std::vector<std::uint8_t> held_;
};

// A shop buys transit from two providers that peer. The faults are in the north, which also has a
// customer and a provider.
struct PlantedFault : testing::Test {
  PlantedFault() {
    net.witness().checks_waits = false;
    net.peer(north, south);
    net.sell_transit(north, shop);
    net.sell_transit(south, shop);
    net.sell_transit(north, reader);
    net.sell_transit(upstream, north);
    for (auto& [index, plan] : net.node(north).edit().neighbors) plan.route_groups = false;
    net.originate(shop, prefix);
  }

  void settle_and_dam(PlantedFaults::OfBytes& place, RouterIndex neighbor) {
    place = [this, neighbor](RouterIndex other, auto& bytes) {
      if (other == neighbor) dam(bytes);
    };
    net.settle();
    dam.is_closed = true;
  }
  // The south's route becomes the best, but the north does not read that.
  void hide_a_better_route() {
    const CommunityRange tag{community(1, 1), community(1, 1)};
    net.edit(north, south).imports = {{.has_community = tag, .preference = 350}};
    settle_and_dam(planted.in_reading, south);
    net.edit(south, north).exports = {{.add_community = tag.first}};
  }
  // The shop's route gives way to the south's, but the reader is not told.
  void keep_a_backup_back() {
    settle_and_dam(planted.in_writing, reader);
    net.edit(shop, north).exports = {{.reject = true}};
  }
  // The complaint, if there is one.
  static std::string verdict(const auto& step) try {
    step();
    return "";
  } catch (const BrokenPromise& broken) {
    return broken.what();
  }
  std::string after(Duration span) {
    return verdict([&] { net.advance(span); });
  }
  std::string once_settled() {
    return verdict([&] { net.settle(); });
  }

  Dam dam;
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex north = net.add_router(Asn{100});
  RouterIndex south = net.add_router(Asn{200});
  RouterIndex shop = net.add_router(Asn{300});
  RouterIndex reader = net.add_router(Asn{400});
  RouterIndex upstream = net.add_router(Asn{500});
  PlantedFaults& planted = net.node(north).planted;
};

TEST_F(PlantedFault, APathWithTheRoutersSecondAs) {
  net.witness().second_numbers[Asn{300}] = Asn{100};
  net.set_configured(south, shop, false);
  EXPECT_THAT(once_settled(), HasSubstr("r0 promise 1"));
}

TEST_F(PlantedFault, ASessionOutlivesItsHoldTime) {
  for (const RouterIndex router : {north, reader}) {
    net.node(router).planted.in_settings = [](Blueprint& settings) {
      for (auto& [index, plan] : settings.neighbors) plan.hold_time = 90s;
    };
  }
  ASSERT_EQ(after(1s), "");
  net.pause(reader, 60s);
  EXPECT_THAT(after(12s), HasSubstr("r0 promise 2: still believes in r3"));
}

TEST_F(PlantedFault, ALostSessionsRouteStaysAtANeighbor) {
  settle_and_dam(planted.in_writing, reader);
  net.cut_link(north, shop);
  EXPECT_EQ(after(10s), "");
  EXPECT_THAT(after(5s), HasSubstr("r0 promise 2: left r3 with the lost route"));
}

TEST_F(PlantedFault, AWithdrawnRouteStaysAtANeighbor) {
  keep_a_backup_back();
  EXPECT_EQ(after(14s), "");
  EXPECT_THAT(after(1s), HasSubstr("r0 promise 2: left r3 with the lost route"));
}

TEST_F(PlantedFault, ALostRouteIsWithdrawnJustTooLate) {
  keep_a_backup_back();
  EXPECT_EQ(after(14s), "");
  dam.is_closed = false;
  net.withdraw(shop, prefix);
  EXPECT_THAT(after(100ms), HasSubstr("r0 promise 2: left r3 with the lost route"));
}

TEST_F(PlantedFault, AReplacedRouteStaysAtANeighbor) {
  settle_and_dam(planted.in_writing, reader);
  net.edit(shop, north).exports = {{.prepend = 1}};
  EXPECT_EQ(after(14s), "");
  EXPECT_THAT(after(2s), HasSubstr("r0 promise 2: left r3 with the replaced route"));
}

TEST_F(PlantedFault, AWithdrawnRouteStaysInstalled) {
  settle_and_dam(planted.in_reading, shop);
  net.edit(shop, north).exports = {{.reject = true}};
  EXPECT_THAT(after(100ms), HasSubstr("r0 promise 2 or 5"));
}

TEST_F(PlantedFault, ABeatenRouteStaysInstalled) {
  hide_a_better_route();
  EXPECT_EQ(after(3s), "");
  EXPECT_THAT(after(1500ms), HasSubstr("r0 promise 3: for 192.0.2.0/24 installed"));
}

TEST_F(PlantedFault, AnOnlyRouteIsNotInstalled) {
  settle_and_dam(planted.in_reading, reader);
  net.originate(reader, "198.51.100.0/24");
  EXPECT_THAT(after(1s), HasSubstr("r0 promise 3: for 198.51.100.0/24 installed"));
}

TEST_F(PlantedFault, ABeatenRouteStaysAtANeighbor) {
  settle_and_dam(planted.in_writing, reader);
  net.originate(north, prefix);
  EXPECT_EQ(after(60s), "");
  EXPECT_THAT(after(2s), HasSubstr("r0 promise 3: left r3 with the beaten route"));
}

TEST_F(PlantedFault, ANewRouteIsNeverAnnounced) {
  settle_and_dam(planted.in_writing, reader);
  net.originate(shop, "198.51.100.0/24");
  EXPECT_THAT(once_settled(), HasSubstr("r0 promise 3: for 198.51.100.0/24 left r3"));
}

TEST_F(PlantedFault, ASessionStaysDown) {
  planted.in_settings = [&](Blueprint& settings) { settings.neighbors.erase(reader); };
  EXPECT_THAT(once_settled(), HasSubstr("promise 3: r0's session with r3 is still down"));
}

TEST_F(PlantedFault, TheKernelKeepsARoute) {
  net.node(north).temper.kernel_time = 1ms;
  net.settle();
  net.node(north).stall_kernel(100s);
  net.withdraw(shop, prefix);
  EXPECT_THAT(once_settled(), HasSubstr("r0 promise 3 or 4: its kernel has"));
}

TEST_F(PlantedFault, AnotherRouteIsAnnouncedThanIsInstalled) {
  keep_a_backup_back();
  net.advance(2s);
  net.edit(shop, north).exports.clear();
  net.advance(2s);
  dam.is_closed = false;
  EXPECT_THAT(after(4s), HasSubstr("r0 promise 4: announced"));
}

TEST_F(PlantedFault, AnExportRuleIsIgnored) {
  net.edit(north, reader).exports = {{.reject = true}};
  planted.in_settings = [&](Blueprint& settings) { settings.neighbors.at(reader).exports.clear(); };
  EXPECT_THAT(once_settled(), HasSubstr("r0 promise 4: announced"));
}

TEST_F(PlantedFault, APeersRouteGoesToAProvider) {
  net.edit(north, south).relationship = Relationship::customer;
  net.edit(south, north).relationship = Relationship::provider;
  net.withdraw(shop, prefix);
  net.originate(south, prefix);
  EXPECT_THAT(once_settled(), HasSubstr("r0 promise 4: leaked"));
}

TEST_F(PlantedFault, ARouteThatANewRuleForbidsStaysAtANeighbor) {
  settle_and_dam(planted.in_writing, reader);
  net.edit(north, reader).exports = {{.reject = true}};
  EXPECT_EQ(after(14s), "");
  EXPECT_THAT(after(2s), HasSubstr("r0 promise 4: left r3 with the forbidden route"));
}

TEST_F(PlantedFault, ARouteSurvivesACrash) {
  net.originate(north, "198.51.100.0/24");
  net.settle();
  planted.in_settings = [remembered = net.node(north).blueprint().originated](Blueprint& settings) {
    settings.originated = remembered;
  };
  net.kill(north);
  net.withdraw(north, "198.51.100.0/24");
  net.restart(north);
  EXPECT_THAT(after(100ms), HasSubstr("r0 promise 2 or 5"));
}

TEST_F(PlantedFault, AnOpenHidesThatTheRouterReflects) {
  const RouterIndex client = net.add_router(Asn{100});
  net.join(north, client);
  net.edit(north, client).reflector_client = true;
  planted.in_settings = [=](Blueprint& settings) {
    settings.neighbors.at(client).reflector_client = false;
  };
  EXPECT_THAT(after(1s), HasSubstr("r0 does not tell r5 truly whether it reflects"));
}

TEST_F(PlantedFault, NoPromiseKeepsABackupFromWaitingUntilTheDeadline) {
  keep_a_backup_back();
  net.advance(10s);
  dam.is_closed = false;
  EXPECT_EQ(once_settled(), "");
}

struct PlantedWait : PlantedFault {
  PlantedWait() { net.witness().checks_waits = true; }
};

TEST_F(PlantedWait, OfABackupWhoseSourceIsSilent) {
  keep_a_backup_back();
  EXPECT_EQ(after(2s), "");
  EXPECT_THAT(after(3s), HasSubstr("r0 has kept r3 waiting"));
}

TEST_F(PlantedWait, OfANewRoute) {
  settle_and_dam(planted.in_writing, reader);
  net.originate(shop, "198.51.100.0/24");
  EXPECT_THAT(after(5s), HasSubstr("r0 has kept r3 waiting"));
}

TEST_F(PlantedWait, OfAWithdrawal) {
  settle_and_dam(planted.in_writing, reader);
  net.withdraw(shop, prefix);
  EXPECT_THAT(after(20ms), HasSubstr("r0 keeps r3 waiting for the withdrawal"));
}

TEST_F(PlantedWait, OfAnAnswer) {
  for (const RouterIndex customer : {shop, reader}) net.edit(north, customer).route_groups = true;
  net.peer(reader, shop);
  net.sell_transit(reader, net.add_router(Asn{600}));  // or its backup would need no question
  for (int third = 0; third < 100; ++third) net.originate(shop, fmt::format("11.0.{}.0/24", third));
  dam.type = catalog_message_type;
  settle_and_dam(planted.in_writing, reader);
  net.edit(reader, shop).imports = {{.reject = true}};
  EXPECT_EQ(after(1s), "");
  EXPECT_THAT(after(3100ms), HasSubstr("r0 leaves r3's question about path"));
}

}  // namespace
}  // namespace kestrel::sim::planted_faults_test
