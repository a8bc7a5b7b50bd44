#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>

#include "core/router/churn.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::history_test {
namespace {

using namespace std::chrono_literals;

struct Change {
  Instant time;
  Event::Kind kind{};
};

Prefix prefix_number(std::uint32_t number) { return {Address::ipv4((1000 + number) << 8U), 24}; }

void send_withdrawal(ScriptedRouter& rig, ConnectionId line, const Prefix& prefix) {
  Buffer body;
  body.u16(4);
  encode(prefix, body);
  body.u16(0);
  rig.send(line, MessageType::update, body.bytes());
}

// One neighbor announces and withdraws at random, in rushes and lulls, while ids are freed and
// given to other prefixes. A plain map knows what happened.
class RandomHistory {
 public:
  RandomHistory(unsigned seed, std::size_t budget) : dice_{seed}, rig_{config_with(budget)} {}

  void act() {
    const std::uint32_t first = era_ * 100UL + dice_() % 200;
    const std::uint32_t count = dice_() % 4 == 0 ? dice_() % 200 : 1;
    const bool withdraws = dice_() % 2 == 0;
    for (std::uint32_t number = first; number < first + count; ++number) {
      withdraws ? withdraw(number) : announce(number);
    }
    rig_.advance(dice_() % 30 == 0 ? 40s : Milliseconds{dice_() % 50});
    if (dice_() % 40 == 0) era_ = dice_() % 8;
  }

  // Returns how many prefixes have a gap.
  std::size_t check() const {
    const ChangeLog& log = rig_.router.change_log();
    EXPECT_LE(log.bytes(), rig_.router.config().history_bytes);
    std::size_t gaps = 0;
    for (const auto& [number, changes] : truth_) {
      const Prefix prefix = prefix_number(number);
      const auto past = log.past_of(prefix, rig_.router.selection().prefixes().find(prefix));
      gaps += past.unknown_until ? 1 : 0;
      // Each event is a true change, in order, and those passed over are admitted to.
      auto change = changes.rbegin();
      const auto pass_over = [&] { EXPECT_TRUE(change++->time <= past.unknown_until) << number; };
      for (const Event* event : past.events | std::views::reverse) {
        const auto fits = [&] {
          return event->kind == change->kind && event->time <= change->time &&
                 change->time <= event->end;
        };
        while (change != changes.rend() && !fits()) pass_over();
        if (change == changes.rend()) throw std::logic_error{"an event is made up"};
        EXPECT_LT(event->end - event->time, 1s);
        ++change;
      }
      while (change != changes.rend()) pass_over();
    }
    return gaps;
  }

  // The counts are never too high, and are exact if the log has lacked no room.
  void check_churn(bool is_complete) const {
    const auto count = [&](std::size_t most) {
      return Churn{rig_.router.change_log(), rig_.router.selection().prefixes(),
                   [](const Event&) { return true; }, most};
    };
    std::map<Prefix, std::uint64_t> truth;
    for (const auto& [number, changes] : truth_) truth[prefix_number(number)] = changes.size();
    const Churn all = count(truth.size() + 1);
    std::map<Prefix, std::uint64_t> found;
    for (const auto& [prefix, changes] : all.prefixes()) {
      EXPECT_TRUE(found.emplace(prefix, changes).second);
      EXPECT_LE(changes, truth.at(prefix));
    }
    constexpr auto changes = &Churn::OfPrefix::changes;
    EXPECT_TRUE(std::ranges::is_sorted(all.prefixes(), std::greater{}, changes));
    EXPECT_TRUE(std::ranges::equal(count(5).prefixes(), all.prefixes() | std::views::take(5), {},
                                   changes, changes));
    if (!is_complete) return;
    EXPECT_TRUE(found == truth);
    EXPECT_EQ(all.neighbors().at(Address::ipv4(1)), rig_.router.change_count());
  }

  [[nodiscard]] bool has_freed_ids() const {
    return rig_.router.selection().prefixes().size() < truth_.size();
  }

 private:
  static Config config_with(std::size_t budget) {
    Config config = customers(1);
    config.neighbors[0].session.hold_time = 0s;
    config.history_bytes = budget;
    return config;
  }
  bool is_there(std::uint32_t number) {
    return truth_.contains(number) && truth_[number].back().kind != Event::Kind::went;
  }
  void announce(std::uint32_t number) {
    const Event::Kind kind = is_there(number) ? Event::Kind::changed : Event::Kind::came;
    truth_[number].push_back({rig_.now, kind});
    rig_.announce(line_, prefix_number(number),
                  {.path = {Asn{1}}, .next_hop = Address::ipv4(1), .med = ++version_});
  }
  void withdraw(std::uint32_t number) {
    if (!is_there(number)) return;
    truth_[number].push_back({rig_.now, Event::Kind::went});
    send_withdrawal(rig_, line_, prefix_number(number));
  }

  std::mt19937 dice_;
  ScriptedRouter rig_;
  ConnectionId line_ = rig_.establish(0);
  std::map<std::uint32_t, std::vector<Change>> truth_;
  std::uint32_t era_ = 0;
  std::uint32_t version_ = 0;
};

TEST(History, IsTrueAsFarAsItGoesAndAdmitsWhatItLacks) {
  for (const std::size_t budget : {16 << 10, 64 << 10, 16 << 20}) {
    RandomHistory history{7, budget};
    std::size_t gaps = 0;
    bool has_freed_ids = false;
    for (unsigned step = 1; step <= 1000; ++step) {
      history.act();
      has_freed_ids = has_freed_ids || history.has_freed_ids();
      if (step % 50 == 0) gaps += history.check();
    }
    EXPECT_TRUE(has_freed_ids);
    EXPECT_EQ(gaps == 0, budget == 16 << 20);
  }
}

TEST(History, GivesEachPrefixItsOwnChurnThoughIdsChangeHands) {
  for (const std::size_t budget : {16 << 10, 16 << 20}) {
    RandomHistory history{7, budget};
    for (unsigned step = 1; step <= 1000; ++step) {
      history.act();
      if (step % 50 == 0) history.check_churn(budget == 16 << 20);
    }
  }
}

TEST(History, DoesNotTakeANewOfferForTheFreedOneWhoseIdItHas) {
  for (std::uint32_t freed_between = 0; freed_between < 70; ++freed_between) {
    ScriptedRouter rig{customers(1)};
    const ConnectionId line = rig.establish(0);
    const auto announce = [&](std::uint32_t number, std::uint32_t origin) {
      rig.announce(line, prefix_number(number),
                   {.path = {Asn{1}, Asn{origin}}, .next_hop = Address::ipv4(1)});
    };
    announce(1, 1000);
    announce(0, 2000);
    send_withdrawal(rig, line, prefix_number(0));
    for (std::uint32_t step = 1; step <= freed_between; ++step) announce(1, 1000 + step);
    announce(0, 3000);

    const PrefixId id = rig.router.selection().prefixes().find(prefix_number(0));
    const Event& last = *rig.router.change_log().past_of(prefix_number(0), id).events.back();
    EXPECT_TRUE(!last.path || last.path->back() == 3000) << freed_between;
  }
}

}  // namespace
}  // namespace kestrel::sim::history_test
