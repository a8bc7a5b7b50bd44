#include <gmock/gmock.h>

#include "shell/config_file/load.hpp"
#include "sim/heard_routes.hpp"
#include "sim/model/blueprint.hpp"
#include "sim/random_routes.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::sim::route_server_test {
namespace {

constexpr std::uint32_t server_asn = 999;
const Prefix prefix = Prefix::parse("20.0.0.0/24").value();
const Prefix sibling = Prefix::parse("30.0.0.0/24").value();

// Client N has AS N, from 1, except that client 21 is a second router of AS 20.
std::uint32_t asn_of(std::uint32_t client) { return client == 21 ? 20 : client; }

// Client 3 refuses client 1's routes, and client 4 its route to `prefix`.
Config server_of(std::uint32_t clients, const std::string& keys_of_last = "") {
  std::string text = fmt::format("[router]\nasn = {}\nid = '10.1.0.1'\n", server_asn);
  for (std::uint32_t number = 1; number <= clients; ++number) {
    text += fmt::format(
        "[[neighbor]]\naddress = '10.0.0.{0}'\nasn = {1}\nrelationship = 'route-server-client'\n"
        "passive = true\nhold_time = 0\n",
        number, asn_of(number));
    if (number == 3) text += "export = [{if.first_as = 1, then = 'reject'}]\n";
    if (number == 4)
      text += "export = [{if.first_as = 1, if.prefix = '20.0.0.0/24', then = 'reject'}]\n";
  }
  return parse_config(text + keys_of_last, "server.toml").value();
}

class RouteServer : public testing::Test {
 protected:
  static constexpr std::uint32_t clients = 130;  // three banks

  RouteServer() {
    for (std::size_t index = 0; index < clients; ++index) {
      lines_.push_back(stage.establish(index));
      heard_.emplace_back();
    }
  }

  // Neither gives the router a turn.
  void announce(std::uint32_t client, std::size_t path_length, Communities communities = {},
                const std::vector<Prefix>& prefixes = {prefix},
                std::optional<std::uint32_t> med = {}) {
    UpdateTemplate update;
    update.set({.path = std::vector(path_length, Asn{asn_of(client)}),
                .next_hop = stage.settings(client - 1).address,
                .med = med,
                .communities = std::move(communities)},
               Family::ipv4, true);
    Buffer message;
    update.write(as_nlri(prefixes).bytes(), classic_message_limit, message);
    stage.router.received(lines_[client - 1], message.bytes(), stage.now);
  }
  void withdraw(std::uint32_t client, const std::vector<Prefix>& prefixes = {prefix}) {
    Buffer message;
    encode_withdrawals({Family::ipv4, as_nlri(prefixes).bytes()}, message);
    stage.router.received(lines_[client - 1], message.bytes(), stage.now);
  }

  // Whose route it holds, or 0.
  std::uint32_t held_by(std::uint32_t client, const Prefix& wanted = prefix) {
    stage.run();
    const Buffer sent = std::exchange(stage.line(lines_[client - 1]).sent, {});
    for (Bytes rest = sent.bytes(); !rest.empty();) {
      const Message message = frame_message(rest).value().value();
      if (message.type == MessageType::update) heard_[client - 1].read_update(message.body);
      rest = rest.subspan(message.size());
    }
    const auto& routes = heard_[client - 1].routes();
    return routes.contains(wanted) ? std::to_underlying(routes.at(wanted).path.front()) : 0;
  }

  // The clients that `change` has something sent to, and how many prefixes.
  std::map<std::uint32_t, std::uint64_t> told_by(const std::function<void()>& change) {
    const auto count = [&](std::uint32_t client) {
      return stage.router.neighbors()[client - 1]->history().sent.prefixes;
    };
    stage.run();
    std::map<std::uint32_t, std::uint64_t> told;
    for (std::uint32_t client = 1; client <= clients; ++client) told[client] = count(client);
    change();
    stage.run();
    for (auto& [client, prefixes] : told) prefixes = count(client) - prefixes;
    std::erase_if(told, [](const auto& entry) { return entry.second == 0; });
    return told;
  }

  ScriptedRouter stage{server_of(clients)};

 private:
  std::vector<ConnectionId> lines_;
  std::deque<HeardRoutes> heard_;
};

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST_F(RouteServer, EachClientInEachBankGetsTheBestRouteThatItMayHave) {
  announce(1, 1, {community(0, 70), community(0, 130)});
  announce(2, 2, {community(0, 130)});
  announce(129, 3, {community(0, server_asn), community(server_asn, 130)});
  for (std::uint32_t client = 1; client <= clients; ++client) {
    const bool has_second = client == 1 || client == 3 || client == 4 || client == 70;
    const std::uint32_t unless_last = has_second ? 2 : 1;
    EXPECT_EQ(held_by(client), client == 130 ? 129 : unless_last) << "client " << client;
  }
}

TEST_F(RouteServer, AWithdrawalIsNotLostWhenARouteForOthersComesBeforeItIsSent) {
  // Too many rows to go ahead as lone changes.
  std::vector<Prefix> prefixes;
  for (std::uint32_t number = 0; number < 40; ++number) {
    prefixes.emplace_back(Address::ipv4((1000 + number) << 8), 24);
    announce(6, 2 + number, {}, {prefixes.back()});
  }
  announce(5, 1, {}, prefixes);
  ASSERT_EQ(held_by(5, prefixes.back()), 6);
  withdraw(6, prefixes);
  announce(7, 2, {community(0, 5)}, prefixes);
  for (const Prefix& one : prefixes) EXPECT_EQ(held_by(5, one), 0);
}

TEST_F(RouteServer, AnOfferThatAClientsFilterRefusesIsNoNewsToIt) {
  announce(2, 2, {}, {prefix, sibling});
  for (const bool comes : {true, false}) {
    const auto told = told_by(
        [&] { comes ? announce(1, 1, {}, {prefix, sibling}) : withdraw(1, {prefix, sibling}); });
    EXPECT_FALSE(told.contains(3));
    EXPECT_EQ(told.at(4), 1);
    EXPECT_EQ(held_by(4, sibling), comes ? 1 : 2);
    EXPECT_EQ(held_by(4, prefix), 2);
  }
}

TEST_F(RouteServer, AWorseOfferIsNewsOnlyToWhoMayNotHaveTheBetterOnes) {
  announce(5, 1);
  EXPECT_THAT(told_by([&] { announce(6, 2); }), ElementsAre(Pair(5, 1)));
  EXPECT_THAT(told_by([&] { announce(7, 3); }), IsEmpty());
}

TEST_F(RouteServer, AChangedControlCommunityIsNewsOnlyToTheClientsThatItNames) {
  announce(5, 1, {community(7, 7), community(0, 100)});
  EXPECT_THAT(told_by([&] { announce(5, 1, {community(7, 7), community(0, 8)}); }),
              ElementsAre(Pair(8, 1), Pair(100, 1)));
}

TEST_F(RouteServer, ANewRuleAboutARouteThatIsTooLargeToPassOnIsNoNews) {
  Communities many;  // they leave no room for only-to-customer
  for (std::uint16_t value = 0; value < 1011; ++value) many.push_back(community(7, value));
  announce(5, 1, many);
  announce(6, 2);
  ASSERT_EQ(stage.router.neighbors()[4]->accepted(), 1);
  ASSERT_EQ(held_by(clients), 6);
  const auto config = std::make_shared<const Config>(
      server_of(clients, "export = [{if.first_as = 5, then = 'reject'}]"));
  EXPECT_THAT(told_by([&] { stage.router.reconfigure(config, stage.now); }), IsEmpty());
}

TEST_F(RouteServer, ANewRuleAboutARouteThatLostOnMedIsNoNews) {
  announce(20, 1, {community(7, 7)}, {prefix}, 2);  // it would win a tie
  announce(21, 1, {}, {prefix}, 1);
  ASSERT_EQ(held_by(clients), 20);
  const auto config = std::make_shared<const Config>(
      server_of(clients, "export = [{if.community = '7:7', then = 'reject'}]"));
  EXPECT_THAT(told_by([&] { stage.router.reconfigure(config, stage.now); }), IsEmpty());
}

}  // namespace
}  // namespace kestrel::sim::route_server_test
