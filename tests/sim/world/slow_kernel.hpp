#pragma once

#include <deque>

#include "core/fib/kernel_table.hpp"
#include "core/fib/network_view.hpp"
#include "sim/model/blueprint.hpp"
#include "sim/world/world.hpp"
#include "unit/fib/model_kernel.hpp"

namespace kestrel::sim {

// A routing table that takes its time over each batch. All routers are on one link of its host.
class SlowKernel {
 public:
  SlowKernel(World& world, const Identity& self) : world_{world} {
    view.set_link({.index = 1, .name = "eth0", .up = true, .carrier = true});
    for (const Family family : all_families) {
      const Prefix subnet{self.next_hop(family), 8};
      view.add_address({.local = self.next_hop(family), .subnet = subnet, .interface = 1});
      view.add_route({.prefix = subnet, .gateway = {.interface = 1}});
    }
  }

  // As an interior protocol would. Each of these next hops gets a gateway of its own.
  void set_costs(const std::map<Address, std::uint32_t>& costs) {
    for (const OtherRoute& route : std::exchange(interior_, {})) view.remove_route(route);
    for (const auto& [hop, cost] : costs) {
      std::array<std::uint8_t, 16> gateway{0xfe, 0x80, static_cast<std::uint8_t>(hop.family())};
      std::ranges::copy(hop.bytes().last(4), &gateway[12]);
      interior_.push_back(
          {.prefix = Prefix::host(hop), .metric = cost, .gateway = {{Family::ipv6, gateway}, 1}});
      view.add_route(interior_.back());
    }
  }
  [[nodiscard]] std::string gateway_to(const Address& hop) const {
    const auto route = std::ranges::find(interior_, Prefix::host(hop), &OtherRoute::prefix);
    return to_string(route == interior_.end() ? hop : route->gateway.address);
  }

  void take_batches(KernelTable& table, Duration time_for_a_route) {
    for (KernelBatch batch; !(batch = table.take_batch()).empty();) {
      const std::size_t requests = batch.routes.size() + batch.nexthops.size();
      busy_until_ = std::max(busy_until_, world_.now()) + time_for_a_route * requests;
      flights_.push_back({std::move(batch), busy_until_});
    }
  }
  void finish_batches(KernelTable& table) {
    for (; next_outcome() <= world_.now(); flights_.pop_front()) {
      table.finish_batch(model_.apply(flights_.front().batch));
      finished_at_ = world_.now();
    }
  }
  // As when another program holds the kernel's lock.
  void stall(Duration span) { busy_until_ = std::max(busy_until_, world_.now() + span); }

  [[nodiscard]] Instant next_outcome() const {
    return flights_.empty() ? never : flights_.front().done_at;
  }
  [[nodiscard]] Duration idle_for() const {
    return flights_.empty() ? world_.now() - finished_at_ : Duration{};
  }
  [[nodiscard]] std::string forwarding(const Prefix& prefix) const {
    return model_.forwarding(prefix);
  }

  NetworkView view;

 private:
  struct Flight {
    KernelBatch batch;
    Instant done_at;
  };

  World& world_;
  ModelKernel model_;
  std::vector<OtherRoute> interior_;
  std::deque<Flight> flights_;
  Instant busy_until_;
  Instant finished_at_;
};

}  // namespace kestrel::sim
