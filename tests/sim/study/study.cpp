#include "sim/study/study.hpp"

#include <fmt/format.h>

#include "sim/exchange.hpp"
#include "sim/study/reachability.hpp"

namespace kestrel::sim {
namespace {

using Millis = std::chrono::duration<double, std::milli>;

constexpr auto prefix_text = "192.0.2.0/24";
constexpr Duration quiet_spell = Seconds{3};

Duration from_ms(double ms) { return std::chrono::duration_cast<Duration>(Millis{ms}); }

struct Figures {
  void print(std::string_view event) {
    std::ranges::sort(repair_ms);
    const auto count = static_cast<double>(repair_ms.size());
    fmt::print("{:<10} {:>9.0f} {:>9.0f} {:>7.2f} {:>7.2f} {:>10.0f} {:>9.0f} {:>9.1f}\n", event,
               updates / count, floor / count, updates / floor, worst_ratio,
               repair_ms[repair_ms.size() / 2], repair_ms.back(), lost_seconds / count);
  }

  double updates = 0;
  double floor = 0;
  double worst_ratio = 0;
  double lost_seconds = 0;
  std::vector<double> repair_ms;
};

class Study {
 public:
  explicit Study(const StudyOptions& options)
      : options_{options},
        scenario_{lab::parse_scenario(lab::generate(options.recipe))},
        net_{Seed{options.recipe.seed}},
        choices_{Seed{options.recipe.seed}} {
    for (const lab::Router& router : scenario_.routers) net_.add_router(router.asn);
    for (const lab::Session& session : scenario_.sessions) {
      const Duration longest = from_ms(options.delay_ms);
      net_.defaults.cable.delay = longest / 10 + choices_.up_to(longest * 9 / 10);
      net_.connect(session.a, session.b,
                   scenario_.link_between(session.a, session.b)->relationship);
    }
    net_.witness().on_route_change = [this](RouterIndex router) {
      last_change_ = now();
      if (reachability_) reachability_->set_next_hop(router, next_hop(router), now());
    };
    set_lag(!options.is_lag_sudden);
    net_.advance(Seconds{10});
  }

  void run() {
    for (unsigned trial = 0; trial < options_.trials; ++trial) {
      const lab::Member& origin = edge_member();
      for (const RouterIndex router : origin.routers) net_.originate(router, prefix_text);
      wait_until_quiet();
      fail_a_link();
      cut_off(origin);
      measure(withdrawal_, [&] {
        for (const RouterIndex router : origin.routers) net_.withdraw(router, prefix_text);
      });
    }
    fmt::print("{:<10} {:>9} {:>9} {:>7} {:>7} {:>10} {:>9} {:>9}\n", "event", "updates", "floor",
               "ratio", "worst", "median_ms", "worst_ms", "lost_s");
    withdrawal_.print("withdrawal");
    link_failure_.print("link");
    silent_cut_.print("cut");
  }

 private:
  Instant now() { return net_.world().now(); }

  void set_lag(bool is_lagging) {
    const Duration lag = from_ms(is_lagging ? options_.lag_ms : StudyOptions{}.lag_ms);
    for (RouterIndex router = 0; router < net_.size(); ++router) net_.node(router).temper.lag = lag;
  }

  const lab::Member& edge_member() {
    const auto has_customers = [&](RouterIndex router) {
      return std::ranges::count(scenario_.routers[router].links, Relationship::customer,
                                &lab::Link::relationship) > 0;
    };
    while (true) {
      const lab::Member& member = choices_.pick(scenario_.members);
      if (std::ranges::none_of(member.routers, has_customers)) return member;
    }
  }

  RouterIndex next_hop(RouterIndex router) {
    const std::optional<Route> route = net_.route(router, prefix_text);
    if (!route) return Reachability::nowhere;
    return route->from == nullptr ? router : route->from->who.index;
  }

  // One of the external links on a random router's path, so that busy links fail more often.
  void fail_a_link() {
    std::vector<std::pair<RouterIndex, RouterIndex>> links;
    while (links.empty()) {
      RouterIndex at = choices_.below(net_.size());
      for (RouterIndex next = 0; next = next_hop(at), next != at && next < net_.size(); at = next) {
        if (scenario_.routers[at].asn != scenario_.routers[next].asn) links.emplace_back(at, next);
      }
    }
    const auto link = choices_.pick(links);
    measure(link_failure_, [&] {
      net_.reset_link(link.first, link.second);
      net_.cut_link(link.first, link.second);
    });
    net_.restore_link(link.first, link.second);
    wait_until_quiet();
  }

  void cut_off(const lab::Member& member) {
    const auto for_each_link = [&](auto action) {
      for (const RouterIndex router : member.routers) {
        for (const lab::Link& link : scenario_.routers[router].links) {
          if (link.relationship != Relationship::internal) (net_.*action)(router, link.neighbor);
        }
      }
    };
    measure(silent_cut_, [&] {
      for_each_link(&SimulatedExchange::cut_link);
      net_.advance(net_.defaults.hold_time);
    });
    for_each_link(&SimulatedExchange::restore_link);
    wait_until_quiet();
  }

  void measure(Figures& figures, const std::function<void()>& event) {
    std::vector<RouterIndex> next_hops(net_.size());
    for (RouterIndex router = 0; router < net_.size(); ++router)
      next_hops[router] = next_hop(router);
    if (&figures == &link_failure_) reachability_.emplace(std::move(next_hops));
    const Tally before = net_.total();
    const Instant start = last_change_ = now();
    set_lag(true);
    event();
    wait_until_quiet();
    set_lag(!options_.is_lag_sudden);

    const auto updates = static_cast<double>(net_.total().messages - before.messages);
    figures.updates += updates;
    figures.floor += static_cast<double>(before.held);
    figures.worst_ratio = std::max(figures.worst_ratio, updates / static_cast<double>(before.held));
    figures.repair_ms.push_back(Millis{last_change_ - start}.count());
    if (const auto measured = std::exchange(reachability_, std::nullopt)) {
      figures.lost_seconds += Millis{measured->lost_despite_backup()}.count() / 1000;
    }
  }

  void wait_until_quiet() {
    net_.advance(quiet_spell);
    while (now() < last_change_ + quiet_spell) net_.advance(last_change_ + quiet_spell - now());
  }

  StudyOptions options_;
  lab::Scenario scenario_;
  SimulatedExchange net_;
  Dice choices_;  // apart from the world's, so that every build of the router meets the same events
  Instant last_change_;
  std::optional<Reachability> reachability_;
  Figures withdrawal_;
  Figures link_failure_;
  Figures silent_cut_;
};

}  // namespace

void run_study(const StudyOptions& options) { Study{options}.run(); }

}  // namespace kestrel::sim
