#include "core/session/concessions.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(Concessions, AGuessIsTakenBackIfTheNeighborNegotiatesMedsButNoCatalogs) {
  Concessions concessions;
  for (int calls = 0; calls < 6; ++calls) concessions.note_hang_up(true);
  ASSERT_FALSE(concessions.begin_call({.reflects = true}, true).reflects.has_value());

  concessions.note_open({.reflects = false});

  EXPECT_TRUE(concessions.take_back_wrong_guess(true));
  EXPECT_EQ(concessions.begin_call({.reflects = true}, true).reflects, true);
}

TEST(Concessions, TwoKestrelsNeverBothGuessOnOneConnection) {
  const Open whole{.role = Role::peer, .extended_messages = true};
  Concessions caller;
  Concessions called;
  for (int calls = 0; calls < 40; ++calls) {
    const Open call = caller.begin_call(whole, true);
    const Open answer = called.begin_call(whole, false);
    EXPECT_TRUE(call == whole || answer == whole) << calls;
    called.note_open(call);  // the answer is lost
    caller.note_hang_up(true);
    called.note_hang_up(false);
  }
}

TEST(Concessions, AGuessAtASilentCallerHoldsOnlyOnceItsOpenHasComeTwice) {
  const Open whole{.role = Role::peer};
  Open ours = whole;
  ours.catalogs = true;
  Concessions called;
  for (int calls = 0; calls < 6; ++calls) called.note_hang_up(false);
  for (const bool is_taken_back : {true, false}) {
    EXPECT_EQ(called.begin_call(ours, false), whole);
    called.note_open(whole);
    EXPECT_EQ(called.take_back_wrong_guess(false), is_taken_back);
  }
}

}  // namespace
}  // namespace kestrel
