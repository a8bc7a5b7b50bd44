#pragma once

#include <array>
#include <deque>
#include <string_view>

#include "sim/world/node.hpp"

namespace kestrel::sim {

// The settings of routers and links that are added from now on.
struct Defaults {
  Seconds hold_time{9};
  CableTraits cable;
  Temper temper;
  unsigned routers_at_an_address = 1;
};

// Real routers on a simulated network. Time passes only in advance() and settle(), which throw
// BrokenPromise as soon as any router does wrong. Routers start when time first passes, and later
// changes to their settings are reloads.
class SimulatedExchange {
 public:
  explicit SimulatedExchange(Seed seed, Defaults settings = {});

  RouterIndex add_router(Asn asn);
  template <typename... Asns>
  std::array<RouterIndex, sizeof...(Asns)> add_members(Asns... asns) {
    return {add_router(asns)...};
  }
  void connect(RouterIndex router, RouterIndex neighbor, Relationship neighbor_is);
  void sell_transit(RouterIndex provider, RouterIndex customer) {
    connect(provider, customer, Relationship::customer);
  }
  void peer(RouterIndex one, RouterIndex other) { connect(one, other, Relationship::peer); }
  void join(RouterIndex one, RouterIndex internal) {
    connect(one, internal, Relationship::internal);
  }

  void originate(RouterIndex router, std::string_view prefix, Communities = {});
  void withdraw(RouterIndex router, std::string_view prefix);
  NeighborPlan& edit(RouterIndex router, RouterIndex neighbor) {
    return node(router).edit().neighbors.at(neighbor);
  }
  void set_configured(RouterIndex router, RouterIndex neighbor, bool is_configured);
  // Before time first passes. Every router of the member is told of it.
  void give_second_number(Asn member, Asn second);
  // At both ends.
  void set_local_as(RouterIndex router, RouterIndex neighbor, std::optional<Asn> local_as);
  // An edit at `router` may end that session, for `span` from when it is taken up.
  void expect_reset(RouterIndex router, RouterIndex neighbor, Duration span = {});
  void reset_session(RouterIndex router, RouterIndex neighbor);
  void request_refresh(RouterIndex router, RouterIndex neighbor);
  void set_draining(RouterIndex router, RouterIndex neighbor, bool is_draining);

  // Cuts are silent.
  void cut_link(RouterIndex one, RouterIndex other);
  void cut_one_way(RouterIndex from, RouterIndex to);
  void restore_link(RouterIndex one, RouterIndex other);
  void reset_link(RouterIndex one, RouterIndex other);
  // Only BFD's packets are lost, which is no excuse for anything.
  void filter_bfd(RouterIndex one, RouterIndex other, bool is_filtered);
  // Both ends find it among BFD's packets, once.
  void find_fault(RouterIndex one, RouterIndex other, LinkFault fault);
  // For good, as on a starved host.
  void rest_bfd(RouterIndex one, RouterIndex other) {
    network_.cable(one, other).bfd->rests = true;
  }
  // For good, as on a link that has earned it.
  void quicken_bfd(RouterIndex one, RouterIndex other) {
    network_.cable(one, other).bfd->is_quick = true;
  }
  // Zero is a stuck reader; any other rate is no excuse for ending the session.
  void set_read_rate(RouterIndex reader, RouterIndex writer, std::size_t bytes_a_second);
  void kill(RouterIndex router) { crash(router, true); }
  void cut_power(RouterIndex router) { crash(router, false); }
  void restart(RouterIndex router);
  // A pause shorter than half the hold time is no excuse for ending a session.
  void pause(RouterIndex router, Duration span);

  void advance(Duration span);
  // Lets promise 3's minute pass, and checks it.
  void settle();
  // Checks promise 3 at once.
  void check_converged();
  void check_nothing_leaked();

  [[nodiscard]] std::optional<Route> route(RouterIndex router, std::string_view prefix) const;
  // Empty if there is no route, or if it is the member's own.
  [[nodiscard]] std::vector<Asn> path(RouterIndex router, std::string_view prefix) const;
  [[nodiscard]] bool is_established(RouterIndex router, RouterIndex neighbor) const;
  [[nodiscard]] const Tally& tally(RouterIndex router) const { return nodes_[router].tally(); }
  [[nodiscard]] Tally total() const;

  [[nodiscard]] RouterIndex size() const { return static_cast<RouterIndex>(nodes_.size()); }
  Node& node(RouterIndex router) { return nodes_[router]; }
  World& world() { return world_; }
  Witness& witness() { return witness_; }

  Defaults defaults;

 private:
  void crash(RouterIndex router, bool with_fin);
  void excuse(RouterIndex one, RouterIndex other, Duration span = {});
  void update_bfd(RouterIndex router);
  void patrol();
  void check_sessions(RouterIndex router);
  void check_forwarding(RouterIndex router, const Prefix& prefix);

  World world_;
  Network network_{world_};
  Witness witness_{world_, network_};
  std::deque<Node> nodes_;
  std::vector<Instant> paused_until_;
  RouterIndex started_ = 0;
};

}  // namespace kestrel::sim
