#include <gtest/gtest.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel {
namespace {

class SecondSpeaker : public testing::Test {
 protected:
  SecondSpeaker() {
    open.restart = RestartCapability{.time = 120, .families = {true, true}};
    played.greet(first, open);
    played.advance(Seconds{5});
  }
  bool takes_the_session() {
    played.greet(played.call(), open);
    return played.session.established()->id != first;
  }

  ScriptedSession played;
  ConnectionId first = played.call();
  Open open = ScriptedSession::usual_open();
};

TEST_F(SecondSpeaker, IsRefusedWithoutTheCapability) {
  open.restart.reset();
  EXPECT_FALSE(takes_the_session());
}

TEST_F(SecondSpeaker, IsRefusedIfItOnlyHelpsOthersRestart) {
  open.restart = RestartCapability{.time = 120};
  EXPECT_FALSE(takes_the_session());
}

TEST_F(SecondSpeaker, IsRefusedWithAnotherIdentifier) {
  open.id = RouterId{3};
  EXPECT_FALSE(takes_the_session());
}

TEST_F(SecondSpeaker, IsNotMistakenForTheFirstAfterARestart) {
  open.restart->has_restarted = true;
  EXPECT_TRUE(takes_the_session());
}

}  // namespace
}  // namespace kestrel
