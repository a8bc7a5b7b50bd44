#include "lab/network/delay_line.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "lab/support/parallel.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

constexpr std::size_t sessions_per_carrier = 100;
constexpr std::size_t frames_per_send = 32;
constexpr Duration least_slack = std::chrono::microseconds{50};
constexpr Duration longest_nap = Milliseconds{100};  // before a look at whether to stop

// Lateness is counted in classes that grow from a microsecond.
constexpr double classes_per_doubling = 4;
constexpr std::size_t lateness_classes = 128;

std::size_t class_of_lateness(Duration lateness) {
  const double microseconds = std::chrono::duration<double, std::micro>{lateness}.count();
  const double steps = std::ceil(classes_per_doubling * std::log2(std::max(1.0, microseconds)));
  return std::min(static_cast<std::size_t>(steps), lateness_classes - 1);
}

// The usable cores, dealt out in turn. Left alone, Linux puts all carriers on one core of a busy
// host.
std::vector<cpu_set_t> deal_cores(std::size_t hands) {
  cpu_set_t usable;
  checked(sched_getaffinity(0, sizeof(usable), &usable), "sched_getaffinity");
  std::vector<cpu_set_t> dealt(hands);
  for (std::size_t core = 0, turn = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &usable)) continue;
    CPU_SET(core, &dealt[turn % hands]);
    ++turn;
  }
  return dealt;
}

}  // namespace

// One thread, with its share of the flows.
class DelayLine::Carrier {
 public:
  Carrier(const DelayLine& line, unsigned entry, const cpu_set_t& cores)
      : line_{line},
        ring_{entry},
        last_due_(line.scenario_.ways()),
        thread_{[this, cores](const std::stop_token& stop) { run(cores, stop); }} {}

  void stop() { thread_.request_stop(); }
  [[nodiscard]] std::uint64_t take_overflows() const { return ring_.take_overflows(); }
  [[nodiscard]] std::uint64_t sent_in(std::size_t lateness) const { return sent_.at(lateness); }

 private:
  void run(const cpu_set_t& cores, const std::stop_token& stop) {
    sched_setaffinity(0, sizeof(cores), &cores);
    // Busy daemons must not make the links longer. Without this privilege, the fleet gives way.
    setpriority(PRIO_PROCESS, 0, -20);
    // Each waking interrupts a daemon, so frames that are due close together leave together.
    prctl(PR_SET_TIMERSLACK,
          std::chrono::nanoseconds{std::max(least_slack, line_.shortest_delay_ / 50)}.count());
    while (!stop.stop_requested()) {
      ring_.receive([this](const PacketRing::Arrival& arrival) { take(arrival); });
      const Duration wait = held_.empty() ? longest_nap : held_.begin()->first - Clock::now();
      if (wait <= Duration{}) {
        send_due();
      } else if (wait <= line_.shortest_delay_) {
        // Whatever arrives meanwhile is due later, so its sender need not wake us.
        std::this_thread::sleep_for(std::min(wait, longest_nap));
      } else {
        ring_.wait(std::min(wait, longest_nap));
      }
    }
  }

  void take(const PacketRing::Arrival& arrival) {
    const std::optional<Passage> passage = line_.classify_(arrival.frame);
    if (!passage) return;
    const SessionIndex session = session_of(passage->way);
    if (std::bernoulli_distribution{line_.losses_[session]}(random_)) return;
    // No frame overtakes another, whatever the clock did.
    Instant& due = last_due_[passage->way];
    due = std::max(due, arrival.at + line_.scenario_.delays[session]);
    held_.emplace(
        due, PacketRing::Departure{passage->exit, {arrival.packet.begin(), arrival.packet.end()}});
  }

  void send_due() {
    const Instant now = Clock::now();
    std::vector<PacketRing::Departure> batch;
    while (batch.size() < frames_per_send && !held_.empty() && held_.begin()->first <= now) {
      auto frame = held_.extract(held_.begin());
      ++sent_.at(class_of_lateness(now - frame.key()));
      batch.push_back(std::move(frame.mapped()));
    }
    ring_.send(batch);
  }

  const DelayLine& line_;
  PacketRing ring_;
  std::multimap<Instant, PacketRing::Departure> held_;
  std::vector<Instant> last_due_;  // by way
  std::mt19937_64 random_{std::random_device{}()};
  std::array<std::atomic<std::uint64_t>, lateness_classes> sent_{};
  std::jthread thread_;
};

DelayLine::DelayLine(const Scenario& scenario, unsigned entry, Classifier classify)
    : scenario_{scenario}, classify_{std::move(classify)}, losses_(scenario.sessions.size()) {
  std::size_t sessions = 0;
  for (SessionIndex session = 0; session < scenario.sessions.size(); ++session) {
    if (!scenario.is_impaired[session]) continue;
    ++sessions;
    shortest_delay_ = std::min(shortest_delay_, scenario.delays[session]);
  }
  const auto wanted = std::min<std::size_t>(usable_cores(), 1 + sessions / sessions_per_carrier);
  for (const cpu_set_t& cores : deal_cores(wanted)) {
    carriers_.push_back(std::make_unique<Carrier>(*this, entry, cores));
  }
}

DelayLine::~DelayLine() {
  for (const auto& carrier : carriers_) carrier->stop();
}

Punctuality DelayLine::punctuality() {
  std::array<std::uint64_t, lateness_classes> sent{};
  for (const auto& carrier : carriers_) {
    overflows_ += carrier->take_overflows();
    for (std::size_t i = 0; i < sent.size(); ++i) sent.at(i) += carrier->sent_in(i);
  }
  std::partial_sum(sent.begin(), sent.end(), sent.begin());
  const std::uint64_t all = sent.back();
  const auto lateness_of = [&](std::uint64_t rank) {
    const auto steps = static_cast<double>(std::ranges::lower_bound(sent, rank) - sent.begin());
    return std::exp2(steps / classes_per_doubling) / 1e6;
  };
  return {all, overflows_, lateness_of(all / 2), lateness_of(all - all / 100), lateness_of(all)};
}

}  // namespace kestrel::lab
