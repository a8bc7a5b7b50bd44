#include "sim/study/waves.hpp"

#include <fmt/format.h>

#include <sstream>

#include "lab/run/least_work.hpp"

namespace kestrel::sim {
namespace {

using Fractional = std::chrono::duration<double>;

constexpr Duration spread_of_starts = Milliseconds{200};
constexpr Duration time_to_settle = Seconds{3};
constexpr Duration between_probes = Milliseconds{50};
constexpr unsigned probes_in_an_event = 40;

Identity identity_of(const lab::Scenario& scenario, RouterIndex index) {
  const RouterId id = lab::router_id(index);
  return {index, scenario.routers[index].asn, id, Address::ipv4(std::to_underlying(id))};
}

Communities communities_of(const lab::Origination& origination) {
  Communities found;
  std::istringstream words{origination.communities};
  for (std::string word; words >> word;) {
    if (std::ranges::count(word, ':') == 1)
      found.push_back(community(std::stoul(word), std::stoul(word.substr(word.find(':') + 1))));
  }
  return found;
}

Blueprint blueprint_of(const lab::Scenario& scenario, RouterIndex index) {
  const lab::Router& router = scenario.routers[index];
  Blueprint blueprint{.self = identity_of(scenario, index)};
  for (const lab::Link& link : router.links) {
    NeighborPlan& plan = blueprint.neighbors[link.neighbor] = {identity_of(scenario, link.neighbor),
                                                               link.relationship};
    if (link.relationship == Relationship::internal) continue;
    for (const lab::Rule& rule : router.rejections)
      plan.imports.push_back({.has_community = {{rule.community, rule.community}}, .reject = true});
    for (const lab::Rule& rule : router.prependings) {
      plan.exports.push_back(
          {.has_community = {{rule.community, rule.community}}, .prepend = rule.count});
    }
  }
  for (const lab::OriginationIndex at : scenario.members[router.member].originations) {
    const lab::Origination& origination = scenario.originations[at];
    blueprint.originated[scenario.prefixes[origination.prefix]] = communities_of(origination);
  }
  return blueprint;
}

class WaveStudy {
 public:
  explicit WaveStudy(const WaveOptions& options)
      : options_{options},
        scenario_{lab::parse_scenario(lab::ScenarioText::read(options.scenario))},
        crowd_{Seed{options.seed}, options.machines},
        changes_(scenario_.routers.size()),
        links_(scenario_.routers.size()),
        awaited_(scenario_.routers.size()) {
    for (RouterIndex index = 0; index < scenario_.routers.size(); ++index)
      crowd_.add(blueprint_of(scenario_, index), crowd_.world().dice.up_to(spread_of_starts));
    const auto delay = std::chrono::duration_cast<Duration>(Fractional{options.delay_ms / 1000});
    for (const lab::Session& session : scenario_.sessions)
      crowd_.lay_cable(session.a, session.b, delay);
    crowd_.after_turn = [this](RouterIndex index) { look_at(index); };
  }

  void run() {
    fmt::print("{:<14} {:>7} {:>8} {:>7} {:>8} {:>8} {:>9} {:>9} {:>7} {:>6} {:>8} {:>10}{}\n",
               "event", "clean_s", "repair_s", "cpu_s", "turns", "writes", "messages", "prefixes",
               "/fewest", "waves", "give_ups", "routes",
               options_.sends_probes ? "  probes: median, 99%" : "");
    lab::Conditions conditions{scenario_};
    measure("cold start", lab::least_work(std::nullopt, conditions));
    for (const lab::Event& event : scenario_.events) {
      if (event.verb == lab::Verb::check) crowd_.world().advance(Seconds{12});
      if (event.verb == lab::Verb::cut_member) cut_off({event.member});
      if (event.verb == lab::Verb::partition) cut_off(event.group);
      if (event.verb == lab::Verb::restore_member || event.verb == lab::Verb::heal) cut_off({});
      if (!event.only_silences()) continue;
      const lab::Conditions before = conditions;
      conditions.apply(event);
      measure(event.text.substr(0, event.text.find(' ')), lab::least_work(before, conditions));
    }
  }

 private:
  struct Counts {
    Crowd::Work work;
    OutputCounters sent;
    std::uint64_t waves = 0;
    std::uint64_t give_ups = 0;
    std::uint64_t routes = 0;
  };
  // An unrelated change: one new prefix.
  struct Probe {
    Prefix prefix;
    Instant sent_at;
  };

  Instant now() { return crowd_.world().now(); }

  void cut_off(const std::vector<lab::MemberIndex>& members) {
    const auto is_off = [&](RouterIndex index) {
      return std::ranges::count(members, scenario_.routers[index].member) != 0;
    };
    for (const lab::Session& session : scenario_.sessions)
      crowd_.set_cut(session.a, session.b, is_off(session.a) != is_off(session.b));
  }

  void look_at(RouterIndex index) {
    Router& router = *crowd_.router(index);
    if (options_.is_unordered) router.rib().exporter().order().set_sizes({UINT32_MAX, UINT32_MAX});
    std::uint64_t links = 0;
    for (const auto& neighbor : router.neighbors())
      links += neighbor->is_established() && !neighbor->is_suspect() ? 1 : 0;
    if (std::exchange(links_[index], links) != links) last_link_change_ = now();
    const std::size_t arrived = std::erase_if(awaited_[index], [&](const Probe& probe) {
      const auto choice = router.selection().find(probe.prefix);
      if (choice && choice->installed()) delays_.push_back(now() - probe.sent_at);
      return choice && choice->installed();
    });
    if (std::exchange(changes_[index], router.change_count()) + arrived == router.change_count())
      return;
    last_change_ = now();
    repair_ = now() - last_link_change_;
    work_until_clean_ = crowd_.work();
  }

  void send_probe() {
    const Probe probe{Prefix::parse(fmt::format("2001:dbf:{:x}::/48", ++probes_)).value(), now()};
    const RouterIndex origin = crowd_.world().dice.below(awaited_.size());
    if (crowd_.router(origin) == nullptr) return;
    crowd_.router(origin)->live_routes().announce(probe.prefix, {}, never);
    crowd_.wake(origin);
    for (std::vector<Probe>& probes : awaited_) probes.push_back(probe);
  }

  [[nodiscard]] Counts count() const {
    Counts sum{crowd_.work()};
    for (RouterIndex index = 0; index < changes_.size(); ++index) {
      const Router* router = crowd_.router(index);
      if (router == nullptr) continue;
      for (const auto& neighbor : router->neighbors()) {
        sum.sent.updates += neighbor->history().sent.updates;
        sum.sent.prefixes += neighbor->history().sent.prefixes;
      }
      sum.waves += router->output().order().waves();
      sum.give_ups += router->output().order().give_ups();
      sum.routes += router->route_count();
    }
    return sum;
  }

  void measure(std::string_view name, const lab::LeastWork& least) {
    World& world = crowd_.world();
    const Counts before = count();
    const Instant start = last_change_ = now();
    for (unsigned probe = 0; options_.sends_probes && probe < probes_in_an_event; ++probe)
      world.after(probe * between_probes, [this] { send_probe(); });
    while (now() < last_change_ + time_to_settle) world.advance(Milliseconds{100});
    const Counts after = count();
    const auto prefixes = static_cast<double>(after.sent.prefixes - before.sent.prefixes);
    const auto routers = static_cast<double>(changes_.size());
    fmt::print(
        "{:<14} {:>7.3f} {:>8.3f} {:>7.1f} {:>8} {:>8} {:>9} {:>8.1f}M {:>7.2f} {:>6.1f} {:>8} "
        "{:>10}",
        name, Fractional{last_change_ - start}.count(), Fractional{repair_}.count(),
        Fractional{work_until_clean_.busy - before.work.busy}.count(),
        work_until_clean_.turns - before.work.turns, work_until_clean_.writes - before.work.writes,
        after.sent.updates - before.sent.updates, prefixes / 1e6,
        prefixes / static_cast<double>(least.prefixes),
        static_cast<double>(after.waves - before.waves) / routers, after.give_ups - before.give_ups,
        after.routes);
    std::ranges::sort(delays_);
    if (!delays_.empty()) {
      fmt::print("  {:.3f} {:.3f}", Fractional{delays_[delays_.size() / 2]}.count(),
                 Fractional{delays_[delays_.size() * 99 / 100]}.count());
    }
    fmt::print("\n");
    delays_.clear();
    for (std::vector<Probe>& probes : awaited_) probes.clear();
  }

  WaveOptions options_;
  lab::Scenario scenario_;
  Crowd crowd_;
  std::vector<std::uint64_t> changes_;       // by router
  std::vector<std::uint64_t> links_;         // that work; likewise
  std::vector<std::vector<Probe>> awaited_;  // likewise
  std::vector<Duration> delays_;
  unsigned probes_ = 0;
  Instant last_change_;
  Instant last_link_change_;
  Duration repair_{};  // from that to the last change of a route
  Crowd::Work work_until_clean_;
};

}  // namespace

void study_waves(const WaveOptions& options) { WaveStudy{options}.run(); }

}  // namespace kestrel::sim
