#pragma once

#include "sim/campaign/origins.hpp"

namespace kestrel::sim {

// Gives a random exchange the keys of border routers, switches and anycast servers, and changes
// them while it runs. Each exchange has about half of the kinds.
class Features {
 public:
  // `undo_later` runs its argument after a while, and says when.
  Features(SimulatedExchange& net, const Layout& layout, Origins& origins,
           std::function<Instant(std::function<void()>)> undo_later);

  // One change at `router`, or on its session with `neighbor`.
  void change(RouterIndex router, RouterIndex neighbor);

 private:
  using Change = void (Features::*)(RouterIndex router, RouterIndex neighbor);

  void equip_members();
  void equip_kernels();
  void set_exact_limits();

  void change_paths(RouterIndex router, RouterIndex neighbor);
  void lose_next_hop(RouterIndex router, RouterIndex neighbor);
  void pass_next_hops_on(RouterIndex router, RouterIndex neighbor);
  void run_health_check(RouterIndex router, RouterIndex neighbor);
  void change_host(RouterIndex router, RouterIndex neighbor);
  void change_conditions(RouterIndex router, RouterIndex neighbor);
  void change_blackholing(RouterIndex router, RouterIndex neighbor);
  void request_blackhole(RouterIndex router, RouterIndex neighbor);
  void change_number(RouterIndex router, RouterIndex neighbor);
  void change_range(RouterIndex router, RouterIndex neighbor);
  void lower_limit(RouterIndex router, RouterIndex neighbor);

  Prefix watched_prefix() { return origins_.prefix_at(dice_.below(8)); }
  Communities any_communities();
  [[nodiscard]] bool has_kernel(RouterIndex router) const;

  SimulatedExchange& net_;
  Dice& dice_;
  const Layout& layout_;
  Origins& origins_;
  std::function<Instant(std::function<void()>)> undo_later_;
  std::vector<Change> changes_;
  std::set<std::pair<RouterIndex, RouterIndex>> lowered_limits_;
};

}  // namespace kestrel::sim
