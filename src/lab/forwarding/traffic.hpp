#pragma once

#include <mutex>
#include <thread>

#include "lab/forwarding/destinations.hpp"
#include "lab/forwarding/prober.hpp"

namespace kestrel::lab {

// Steady packets between members for the whole run, to see for how long faults interrupt them.
class Traffic {
 public:
  Traffic(const Scenario& scenario, const Destinations& destinations,
          const std::vector<Namespace>& namespaces);

  // The longest gap since the last call, in seconds, among the flows that have a way through now
  // and had one then. Nothing if there are none.
  std::optional<double> take_longest_outage(const Oracle& oracle);

 private:
  struct Stream {
    Flow flow;
    bool had_a_way = false;
    // By round, since a packet on a short path may overtake those on a long one.
    std::vector<bool> arrived;
    std::size_t first_unjudged = 0;
  };

  void run(const std::stop_token& stop);
  void note_arrival(std::uint64_t tag);
  Duration take_longest_gap(Stream& stream) const;

  const Destinations& destinations_;
  std::mutex mutex_;
  std::vector<Stream> streams_;
  std::vector<Instant> round_times_;
  Prober prober_;
  std::jthread thread_;
};

}  // namespace kestrel::lab
