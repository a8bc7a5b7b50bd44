#pragma once

#include <limits>
#include <vector>

#include "sim/model/blueprint.hpp"

namespace kestrel::sim {

// For how long each router's packets for one prefix would have been lost.
class Reachability {
 public:
  static constexpr RouterIndex nowhere = std::numeric_limits<RouterIndex>::max();

  // An origin's next hop is itself.
  explicit Reachability(std::vector<RouterIndex> next_hops)
      : next_hops_{std::move(next_hops)}, lost_(next_hops_.size()) {}

  void set_next_hop(RouterIndex router, RouterIndex next_hop, Instant now) {
    if (since_ != never && now > since_) {
      const std::vector<bool> arrives = arrivals();
      for (RouterIndex each = 0; each < lost_.size(); ++each) {
        if (!arrives[each]) lost_[each] += now - since_;
      }
    }
    since_ = now;
    next_hops_[router] = next_hop;
  }

  // Summed over the routers that have a way in the end.
  [[nodiscard]] Duration lost_despite_backup() const {
    const std::vector<bool> arrives = arrivals();
    Duration total{};
    for (RouterIndex each = 0; each < lost_.size(); ++each) {
      if (arrives[each]) total += lost_[each];
    }
    return total;
  }

 private:
  [[nodiscard]] std::vector<bool> arrivals() const {
    std::vector<bool> arrives(next_hops_.size());
    std::vector<bool> is_visited(next_hops_.size());
    std::vector<RouterIndex> trail;
    for (RouterIndex start = 0; start < next_hops_.size(); ++start) {
      RouterIndex at = start;
      for (trail.clear(); at != nowhere && !is_visited[at]; at = next_hops_[at]) {
        is_visited[at] = true;
        trail.push_back(at);
      }
      const bool is_delivered = at != nowhere && (arrives[at] || next_hops_[at] == at);
      for (const RouterIndex passed : trail) arrives[passed] = is_delivered;
    }
    return arrives;
  }

  std::vector<RouterIndex> next_hops_;
  std::vector<Duration> lost_;
  Instant since_ = never;
};

}  // namespace kestrel::sim
