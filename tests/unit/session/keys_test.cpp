#include <gmock/gmock.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel::keys_test {
namespace {

using namespace std::chrono_literals;

const TcpKey one{.send_id = 1, .receive_id = 1, .secret = "one"};
const TcpKey two{.send_id = 2, .receive_id = 2, .secret = "two"};
const TcpKey other_two{.send_id = 2, .receive_id = 2, .secret = "other"};

SessionConfig with(KeyChain keys) {
  SessionConfig config = ScriptedSession::usual_config();
  config.keys = std::move(keys);
  return config;
}

bool survives(const KeyChain& before, const KeyChain& after) {
  ScriptedSession stage{with(before)};
  stage.greet(stage.call());
  stage.session.reconfigure({Asn{1}, RouterId{1}}, with(after), true, stage.now);
  const bool has_survived = stage.session.established() != nullptr;
  EXPECT_EQ(stage.changed_keys, has_survived ? after : KeyChain{});
  return has_survived;
}

TEST(Keys, RollOverUnlessTheConnectionWouldBeWithoutOne) {
  EXPECT_TRUE(survives({one}, {two, one}));
  EXPECT_TRUE(survives({one, two}, {two, one}));
  EXPECT_TRUE(survives({one, two}, {two}));
  EXPECT_TRUE(survives({one}, {two}));
  EXPECT_TRUE(survives({one, two}, {one, other_two}));
  EXPECT_FALSE(survives({two}, {other_two}));
  EXPECT_FALSE(survives({one}, {}));
  EXPECT_FALSE(survives({}, {one}));
}

TEST(Keys, TheNeighborHearsOfAChangeWithinASecond) {
  ScriptedSession stage{with({one})};
  const ConnectionId id = stage.call();
  stage.greet(id);
  const std::size_t sent = stage.sent(id).size();
  stage.session.reconfigure({Asn{1}, RouterId{1}}, with({two, one}), true, stage.now);
  stage.advance(1s);
  EXPECT_EQ(stage.sent(id).size(), sent + 1);
}

TEST(Keys, UnansweredCallsTryEachAndThenAskForThePreferredOne) {
  ScriptedSession stage{with({two, one}), false};
  while (stage.dialled.size() < 4) stage.advance(100ms);
  EXPECT_THAT(stage.dialled, testing::ElementsAre(KeyChain{two, one}, KeyChain{one, two},
                                                  KeyChain{two, one}, KeyChain{one, two}));
  stage.session.connected(ConnectionId{3}, {}, stage.now);
  EXPECT_EQ(stage.changed_keys, (KeyChain{two, one}));
}

}  // namespace
}  // namespace kestrel::keys_test
