#pragma once

#include "sim/campaign/origins.hpp"

namespace kestrel::sim {

// Reloads, RPKI updates and churn, so close together that each meets the last one half done.
class Reloads {
 public:
  Reloads(SimulatedExchange& net, const Layout& layout, Origins& origins)
      : net_{net}, dice_{net.world().dice}, layout_{layout}, origins_{origins} {}

  void fill_tables();
  // Most of it hits one router.
  void burst();

 private:
  void change(RouterIndex router, RouterIndex neighbor);
  void try_and_roll_back(RouterIndex router);
  void reload_twice(RouterIndex router, RouterIndex neighbor);
  void wait_for_turns(int turns);
  void change_rules(RouterIndex router, RouterIndex neighbor, bool is_import);
  Policy any_policy(Relationship neighbor_is, bool is_import);
  void change_roas(RouterIndex router);
  void swap_stubs_prefixes();

  SimulatedExchange& net_;
  Dice& dice_;
  const Layout& layout_;
  Origins& origins_;
};

}  // namespace kestrel::sim
