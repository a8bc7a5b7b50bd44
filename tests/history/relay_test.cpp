// The relay must not itself keep a session from working, or the daemons get the blame.

#include <gtest/gtest.h>
#include <poll.h>

#include <optional>

#include "catalogs/writer.hpp"
#include "model/bgp.hpp"
#include "run/relay.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t flood_size = 1'000'000;  // more than the relay and the sockets hold

std::filesystem::path two_internal_routers() {
  std::string folder = std::filesystem::temp_directory_path() / "relay-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) throw std::runtime_error{"cannot create " + folder};
  write_file(folder + "/routers", "one 1\nother 1\n");
  write_file(folder + "/sessions", "one other internal\n");
  write_file(folder + "/prefixes", "20.0.0.0/24 1\n");
  return folder;
}

Bytes keepalives(std::size_t size) {
  Bytes bytes;
  while (bytes.size() < size) catalogs::append(bytes, frame(MessageType::keepalive, {}));
  return bytes;
}

// The test plays both routers.
struct RelayedSession : testing::Test {
  struct Player {
    Descriptor socket;
    Bytes unsent;
    std::size_t received = 0;
    bool has_ended = false;

    void say(ByteView records) { catalogs::append(unsent, frame(MessageType::catalogs, records)); }
    void take_turn() {
      const auto sent = send(socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
      unsent.erase(unsent.begin(), unsent.begin() + std::max<ssize_t>(sent, 0));
      Bytes block(65'536);
      const auto size = recv(socket.get(), block.data(), block.size(), MSG_DONTWAIT);
      received += std::max<ssize_t>(size, 0);
      has_ended |= size == 0 || (size < 0 && errno != EAGAIN);
    }
  };

  void SetUp() override {
    enter_private_network(hosts);
    network.emplace(scenario, folder, false);
    relay.emplace(scenario, *network, hosts, folder, false);
    const Descriptor listener = network->bound_socket(0, 1, SOCK_STREAM, bgp_port);
    must(listen(listener.get(), 1), "listen");
    players[0].socket = network->bound_socket(0, 0, SOCK_STREAM, 0);
    ASSERT_TRUE(connect_to(players[0].socket, address_of(0, 1), bgp_relay_port));
    pollfd caller{.fd = listener.get(), .events = POLLIN};
    ASSERT_EQ(poll(&caller, 1, 60'000), 1);
    players[1].socket = Descriptor{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)};
  }
  void TearDown() override {
    relay.reset();
    std::filesystem::remove_all(folder);
  }

  bool play_until(const std::function<bool()>& is_done) {
    const auto end = std::chrono::steady_clock::now() + 30s;
    while (!is_done() && std::chrono::steady_clock::now() < end) {
      std::ranges::for_each(players, &Player::take_turn);
      std::this_thread::sleep_for(1ms);
    }
    return is_done();
  }

  std::filesystem::path folder = two_internal_routers();
  Scenario scenario{folder};
  Hosts hosts{scenario, {}, {}, 0};
  std::optional<Network> network;
  std::optional<Relay> relay;
  std::array<Player, 2> players;
};

TEST_F(RelayedSession, ASlowReaderLearnsOfAKillBeforeItHasReadEverything) {
  relay->post(0, [](Wire& wire) { wire.set_rate(0, 500); });
  relay->finish_posted();
  players[0].unsent = keepalives(flood_size);
  ASSERT_TRUE(play_until([&] { return players[1].received > 100; }));
  players[0].socket = {};
  EXPECT_TRUE(play_until([&] {
    players[1].unsent = keepalives(1);
    return players[1].has_ended;
  }));
}

TEST_F(RelayedSession, GoesOnWhileBothDirectionsWaitForABody) {
  const auto body_of = [](Side side) {
    return catalogs::write_body({.entries = {{{24, 20, 0, side}}}});
  };
  for (const Side side : both_sides)
    players.at(side).say(catalogs::name_record(1, 0, catalogs::name_of(body_of(side))));
  ASSERT_TRUE(play_until([&] { return players[0].received > 0 && players[1].received > 0; }));
  for (const Side side : both_sides) {
    Player& player = players.at(side);
    player.say(catalogs::reply_record(catalogs::Kind::have, 1, 0));
    catalogs::append(player.unsent, keepalives(flood_size));
    player.say(catalogs::body_record(1, body_of(side)));
  }
  EXPECT_TRUE(play_until(
      [&] { return players[0].received > flood_size && players[1].received > flood_size; }));
}

}  // namespace
}  // namespace history
