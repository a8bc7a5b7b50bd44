#pragma once

#include "core/fib/network_view.hpp"
#include "sim/model/blueprint.hpp"

namespace kestrel::sim {

// A machine's links, addresses and other routes. All routers are on its first link.
class HostNetwork {
 public:
  explicit HostNetwork(const Identity& self) : self_{self} {}

  void set(const HostState& state) {
    view_ = {};
    view_.set_link({.index = shared_link, .name = "eth0", .up = true, .carrier = true});
    view_.set_link({.index = own_link, .name = "eth1", .up = true, .carrier = state.has_carrier});
    for (const Family family : all_families) {
      add_address(self_.next_hop(family), {self_.next_hop(family), 8}, shared_link);
      view_.set_skips_dead_routes(family, own_link, true);
      view_.forwarding().set(family, shared_link, state.forwards[family]);
    }
    for (const Prefix& subnet : state.subnets) add_address(subnet.address(), subnet, own_link);
    for (const Prefix& prefix : state.statics) {
      view_.add_route({.prefix = prefix, .gateway = {.interface = own_link}, .protocol = by_hand});
    }
    // As an interior protocol would.
    for (const auto& [hop, cost] : state.costs) {
      if (state.dead_ends.contains(hop)) continue;
      view_.add_route(
          {.prefix = Prefix::host(hop), .metric = cost, .gateway = {gateway_to(hop), shared_link}});
    }
    for (const auto& [hop, end] : state.dead_ends) {
      view_.add_route(
          {.prefix = Prefix::host(hop), .forwards = false, .discards = end == DeadEnd::blackhole});
    }
  }
  [[nodiscard]] const NetworkView& view() const { return view_; }

 private:
  static constexpr unsigned shared_link = 1;
  static constexpr unsigned own_link = 2;
  static constexpr std::uint8_t by_hand = 4;

  void add_address(const Address& local, const Prefix& subnet, unsigned link) {
    view_.add_address({.local = local, .subnet = subnet, .interface = link});
    view_.add_route({.prefix = subnet, .gateway = {.interface = link}});
  }

  const Identity& self_;
  NetworkView view_;
};

}  // namespace kestrel::sim
