#include <map>

#include "core/wire/update_decoder.hpp"
#include "core/wire/update_encoder.hpp"
#include "sim/random_routes.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::flapping_test {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t sources = 3;
constexpr std::uint32_t prefix_count = 4;

// Sources that flap, and one neighbor that listens. A route is known by its origin, which is new
// each time.
class Flapping {
 public:
  Flapping() {
    for (std::size_t neighbor = 0; neighbor <= sources; ++neighbor)
      lines_.push_back(stage.establish(neighbor));
    stage.make_room(lines_.back(), 0);
  }

  void withdraw_and_announce_again(std::uint32_t source, std::uint32_t number) {
    const Prefix prefix{Address::ipv4(0x0a000000 + (number << 8)), 24};
    Buffer withdrawal;
    encode_withdrawals({Family::ipv4, as_nlri({&prefix, 1}).bytes()}, withdrawal);
    stage.send(lines_[source], withdrawal.bytes());
    const Asn origin{++last_origin_};
    died_at_[std::exchange(offered_[source][number], origin)] = stage.now;
    stage.announce(lines_[source], prefix,
                   {.path = {Asn{source + 1}, origin}, .next_hop = Address::ipv4(source + 1)});
  }

  void listen(std::size_t bytes) {
    Buffer keepalive;
    encode_keepalive(keepalive);
    for (const ConnectionId line : lines_) stage.send(line, keepalive.bytes());
    ASSERT_FALSE(stage.line(lines_.back()).is_closed);
    stage.make_room(lines_.back(), bytes);
    stage.make_room(lines_.back(), 0);
    const Bytes stream = stage.line(lines_.back()).sent.bytes();
    while (const auto message = frame_message(stream.subspan(heard_bytes_)).value()) {
      heard_bytes_ += message->size();
      if (message->type != MessageType::update) continue;
      const Update& update = *decoder_.decode(message->body, {}).value();
      for_each_prefix(update.withdrawn[0], [&](const Prefix& prefix) { heard_.erase(prefix); });
      for_each_prefix(update.announced[0].nlri, [&](const Prefix& prefix) {
        heard_[prefix] = update.attributes.path.back();
      });
    }
  }

  [[nodiscard]] std::size_t routes_heard() const { return heard_.size(); }
  [[nodiscard]] Duration longest_dead() const {
    Duration longest{};
    for (const auto& [prefix, origin] : heard_) {
      if (died_at_.contains(origin)) longest = std::max(longest, stage.now - died_at_.at(origin));
    }
    return longest;
  }

  ScriptedRouter stage{customers(sources + 1)};

 private:
  std::vector<ConnectionId> lines_;
  std::array<std::array<Asn, prefix_count>, sources> offered_{};
  std::uint32_t last_origin_ = 100'000;
  std::map<Asn, Instant> died_at_;
  UpdateDecoder decoder_;
  std::size_t heard_bytes_ = 0;
  std::map<Prefix, Asn> heard_;
};

TEST(Flapping, NeverLeavesADeadRouteAtASlowNeighborForLong) {
  for_each_seed(10, [](Dice& dice) {
    Flapping net;
    const Duration longest_lag = Milliseconds{dice.pick(std::array{0, 20, 60})};
    for (int gulp = 0; gulp < 100; ++gulp) {
      for (int flap = 0; flap < 10; ++flap) {
        net.stage.advance(dice.up_to(10ms));
        net.stage.now += dice.up_to(longest_lag);
        const std::uint32_t source = dice.one_in(4) ? dice.below(sources) : 0;
        net.withdraw_and_announce_again(source, dice.below(prefix_count));
      }
      net.listen(dice.between(100, 300));
      ASSERT_LT(net.longest_dead(), 900ms + 700ms);  // the longest hold, and the longest deafness
    }
    net.stage.advance(2s);
    net.listen(1 << 20);
    EXPECT_EQ(net.routes_heard(), prefix_count);
    EXPECT_EQ(net.longest_dead(), 0s);
  });
}

}  // namespace
}  // namespace kestrel::sim::flapping_test
