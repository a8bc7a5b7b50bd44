#include "lab/routers/fleet.hpp"

#include <sys/resource.h>
#include <sys/un.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <future>
#include <latch>

#include "lab/routers/capacity.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/memory.hpp"

namespace kestrel::lab {
namespace {

// In a crowd, equal shares of the processors starve the hubs, which have ten times the work and
// which every route crosses. So shares go by sessions, as the size of real routers does.
int niceness_for(std::size_t sessions) {
  constexpr double hub_sessions = 40;
  constexpr double share_per_step = 1.25;
  const double ratio = hub_sessions / std::clamp(static_cast<double>(sessions), 3.0, hub_sessions);
  constexpr double strength = 0.6;  // any steeper, and small routers starve instead
  return static_cast<int>(std::lround(strength * std::log(ratio) / std::log(share_per_step)));
}

// An unprivileged lab cannot raise the delay line above a crowd of daemons, so it lowers those, by
// as much as leaves room for their shares.
constexpr int giving_way = 12;

bool must_give_way(const Scenario& scenario, std::size_t daemons_per_core) {
  constexpr std::size_t few = 20;
  return scenario.has_impaired_links() && daemons_per_core > few &&
         getpriority(PRIO_PROCESS, 0) >= 0;
}

}  // namespace

std::uint64_t available_memory() {
  return number_after(read_file("/proc/meminfo"), "MemAvailable:") * 1024;
}

Fleet::Fleet(const Setup& setup, const Conditions& conditions, const FleetChoice& choice)
    : setup_{setup},
      conditions_{conditions},
      host_{choice.host},
      has_equal_shares_{choice.equal_shares},
      kestrel_{choice.bird_share < 1 ? make_kestrel(setup, choice.kestreld, "kestrel") : nullptr},
      other_kestrel_{choice.other_share > 0
                         ? make_kestrel(setup, choice.other_kestreld, "other-kestrel")
                         : nullptr},
      bird_{choice.bird_share > 0 ? make_bird(setup, choice.bird) : nullptr},
      makes_(setup.scenario.routers.size()),
      processes_(makes_.size()) {
  std::size_t kestrels = 0;
  for (RouterIndex router = 0; router < makes_.size(); ++router) {
    if (has(router)) routers_.push_back(router);
    if (setup.runs_bird(router)) {
      makes_[router] = bird_.get();
    } else {
      const bool is_other = is_in_share(kestrels++, choice.other_share / (1 - choice.bird_share));
      makes_[router] = is_other ? other_kestrel_.get() : kestrel_.get();
    }
  }
  require_memory();
  warn_of_overload();
  if (must_give_way(setup.scenario, routers_.size() / cores_)) least_niceness_ = giving_way;
  for (const RouterIndex router : routers_) {
    if (setup.file(router, ".sock").native().size() >= sizeof(sockaddr_un::sun_path)) {
      refuse("{} is too long for a socket; choose a shorter --work-dir",
             setup.file(router, ".sock").string());
    }
    const MemberIndex member = setup.scenario.routers[router].member;
    const auto [file, is_new] =
        originations_.try_emplace({member, makes_[router]}, setup, make(router), member);
    write_file(setup.file(router, ".conf"), make(router).config(router, file->second.name()));
  }
}

// Killing all before waiting for any lets them free their memory side by side.
Fleet::~Fleet() {
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const auto& process : processes_) {
      if (process) process->signal(signal);
    }
  }
}

std::vector<RouterIndex> Fleet::present() const {
  std::vector<RouterIndex> present = routers_;
  std::erase_if(present, [&](RouterIndex router) { return !conditions_.is_present(router); });
  return present;
}

double Fleet::cpu_seconds() const {
  double total = cpu_of_killed_;
  for (const auto& process : processes_) total += process ? process->cpu_seconds() : 0;
  return total;
}

double Fleet::seconds_for_round(double visits) const {
  return static_cast<double>(routers_.size()) / (visits * cores_);
}

// Each launch waits for the child to get a processor, so many go on at once.
void Fleet::launch_stopped() {
  constexpr std::size_t most_threads = 64;
  const std::size_t threads = std::min(most_threads, 1 + routers_.size() / 16);
  std::vector<std::future<void>> results;
  for (std::size_t first = 0; first < threads; ++first) {
    std::packaged_task<void()> launch{[this, first, threads] {
      for (std::size_t i = first; i < routers_.size(); i += threads) {
        if (conditions_.is_killed(routers_[i])) continue;
        start(routers_[i]);
        processes_[routers_[i]]->signal(SIGSTOP);
      }
    }};
    results.push_back(launch.get_future());
    launchers_.emplace_back([launch = std::move(launch)](const std::stop_token& stop) mutable {
      launch();
      std::latch stopped{1};
      const std::stop_callback release{stop, [&] { stopped.count_down(); }};
      stopped.wait();
    });
  }
  for (auto& result : results) result.wait();
  for (auto& result : results) result.get();
}

void Fleet::start(RouterIndex router) {
  processes_[router].emplace(make(router).command(router), setup_.file(router, ".log"),
                             setup_.network.namespace_of(router));
  const bool by_sessions = !has_equal_shares_ && routers_.size() >= crowd;
  const int niceness =
      least_niceness_ +
      (by_sessions ? niceness_for(setup_.scenario.routers[router].links.size()) : 0);
  if (niceness > 0) processes_[router]->lower_priority(niceness);
}

void Fleet::kill(RouterIndex router) {
  cpu_of_killed_ += processes_[router]->cpu_seconds();
  processes_[router].reset();
  upgrades_.erase(router);
}

void Fleet::upgrade(RouterIndex router) {
  follow_upgrades();
  std::optional<Query> query = make(router).upgrade_query();
  if (!query || !conditions_.is_present(router)) return;
  upgrades_.try_emplace(router, setup_.file(router, ".sock"), std::move(*query));
  follow_upgrades();
}

void Fleet::follow_upgrades() {
  for (auto call = upgrades_.begin(); call != upgrades_.end();) {
    try {
      call = call->second.advance() ? upgrades_.erase(call) : std::next(call);
    } catch (const Refusal& error) {
      refuse("{}'s upgrade failed: {}", setup_.scenario.routers[call->first].name, error.what());
    }
  }
}

void Fleet::write_originations(const Event& event) {
  for (const Make* make : {kestrel_.get(), other_kestrel_.get(), bird_.get()}) {
    const auto file = originations_.find({event.member, make});
    if (file != originations_.end()) file->second.update(event);
  }
}

void Fleet::require_all_alive() {
  for (const RouterIndex router : routers_) {
    const auto ending = processes_[router] ? processes_[router]->ending() : std::nullopt;
    if (!ending) continue;
    const std::string log = read_file(setup_.file(router, ".log"));
    const Words lines = split(log, "\n");
    const auto last = std::span{lines}.last(std::min<std::size_t>(lines.size(), 5));
    refuse("{} ({}) {}. Its log ends:\n{}", setup_.scenario.routers[router].name,
           make(router).name(), *ending, fmt::join(last, "\n"));
  }
  follow_upgrades();
}

void Fleet::warn_of_overload() const {
  Demand demand{.daemons = routers_.size()};
  for (const RouterIndex router : routers_) demand.memory += make(router).usual_memory();
  read_memory_limits();  // such as a container's
  const auto memory = std::min<std::uint64_t>(available_memory(), memory_limit());
  for (const std::string& warning : overload_warnings(demand, cores_, memory)) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

void Fleet::require_memory() const {
  std::uint64_t needed = 0;
  for (const RouterIndex router : routers_) needed += make(router).least_memory();
  const std::uint64_t available = available_memory();
  if (needed > available) {
    refuse(
        "too big for this machine: {} daemons with {} prefixes need at least {} MiB, and {} MiB "
        "are available",
        routers_.size(), setup_.scenario.prefixes.size(), needed >> 20U, available >> 20U);
  }
}

}  // namespace kestrel::lab
