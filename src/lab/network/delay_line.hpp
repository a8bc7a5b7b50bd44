#pragma once

#include <atomic>
#include <optional>

#include "lab/network/packet_ring.hpp"
#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// How true the links have been to their delays.
struct Punctuality {
  std::uint64_t packets = 0;
  std::uint64_t overflows = 0;  // lost because the lab fell behind
  // In seconds past the time that was due, rounded up by at most a fifth.
  double median = 0;
  double slowest_percent = 0;
  double slowest = 0;
};

// Carries Ethernet frames between interfaces of the lab's own network namespace, and delays or
// loses them as their sessions' links should. It does netem's job, since many kernels lack netem.
class DelayLine {
 public:
  struct Passage {
    WayIndex way = 0;
    unsigned exit = 0;  // an interface
  };
  // Nothing for a frame that belongs to no link. Several threads call it at once.
  using Classifier = std::function<std::optional<Passage>(Bytes frame)>;

  // Frames enter by the interface `entry`, or by any if that is 0.
  DelayLine(const Scenario& scenario, unsigned entry, Classifier classify);
  DelayLine(const DelayLine&) = delete;
  DelayLine& operator=(const DelayLine&) = delete;
  DelayLine(DelayLine&&) = delete;
  DelayLine& operator=(DelayLine&&) = delete;
  ~DelayLine();

  void set_loss(SessionIndex session, double share) { losses_[session] = share; }
  [[nodiscard]] Punctuality punctuality();

 private:
  class Carrier;

  const Scenario& scenario_;
  Classifier classify_;
  Duration shortest_delay_ = Duration::max();
  std::vector<std::atomic<double>> losses_;  // by session
  std::uint64_t overflows_ = 0;
  std::vector<std::unique_ptr<Carrier>> carriers_;
};

}  // namespace kestrel::lab
