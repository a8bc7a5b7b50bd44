#include "lab/run/exchange.hpp"

#include <atomic>
#include <csignal>
#include <future>

#include "lab/forwarding/veth_network.hpp"
#include "lab/network/host_network.hpp"
#include "lab/network/isolation.hpp"
#include "lab/support/interruption.hpp"

namespace kestrel::lab {
namespace {

std::unique_ptr<Network> make_network(const Conditions& conditions, const RunOptions& options,
                                      const std::filesystem::path& folder) {
  if (options.hosts.empty()) {
    enter_own_network();
    if (options.forwarding) return std::make_unique<VethNetwork>(conditions.scenario(), folder);
    return std::make_unique<LoopbackNetwork>(conditions.scenario(), "kestrel_lab", folder);
  }
  std::vector<Address> hosts;
  std::ranges::transform(options.hosts, std::back_inserter(hosts), resolve_host);
  return std::make_unique<HostNetwork>(conditions, std::move(hosts), options.fleet.host);
}

Sessions external_sessions(const Scenario& scenario, MemberIndex member) {
  Sessions sessions;
  for (const RouterIndex router : scenario.members[member].routers) {
    for (const Link& link : scenario.routers[router].links) {
      if (link.relationship != Relationship::internal) sessions.push_back(link.session);
    }
  }
  return sessions;
}

}  // namespace

Exchange::Exchange(const Scenario& scenario, const RunOptions& options,
                   const std::filesystem::path& folder, std::vector<Prefix> churning)
    : conditions_{scenario, std::max<std::size_t>(1, options.hosts.size())},
      network_{make_network(conditions_, options, folder)},
      setup_{scenario,
             *network_,
             folder,
             options.hold_seconds,
             options.bfd,
             options.plain,
             options.fleet.bird_share,
             std::move(churning),
             start_feeders(options.fleet.host)},
      fleet_{setup_, conditions_, options.fleet},
      monitor_{loop_, fleet_},
      meter_{loop_, fleet_, monitor_},
      silenced_(scenario.ways()),
      usable_(scenario.sessions.size(), true) {}

std::map<RouterIndex, Endpoint> Exchange::start_feeders(HostIndex host) {
  std::map<RouterIndex, Endpoint> endpoints;
  for (const Origination& origination : scenario().originations) {
    if (!scenario().is_fed(origination)) continue;
    const RouterIndex router = scenario().members[origination.member].routers.front();
    if (conditions_.host_of(router) == host)
      feeders_.try_emplace(router, loop_, conditions_, origination.member);
  }
  for (const auto& [router, feeder] : feeders_) endpoints[router] = feeder.endpoint();
  return endpoints;
}

void Exchange::start() {
  fleet_.launch_stopped();
  started_ = true;
  Effect unused;
  for (const RouterIndex router : fleet_.routers()) {
    if (fleet_.process(router)) monitor_.watch(router);
    update_process(router, unused);
  }
}

Effect Exchange::play(const Step& step) {
  Effect effect{.at = unix_now()};
  bool has_unmade_cuts = false;
  for (const Event& event : step.events) {
    conditions_.apply(event);
    if (event.changes_originations()) {
      fleet_.write_originations(event);
    } else if (event.only_silences()) {
      has_unmade_cuts = true;  // those of one step are made at once
    } else {
      apply(event, effect);
    }
  }
  if (has_unmade_cuts) update_sessions(effect);
  update_originations(step.events);
  if (step.kind == Step::Kind::fault) monitor_.hush();
  return effect;
}

void Exchange::apply(const Event& event, Effect& effect) {
  update_sessions(effect);
  for (const RouterIndex router : fleet_.routers()) {
    if (!conditions_.is_present(router)) monitor_.note_absence(router);
  }
  if (event.verb == Verb::reset_member) {
    effect.at = network_->reset(external_sessions(scenario(), event.member));
  } else if (event.verb == Verb::slow) {
    network_->limit_rate(event.session, event.router, event.bytes_per_second);
  } else if (event.verb == Verb::lossy) {
    network_->delay_line()->set_loss(event.session, event.loss);
  } else if (event.verb >= Verb::kill && event.verb <= Verb::resume && fleet_.has(event.router)) {
    update_process(event.router, effect);
  } else if (event.verb == Verb::upgrade && fleet_.has(event.router)) {
    fleet_.upgrade(event.router);
  }
}

void Exchange::update_sessions(Effect& effect) {
  Ways to_silence;
  Ways to_restore;
  for (WayIndex way = 0; way < silenced_.size(); ++way) {
    if (conditions_.is_silenced(way) != silenced_[way]) {
      silenced_[way].flip();
      (silenced_[way] ? to_silence : to_restore).push_back(way);
    }
  }
  for (SessionIndex session = 0; session < usable_.size(); ++session) {
    if (conditions_.is_usable(session) != usable_[session]) {
      usable_[session].flip();
      (usable_[session] ? effect.regained : effect.lost).push_back(session);
    }
  }
  network_->silence(to_silence, true);
  network_->silence(to_restore, false);
}

void Exchange::update_process(RouterIndex router, Effect& effect) {
  const auto& process = fleet_.process(router);
  if (conditions_.is_killed(router) && process) {
    monitor_.forget(router);
    fleet_.kill(router);
    network_->router_killed(router);
  } else if (!conditions_.is_killed(router) && !process && started_) {
    fleet_.start(router);
    monitor_.watch(router);
    effect.restarted.push_back(router);
  }
  if (process) process->signal(conditions_.is_paused(router) ? SIGSTOP : SIGCONT);
}

void Exchange::update_originations(std::span<const Event> events) {
  std::set<MemberIndex> fed;
  std::set<MemberIndex> reloading;
  for (const Event& event : events) {
    if (!event.changes_originations()) continue;
    for (const OriginationIndex index : scenario().originations_of(event)) {
      (scenario().is_fed(scenario().originations[index]) ? fed : reloading).insert(event.member);
    }
  }
  for (const MemberIndex member : fed) {
    const auto feeder = feeders_.find(scenario().members[member].routers.front());
    if (feeder != feeders_.end()) feeder->second.update();
  }
  for (const MemberIndex member : reloading) {
    for (const RouterIndex router : scenario().members[member].routers) {
      if (fleet_.process(router)) monitor_.reload(router);
    }
  }
}

bool Exchange::wait(const std::function<bool()>& done, UnixTime deadline) {
  constexpr double look_interval = 0.01;
  while (!done()) {
    throw_if_interrupted();
    const double left = deadline - unix_now();
    if (left <= 0) return false;
    const Instant next_look = Clock::now() + as_duration(std::min(left, look_interval));
    while (Clock::now() < next_look) loop_.run_once(next_look);
  }
  return true;
}

void Exchange::refresh(double patience_seconds) {
  const UnixTime since = unix_now();
  const auto routers = fleet_.present();
  monitor_.hurry();
  wait(
      [&] {
        return std::ranges::all_of(
            routers, [&](auto router) { return monitor_.view(router).asked >= since; });
      },
      since + patience_seconds);
}

void Exchange::inspect(const std::vector<RouterIndex>& routers,
                       const std::function<void(RouterIndex)>& inspect, unsigned at_once) {
  std::atomic<double> used = 0;
  const auto inspect_one = [&](std::size_t i) {
    const Process& daemon = *fleet_.process(routers[i]);
    const double before = daemon.cpu_seconds();
    inspect(routers[i]);
    used += std::max(0.0, daemon.cpu_seconds() - before);
  };
  meanwhile([&] { parallel_for(routers.size(), inspect_one, at_once); });
  inspection_cpu_ += used;
}

void Exchange::meanwhile(const std::function<void()>& task) {
  auto result = std::async(std::launch::async, task);
  wait([&] { return result.wait_for(Seconds{0}) == std::future_status::ready; },
       std::numeric_limits<UnixTime>::infinity());
  result.get();
}

Oracle Exchange::solve() {
  std::optional<Oracle> oracle;
  meanwhile([&] { oracle.emplace(conditions_, fleet_.routers()); });
  return std::move(*oracle);
}

}  // namespace kestrel::lab
