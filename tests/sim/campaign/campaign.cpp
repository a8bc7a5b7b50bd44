#include "sim/campaign/campaign.hpp"

#include "sim/campaign/layout.hpp"
#include "sim/campaign/storm.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

class Campaign {
 public:
  Campaign(Seed seed, Weather weather, bool is_narrated)
      : net_{seed}, dice_{net_.world().dice}, weather_{weather} {
    net_.world().is_narrated = is_narrated;
    layout_ = lay_out(net_, weather);
    net_.witness().allows_swamping = weather == Weather::stormy;
  }

  void run() {
    for (unsigned origins = dice_.between(1, 4); origins > 0; --origins) announce(any_router());
    net_.advance({});
    weather_ == Weather::stormy ? strike_in_storms() : strike_in_turn();
    net_.advance(std::max(last_undo_, now()) - now());
    net_.settle();

    for (const std::function<void()>& undo : lasting_) undo();
    if (!lasting_.empty()) net_.settle();
    reload_in_peace();

    for (RouterIndex router = 0; router < net_.size(); ++router) {
      net_.node(router).edit().originated.clear();
    }
    net_.settle();
    net_.check_nothing_leaked();
  }

  [[nodiscard]] bool saw_swamping() { return net_.witness().saw_swamping; }

 private:
  void strike_in_turn() {
    for (unsigned events = dice_.between(1, 25); events > 0; --events) {
      net_.advance(short_or_long());
      strike();
    }
  }

  void strike_in_storms() {
    populate_site(net_, layout_);
    for (unsigned storms = dice_.between(1, 2); storms > 0; --storms) {
      net_.advance(dice_.up_to(Seconds{8}));
      const Instant end = schedule_storm(net_, layout_);
      const Duration longest_gap = Seconds{dice_.pick(std::array{2, 6, 20})};
      while (now() < end) {
        net_.advance(dice_.up_to(longest_gap));
        dice_.one_in(3) ? churn(any_router()) : strike();
      }
    }
  }

  Instant now() { return net_.world().now(); }
  RouterIndex any_router() { return dice_.one_in(8) ? 0 : dice_.below(net_.size()); }
  std::pair<RouterIndex, RouterIndex> any_link() {
    const auto [one, other] = dice_.pick(layout_.links);
    return dice_.one_in(2) ? std::pair{one, other} : std::pair{other, one};
  }
  // From the middle of a transfer to past the hold time.
  Duration short_or_long() {
    const std::array<Duration, 5> scales{std::chrono::microseconds{300}, Milliseconds{20},
                                         Milliseconds{300}, Seconds{2},
                                         2 * net_.defaults.hold_time};
    return dice_.up_to(dice_.pick(scales));
  }

  void undo_later(std::function<void()> undo) {
    const Instant when = now() + short_or_long();
    last_undo_ = std::max(last_undo_, when);
    net_.world().at(when, std::move(undo));
  }
  void undo_later_or_leave(std::function<void()> undo) {
    if (dice_.one_in(4)) {
      lasting_.push_back(std::move(undo));
    } else {
      undo_later(std::move(undo));
    }
  }

  void strike() {
    const unsigned kind = dice_.below(10);
    if (kind < 3) {
      churn(any_router());
    } else if (kind < 6) {
      const auto [one, other] = any_link();
      strike_link(one, other);
    } else if (kind < 8) {
      strike_router(any_router());
    } else {
      const auto [router, neighbor] = any_link();
      operate(router, neighbor);
    }
  }

  void strike_link(RouterIndex one, RouterIndex other) {
    const unsigned kind = dice_.below(5);
    if (kind == 0) {
      net_.reset_link(one, other);
    } else if (kind <= 2) {
      net_.cut_one_way(one, other);
      if (kind == 1) net_.cut_one_way(other, one);
      // The end that still hears may not be cut off until the other gives up, so two hold times
      // can pass. That extends promise 3 only where they, and promise 2's 5 s, do not fit in it.
      const Duration overrun = 2 * net_.defaults.hold_time + Seconds{5} - Seconds{60};
      if (kind == 2) last_undo_ = std::max(last_undo_, now() + overrun);
      undo_later_or_leave([=, this] { net_.restore_link(one, other); });
    } else {
      net_.set_read_rate(one, other, kind == 3 ? 0 : dice_.between(4000, 20'000));
      undo_later([=, this] { net_.set_read_rate(one, other, unlimited); });
    }
  }

  void strike_router(RouterIndex router) {
    const unsigned kind = dice_.below(5);
    if (kind <= 1) {
      const Duration span = kind == 0 ? dice_.up_to(net_.defaults.hold_time) : short_or_long();
      last_undo_ = std::max(last_undo_, now() + span);
      net_.pause(router, span);
    } else if (kind == 2) {
      for (const auto& [neighbor, plan] : net_.node(router).blueprint().neighbors) {
        net_.cut_link(router, neighbor);
        undo_later([=, this, other = neighbor] { net_.restore_link(router, other); });
      }
    } else {
      kind == 3 ? net_.kill(router) : net_.cut_power(router);
      undo_later_or_leave([=, this] { net_.restart(router); });
    }
  }

  void operate(RouterIndex router, RouterIndex neighbor) {
    const unsigned kind = dice_.below(7);
    if (kind == 0) {
      net_.reset_session(router, neighbor);
    } else if (kind == 1) {
      net_.request_refresh(router, neighbor);
    } else if (kind == 2) {
      net_.set_draining(router, neighbor, true);
      undo_later([=, this] { net_.set_draining(router, neighbor, false); });
    } else if (kind == 3 && net_.defaults.routers_at_an_address == 1) {
      net_.set_configured(router, neighbor, false);
      undo_later_or_leave([=, this] { net_.set_configured(router, neighbor, true); });
    } else {
      change_policy(router, neighbor);
    }
  }

  void change_policy(RouterIndex router, RouterIndex neighbor) {
    narrate(net_.world(), "r{} reloads its policy for r{}", router, neighbor);
    NeighborPlan& plan = net_.edit(router, neighbor);
    if (plan.relationship == Relationship::internal || !layout_.has_policy) return;
    if (dice_.one_in(2)) plan.imports = random_policy(dice_, layout_, plan.relationship, true);
    if (dice_.one_in(2)) plan.exports = random_policy(dice_, layout_, plan.relationship, false);
  }

  void reload_in_peace() {
    net_.witness().repeats_forbidden_since = now();
    const auto [router, neighbor] = any_link();
    change_policy(router, neighbor);
    net_.settle();
    net_.witness().repeats_forbidden_since = never;
  }

  void churn(RouterIndex router) {
    if (net_.node(router).blueprint().originated.empty() || dice_.one_in(3)) {
      announce(router);
      return;
    }
    narrate(net_.world(), "r{} withdraws prefixes", router);
    const unsigned odds = dice_.between(1, 3);
    std::erase_if(net_.node(router).edit().originated,
                  [&](const auto&) { return dice_.one_in(odds); });
    // New prefixes take the place of the old, so that ids are freed and used again.
    if (odds == 1) first_prefix_ = (first_prefix_ + layout_.prefixes / 2) % 200'000;
  }

  void announce(RouterIndex router) {
    const std::uint32_t count = dice_.between(1, layout_.prefixes);
    const std::uint32_t first = first_prefix_ + dice_.below(layout_.prefixes - count + 1);
    narrate(net_.world(), "r{} originates {} prefixes from number {}", router, count, first);
    const bool is_shuffled = dice_.one_in(2);
    const bool has_well_known = dice_.one_in(4);
    auto& originated = net_.node(router).edit().originated;
    for (std::uint32_t number = first; number < first + count; ++number) {
      const std::uint32_t group = (is_shuffled ? dice_.below(count) : number) / layout_.group_size;
      std::optional<Community> community;
      if (group > 0) community = Community{0x00020000 + group};
      if (has_well_known && group % 5 == 1) community = Community::no_export;
      if (has_well_known && group % 5 == 2) community = Community::no_advertise;
      originated[numbered_prefix(number)] = community;
    }
  }

  SimulatedExchange net_;
  Dice& dice_;
  Weather weather_;
  Layout layout_;
  Instant last_undo_;
  std::vector<std::function<void()>> lasting_;
  std::uint32_t first_prefix_ = 0;
};

}  // namespace

bool run_campaign(Seed seed, Weather weather, bool is_narrated) {
  Campaign campaign{seed, weather, is_narrated};
  campaign.run();
  return campaign.saw_swamping();
}

}  // namespace kestrel::sim
