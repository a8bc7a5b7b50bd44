#include "lab/network/delay_line.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "lab/support/parallel.hpp"

namespace kestrel::lab {
namespace {

constexpr std::size_t sessions_per_carrier = 100;
constexpr std::size_t frames_per_send = 32;
constexpr Duration longest_nap = Milliseconds{100};  // before a look at whether to stop

// Lateness is counted in classes that grow from a microsecond.
constexpr double classes_per_doubling = 4;
constexpr std::size_t lateness_classes = 128;

std::size_t class_of_lateness(Duration lateness) {
  const double microseconds = std::chrono::duration<double, std::micro>{lateness}.count();
  const double steps = std::ceil(classes_per_doubling * std::log2(std::max(1.0, microseconds)));
  return std::min(static_cast<std::size_t>(steps), lateness_classes - 1);
}

}  // namespace

// One thread, with its share of the flows.
class DelayLine::Carrier {
 public:
  Carrier(const DelayLine& line, unsigned entry)
      : line_{line},
        ring_{entry},
        last_due_(line.scenario_.ways()),
        thread_{[this](const std::stop_token& stop) { run(stop); }} {}

  void stop() { thread_.request_stop(); }
  [[nodiscard]] std::uint64_t take_overflows() const { return ring_.take_overflows(); }
  [[nodiscard]] std::uint64_t sent_in(std::size_t lateness) const { return sent_.at(lateness); }

 private:
  void run(const std::stop_token& stop) {
    // Busy daemons must not make the links longer. Without the privilege, it does without.
    setpriority(PRIO_PROCESS, 0, -20);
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
    held_.emplace(due, PacketRing::Departure{passage->exit,
                                             {arrival.packet.begin(), arrival.packet.end()}});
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
  while (carriers_.size() < wanted) carriers_.push_back(std::make_unique<Carrier>(*this, entry));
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
