#include <gmock/gmock.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

Buffer catalog_message() {
  Buffer message;
  const std::size_t start = begin_message(MessageType::catalogs, message);
  message.u8(1);
  finish_message(start, message);
  return message;
}

TEST(Catalogs, AreInUseOnlyIfBothOpensHaveAllThreeCapabilities) {
  Open ours = ScriptedSession::usual_open();
  ours.catalogs = true;
  const auto in_use = [&](const Open& theirs) {
    return negotiate(ours, theirs, ScriptedSession::usual_config()).value().catalogs;
  };
  EXPECT_TRUE(in_use(ours));
  EXPECT_FALSE(in_use(ScriptedSession::usual_open()));
  for (bool Open::* needed : {&Open::four_byte_as, &Open::extended_messages}) {
    Open theirs = ours;
    theirs.*needed = false;
    EXPECT_FALSE(in_use(theirs));
  }
}

TEST(Catalogs, SomebodyElsesCapabilityIsIgnored) {
  Open open = ScriptedSession::usual_open();
  open.catalogs = true;
  for (const std::size_t from_the_end : {1, 5}) {  // the version, and the magic
    Buffer message;
    encode(open, message);
    ++message.data()[message.size() - from_the_end];
    Open expected = ScriptedSession::usual_open();
    expected.has_other_version = from_the_end == 1;
    const Open decoded = decode_open(message.bytes().subspan(header_size)).value();
    EXPECT_EQ(decoded, expected);
    EXPECT_EQ(decoded.is_from_kestrel(), from_the_end == 1);
  }
}

TEST(Catalogs, TheirMessageIsOfABadTypeWhereTheyAreNotInUse) {
  for (const bool is_established : {false, true}) {
    ScriptedSession script;
    const ConnectionId id = script.call();
    if (is_established) script.greet(id);
    script.send(id, catalog_message());
    EXPECT_EQ(decode_notification(script.sent(id).back().body).code, ErrorCode::bad_message_type);
    EXPECT_EQ(script.catalog_messages, 0);
  }
}

TEST(AnOwnerThatIsNotReady, DelaysTheFirstKeepalive) {
  ScriptedSession script;
  script.is_ready = false;
  const ConnectionId id = script.call();
  script.greet(id);
  script.advance(100ms);
  EXPECT_EQ(script.sent(id).size(), 1);
  EXPECT_EQ(script.session.established(), nullptr);

  script.is_ready = true;
  script.advance(5ms);
  EXPECT_EQ(script.sent(id).back().type, MessageType::keepalive);
  EXPECT_NE(script.session.established(), nullptr);
}

TEST(AnOwnerThatIsNotReady, DelaysDialling) {
  ScriptedSession script{ScriptedSession::usual_config(), false};
  script.is_ready = false;
  script.advance(100ms);
  EXPECT_EQ(script.lines.size(), 0);
  script.is_ready = true;
  script.advance(5ms);
  EXPECT_EQ(script.lines.size(), 1);
}

// A pause of less than half the hold time must cost no session, also during the handshake.
TEST(AHandshake, OutwaitsAPauseOfHalfALongHoldTime) {
  SessionConfig config = ScriptedSession::usual_config();
  config.hold_time = 90s;
  ScriptedSession script{config};
  const ConnectionId id = script.call();
  script.advance(44s);
  script.greet(id);
  EXPECT_NE(script.session.established(), nullptr);
}

TEST(AHandshake, OutwaitsAKestrelThatIsStarvedAfterItsOpen) {
  for (const bool is_kestrel : {true, false}) {
    ScriptedSession script;
    const ConnectionId id = script.call();
    Open theirs = ScriptedSession::usual_open();
    theirs.catalogs = is_kestrel;
    Buffer message;
    encode(theirs, message);
    script.send(id, message);
    script.advance(27s);
    message.clear();
    encode_keepalive(message);
    script.send(id, message);
    EXPECT_EQ(script.session.established() != nullptr, is_kestrel);

    script.advance(10s);
    EXPECT_EQ(script.session.established(), nullptr) << "the agreed hold time applies from then on";
  }
}

TEST(AHandshake, BeginsNoSessionIfTheNeighborHasGivenUpOnIt) {
  ScriptedSession script;
  Buffer unread;
  encode(ScriptedSession::usual_open(), unread);
  for (int count = 0; count < 3; ++count) encode_keepalive(unread);
  encode(Notification{ErrorCode::hold_timer_expired}, unread);
  script.send(script.call(), unread);
  EXPECT_EQ(script.sessions_begun, 0);
  EXPECT_EQ(script.session.last_error(), "received hold timer expired (4/0)");
}

// We were slow to answer the call that would have won, and the neighbor has given up on it.
TEST(ACollision, IsDecidedOnlyOnceTheAnswerToOurKeepaliveIsRead) {
  ScriptedSession script{ScriptedSession::usual_config(), false};
  script.advance({});
  const ConnectionId loser{0};
  script.session.connected(loser, {}, script.now);
  Buffer open;
  encode(ScriptedSession::usual_open(), open);
  script.send(loser, open);
  const ConnectionId winner = script.call();

  script.stated.has_unread = true;
  script.send(winner, open);
  script.stated.has_unread = false;
  Buffer keepalive;
  encode_keepalive(keepalive);
  script.send(loser, keepalive);

  ASSERT_NE(script.session.established(), nullptr);
  EXPECT_EQ(script.session.established()->id, loser);
}

// As a neighbor does that is restarting behind a proxy, or still has our old connection.
struct AfterHangUps : ScriptedSession {
  explicit AfterHangUps(bool passive) : ScriptedSession{usual_config(), passive} {
    for (int count = 0; count < 4; ++count) {
      const ConnectionId id = call();
      advance(Seconds{1});
      session.closed(id, "hung up", now);
    }
  }
};

TEST(HangUps, ChangeNothingInOurOpen) {
  AfterHangUps called{true};
  const ConnectionId id = called.call();
  called.greet(id);
  EXPECT_EQ(called.our_open(id), called.our_open(ConnectionId{0}));
}

TEST(HangUps, NeverShortenTheOpenOfACalledRouter) {
  ScriptedSession script{ScriptedSession::usual_config(), false};
  std::optional<Open> whole;
  int guesses = 0;
  for (int count = 0; count < 16; ++count) {
    script.advance(Seconds{2});
    const ConnectionId dialled{script.lines.size() - 1};
    script.session.connected(dialled, {}, script.now);
    if (!whole) whole = script.our_open(dialled);
    if (script.our_open(dialled) != *whole) ++guesses;
    script.session.closed(dialled, "hung up", script.now);
    const ConnectionId taken = script.call();
    EXPECT_EQ(script.our_open(taken), *whole);
    script.session.closed(taken, "hung up", script.now);
  }
  EXPECT_EQ(guesses, 4);
}

TEST(HangUps, AtBothEndsLeaveTwoKestrelsTheirCatalogsAndRoles) {
  AfterHangUps caller{false};
  caller.advance(Seconds{2});
  const ConnectionId dialled{caller.lines.size() - 1};
  caller.session.connected(dialled, {}, caller.now);
  caller.advance(Seconds{2});  // the other end is slow to take the call
  Open open = caller.our_open(dialled);
  open.asn = Asn{2};
  open.id = RouterId{2};

  AfterHangUps called{true};
  called.greet(called.call(), open);
  ASSERT_NE(called.session.established(), nullptr);
  const Agreement& agreement = called.session.established()->agreement;
  EXPECT_TRUE(agreement.catalogs);
  EXPECT_TRUE(agreement.ours.role);
  EXPECT_TRUE(agreement.theirs.role);
}

}  // namespace
}  // namespace kestrel
