#pragma once

#include <atomic>

#include "scenarios/trial.hpp"

namespace kestrel::bench {

// Single-prefix changes that the first feed sends at a steady rate, and their delays.
// They must be to watched prefixes.
class Script {
 public:
  struct Event {
    PrefixId id = 0;
    Fingerprint outcome = no_route;  // what the receivers should then hold
    std::size_t stream_end = 0;
    Time due;
  };

  explicit Script(Trial& trial) : trial_{trial} {}

  // A route never seen before, which beats any in the table.
  void announce(PrefixId id);
  void withdraw(PrefixId id, Fingerprint outcome);

  // Sends the events on time until they run out or `stop` is requested. Each receiver times one
  // prefix in `share`.
  void play(double events_a_second, std::uint32_t share = 1, const std::stop_token& stop = {});
  // Waits until the receivers hold the last outcomes.
  void settle();
  // The delay from when an event was due until a receiver held its outcome or a later one, in
  // milliseconds: a percentile over the first `receivers` and the events that `count`.
  double percentile(int rank, std::size_t receivers,
                    const std::function<bool(const Event&)>& count);
  double p99(std::size_t receivers, const std::function<bool(const Event&)>& count) {
    return percentile(99, receivers, count);
  }

 private:
  void add_delays(std::size_t index, const std::function<bool(const Event&)>& count,
                  std::vector<float>& delays);

  Trial& trial_;
  Stream stream_;
  std::vector<Event> events_;
  std::vector<std::vector<Sighting>> logs_;            // by neighbor
  std::vector<std::vector<std::uint32_t>> by_prefix_;  // events, by watched prefix
};

}  // namespace kestrel::bench
