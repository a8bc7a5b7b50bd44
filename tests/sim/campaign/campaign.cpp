#include "sim/campaign/campaign.hpp"

#include "sim/campaign/features.hpp"
#include "sim/campaign/reloads.hpp"
#include "sim/campaign/storm.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

class Campaign {
 public:
  Campaign(Seed seed, const CampaignSettings& settings)
      : net_{seed}, dice_{net_.world().dice}, settings_{settings}, seed_{seed} {}

  Outcome run() {
    for (RouterIndex router = 0; settings_.has_aggregates && router < net_.size(); ++router) {
      if (dice_.one_in(2)) origins_.aggregate(router);
    }
    if (settings_.has_features) {
      features_.emplace(net_, layout_, origins_, std::bind_front(&Campaign::undo_later, this));
    }
    choose_sizes(Dice{seed_});
    if (settings_.sweeps) sweep();
    if (settings_.has_liars) choose_liars();
    for (const auto& [one, other] : layout_.links) {
      if (settings_.has_rests && dice_.one_in(2)) net_.rest_bfd(one, other);
      if (settings_.has_quick_bfd) net_.quicken_bfd(one, other);
    }
    if (settings_.has_upgrades) upgrade_soon();
    if (settings_.weather == Weather::ordinary) strike_in_turn();
    if (settings_.weather == Weather::stormy) strike_in_storms();
    if (settings_.weather == Weather::reloading) reload_in_bursts();
    if (settings_.weather == Weather::overlapping) churn_overlaps();
    settings_.has_upgrades = false;
    net_.advance(std::max(last_undo_, now()) - now());
    settle();

    for (const std::function<void()>& undo : lasting_) undo();
    if (!lasting_.empty()) settle();
    reload_in_peace();

    for (RouterIndex router = 0; router < net_.size(); ++router) withdraw_everything(router);
    net_.settle();
    net_.check_nothing_leaked();
    return {net_.total(), std::move(routes_)};
  }

 private:
  Layout lay_out() {
    net_.world().is_narrated = settings_.is_narrated;
    return sim::lay_out(net_, settings_);
  }

  // Few of these tables are large enough for a wave. The dice are apart, so no seed's events
  // change.
  void choose_sizes(Dice dice) {
    if (dice.one_in(4)) return;
    for (RouterIndex router = 0; router < net_.size(); ++router) {
      net_.node(router).temper.sizes = {.large = dice.pick(std::array<std::size_t, 3>{0, 4, 40}),
                                        .round_trips = dice.pick(std::array{0U, 0U, 0U, 5U})};
    }
  }

  // The catalogs still expire, or the last check would take them for a leak.
  void sweep() {
    for (RouterIndex router = 0; router < net_.size(); ++router) {
      std::optional<Order::Sizes>& sizes = net_.node(router).temper.sizes;
      sizes = sizes.value_or(Order::Sizes{}).under_overload();
      sizes->sweeps = true;
    }
  }

  // From a few routers to all of them.
  void choose_liars() {
    const unsigned odds = dice_.pick(std::array{1, 2, 4});
    for (RouterIndex router = 0; router < net_.size(); ++router) {
      if (!dice_.one_in(odds)) continue;
      const bool is_mute = dice_.one_in(2);
      const Conduct silence = router % 2 == 0 ? Conduct::mute : Conduct::stalling;
      net_.node(router).temper.conduct = is_mute ? silence : Conduct::lying;
      narrate(net_.world(), "r{} {}", router, is_mute ? "never answers" : "answers falsely");
    }
  }

  // Each comes just after a change, so that it meets work that is half done.
  void upgrade_soon() {
    net_.witness().on_route_change = [this, next = Instant{}](RouterIndex router) mutable {
      World& world = net_.world();
      if (!settings_.has_upgrades || now() < next) return;
      const auto scale = std::chrono::microseconds{1 << world.timing.between(6, 19)};
      next = now() + world.timing.up_to(scale);
      if (world.timing.one_in(2)) router = world.timing.below(net_.size());
      world.at(next, [this, router] { net_.node(router).upgrade(); });
    };
  }

  void withdraw_everything(RouterIndex router) {
    Blueprint& blueprint = net_.node(router).edit();
    blueprint.originated.clear();
    blueprint.host.has_carrier = false;
    net_.node(router).withdraw_all();
  }

  void settle() {
    net_.settle();
    for (RouterIndex router = 0; router < net_.size() && settings_.records_tables; ++router) {
      if (!net_.node(router).is_alive()) continue;
      const Monitor& monitor = net_.node(router).monitor();
      std::vector<Prefix> prefixes = monitor.known_prefixes();
      std::ranges::sort(prefixes);
      for (const Prefix& prefix : prefixes) {
        const std::optional<Route> route = monitor.installed(prefix);
        if (!route) continue;
        routes_.push_back(fmt::format("r{} {} {}", router, to_string(prefix), describe(route)));
      }
    }
  }

  void start() {
    for (unsigned origins = dice_.between(1, 4); origins > 0; --origins)
      origins_.announce(any_router());
    net_.advance({});
  }

  void strike_in_turn() {
    start();
    for (unsigned events = dice_.between(1, 25); events > 0; --events) {
      net_.advance(short_or_long());
      strike();
      if (layout_.has_turnover) origins_.renumber(0);
    }
  }

  void strike_in_storms() {
    start();
    populate_site(net_, layout_);
    for (unsigned storms = dice_.between(1, 2); storms > 0; --storms) {
      net_.advance(dice_.up_to(Seconds{8}));
      const Instant end = schedule_storm(net_, layout_);
      const Duration longest_gap = Seconds{dice_.pick(std::array{2, 6, 20})};
      while (now() < end) {
        net_.advance(dice_.up_to(longest_gap));
        dice_.one_in(3) ? origins_.churn(any_router()) : strike();
      }
    }
  }

  // A later change could mend what a burst left wrong, so the monitor gets time to look first.
  void reload_in_bursts() {
    Reloads reloads{net_, layout_, origins_};
    reloads.fill_tables();
    for (unsigned bursts = dice_.between(4, 8); bursts > 0; --bursts) {
      settle();
      reloads.burst();
    }
  }

  // Most prefixes have several origins, whose labels may differ. Some gaps are long enough for
  // unused catalogs to be forgotten.
  void churn_overlaps() {
    for (RouterIndex router = 0; router < net_.size(); ++router) {
      if (dice_.one_in(2)) origins_.announce(router);
      if (dice_.one_in(4)) origins_.copy_to_an_internal_neighbor(router);
    }
    net_.advance({});
    for (unsigned events = dice_.between(10, 40); events > 0; --events) {
      net_.advance(dice_.one_in(12) ? dice_.up_to(Seconds{150}) : short_or_long());
      const RouterIndex router = any_router();
      dice_.one_in(2) ? origins_.churn(router) : strike();
      if (dice_.one_in(8)) origins_.copy_to_an_internal_neighbor(router);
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

  Instant undo_later(std::function<void()> undo) {
    const Instant when = now() + short_or_long();
    last_undo_ = std::max(last_undo_, when);
    net_.world().at(when, std::move(undo));
    return when;
  }
  void undo_later_or_leave(std::function<void()> undo) {
    if (dice_.one_in(4)) {
      lasting_.push_back(std::move(undo));
    } else {
      undo_later(std::move(undo));
    }
  }

  void strike() {
    if (settings_.has_aggregates && dice_.one_in(2)) origins_.aggregate(dice_.below(net_.size()));
    for (unsigned changes = features_ ? dice_.below(3) : 0; changes > 0; --changes) {
      const auto [router, neighbor] = any_link();
      features_->change(router, neighbor);
      net_.advance(dice_.one_in(2) ? Duration{} : dice_.up_to(Milliseconds{200}));
    }
    if (layout_.has_kernels && dice_.one_in(3)) stall_kernel(any_router());
    const unsigned kind = dice_.below(10);
    if (kind < 3) {
      origins_.churn(any_router());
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

  void stall_kernel(RouterIndex router) {
    const Duration span = dice_.up_to(net_.defaults.hold_time + Seconds{8});
    narrate(net_.world(), "r{}'s kernel stalls for {} ms", router, span / Milliseconds{1});
    last_undo_ = std::max(last_undo_, now() + span);
    net_.node(router).stall_kernel(span);
  }

  void strike_link(RouterIndex one, RouterIndex other) {
    const unsigned kind = dice_.below(7);
    if (kind == 0) {
      net_.reset_link(one, other);
    } else if (kind == 5) {
      flap(one, other);
    } else if (kind == 6) {
      net_.filter_bfd(one, other, true);
      net_.find_fault(one, other, LinkFault::lossy);
      undo_later_or_leave([=, this] { net_.filter_bfd(one, other, false); });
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

  // Cuts that are mostly long enough for a suspicion, and too short for the hold timer.
  void flap(RouterIndex one, RouterIndex other) {
    Instant when = now();
    for (unsigned cuts = dice_.between(1, 6); cuts > 0; --cuts) {
      net_.world().at(when, [=, this] { net_.cut_link(one, other); });
      when += dice_.up_to(Seconds{3});
      net_.world().at(when, [=, this] { net_.restore_link(one, other); });
      last_undo_ = std::max(last_undo_, when);
      when += dice_.up_to(Seconds{4});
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
    } else if (kind == 2 && !settings_.records_tables) {  // it takes or not, as the timing has it
      net_.set_draining(router, neighbor, true);
      undo_later([=, this] { net_.set_draining(router, neighbor, false); });
    } else if (kind == 3 && net_.defaults.routers_at_an_address == 1) {
      net_.set_configured(router, neighbor, false);
      undo_later_or_leave([=, this] { net_.set_configured(router, neighbor, true); });
    } else {
      if (router == layout_.route_server && dice_.one_in(4)) {
        Blueprint& server = net_.node(router).edit();
        server.passes_no_export = !server.passes_no_export;
      }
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
    settle();
    net_.witness().repeats_forbidden_since = never;
  }

  SimulatedExchange net_;
  Dice& dice_;
  CampaignSettings settings_;
  Seed seed_;
  Layout layout_ = lay_out();
  Origins origins_{net_, layout_};
  std::optional<Features> features_;
  Instant last_undo_;
  std::vector<std::function<void()>> lasting_;
  std::vector<std::string> routes_;
};

}  // namespace

std::optional<std::string> first_difference(const Outcome& one, const Outcome& other) {
  const auto [ours, theirs] = std::ranges::mismatch(one.routes, other.routes);
  if (one.routes == other.routes) return std::nullopt;
  return fmt::format("{} against {}", ours == one.routes.end() ? "nothing" : *ours,
                     theirs == other.routes.end() ? "nothing" : *theirs);
}

Outcome run_campaign(Seed seed, const CampaignSettings& settings) {
  return Campaign{seed, settings}.run();
}

}  // namespace kestrel::sim
