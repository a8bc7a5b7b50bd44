#include <set>

#include "sim/random_routes.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::sim::collision_test {
namespace {

Config one_of_two(std::uint32_t self, std::uint32_t other) {
  return {.asn = Asn{self},
          .id = RouterId{self},
          .neighbors = {{.name = "other",
                         .session = {.address = Address::ipv4(other),
                                     .asn = Asn{other},
                                     .relationship = Relationship::peer}}}};
}

// Two routers that have dialled each other. The test chooses what happens next.
class Collision {
 public:
  explicit Collision(bool message_by_message) : message_by_message_{message_by_message} {}

  // Each connection has two ends, and each end has one next thing that can happen to it.
  std::vector<unsigned> possible_steps() {
    std::vector<unsigned> steps;
    for (unsigned end = 0; end < ends_.size(); ++end) {
      const bool far_exists = ends_[end ^ 1].id || !is_caller(end);
      const bool has_news = far_exists && (line(end ^ 1).is_closed || !unread(end).empty());
      const bool is_up = ends_[end].id.has_value();
      const bool was_abandoned = !is_up && is_caller(end) && line(end).is_closed;
      if (is_up ? has_news && !line(end).is_closed : !was_abandoned) steps.push_back(end);
    }
    return steps;
  }

  void take(unsigned end) {
    std::optional<ConnectionId>& id = ends_[end].id;
    if (!id) {
      id = is_caller(end) ? ConnectionId{} : router(end).call(0);
      if (is_caller(end)) router(end).pick_up(*id);
    } else if (Bytes bytes = unread(end); !bytes.empty()) {
      if (message_by_message_) bytes = bytes.first(frame_message(bytes).value().value().size());
      ends_[end].read += bytes.size();
      router(end).send(*id, bytes);
    } else {
      router(end).hang_up(*id);
    }
  }

  // Without any timer's help, and without a session that came up only to be closed.
  void expect_one_survivor() {
    std::vector<unsigned> survivors;
    for (unsigned end = 0; end < ends_.size(); ++end) {
      const Neighbor& neighbor = *router(end).router.neighbors()[0];
      ASSERT_EQ(neighbor.history().established_count, 1);
      ASSERT_TRUE(neighbor.is_established());
      if (neighbor.session().established()->id == ends_[end].id) survivors.push_back(end / 2);
    }
    ASSERT_EQ(survivors.size(), 2);
    ASSERT_EQ(survivors[0], survivors[1]);
  }

 private:
  struct End {
    std::optional<ConnectionId> id;
    std::size_t read = 0;
  };

  static bool is_caller(unsigned end) { return end / 2 == end % 2; }
  ScriptedRouter& router(unsigned end) { return end % 2 == 0 ? low_ : high_; }
  // A router's first line is the one that it dialled.
  ScriptedRouter::Line& line(unsigned end) {
    return router(end).line(ends_[end].id.value_or(ConnectionId{}));
  }
  Bytes unread(unsigned end) { return line(end ^ 1).sent.bytes().subspan(ends_[end].read); }

  ScriptedRouter low_{one_of_two(1, 2)};
  ScriptedRouter high_{one_of_two(2, 1)};
  std::array<End, 4> ends_;
  bool message_by_message_;
};

TEST(BothEndsDial, ExactlyOneConnectionSurvivesInEveryOrderOfEvents) {
  std::size_t orders = 0;
  // A depth-first search that replays its choices, since a router cannot be copied.
  for (std::vector<std::size_t> choices{0}; !choices.empty() && !HasFailure(); ++orders) {
    Collision collision{false};
    std::vector<std::size_t> widths;
    for (std::vector<unsigned> steps; steps = collision.possible_steps(), !steps.empty();) {
      if (widths.size() == choices.size()) choices.push_back(0);
      collision.take(steps[choices[widths.size()]]);
      widths.push_back(steps.size());
    }
    SCOPED_TRACE(testing::PrintToString(choices));
    collision.expect_one_survivor();
    while (!choices.empty() && ++choices.back() == widths[choices.size() - 1]) choices.pop_back();
  }
  EXPECT_GT(orders, 500);
}

TEST(BothEndsDial, AndWhenMessagesArriveOneByOne) {
  for_each_seed(3000, [](Dice& dice) {
    Collision collision{true};
    for (std::vector<unsigned> steps; steps = collision.possible_steps(), !steps.empty();) {
      collision.take(dice.pick(steps));
    }
    collision.expect_one_survivor();
  });
}

TEST(BothEndsDial, RetriesAreJittered) {
  ScriptedRouter alone{one_of_two(1, 2)};
  std::set<Duration> gaps;
  alone.advance(Seconds{20});
  for (std::size_t dial = 1; dial < alone.line_count(); ++dial) {
    gaps.insert(alone.line(ConnectionId{dial}).last_arrival -
                alone.line(ConnectionId{dial - 1}).last_arrival);
  }
  EXPECT_GE(gaps.size(), 8);
}

}  // namespace
}  // namespace kestrel::sim::collision_test
