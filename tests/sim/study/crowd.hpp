#pragma once

#include <deque>

#include "core/router/router.hpp"
#include "sim/world/network.hpp"

namespace kestrel::sim {

// Real routers whose turns take time on shared cores. No monitor watches them, so that they can
// carry a large table.
class Crowd {
 public:
  struct Machines {
    unsigned cores = 0;  // each router has its own if this is zero
    double slowness = 1;
  };
  struct Work {
    std::uint64_t turns = 0;
    std::uint64_t writes = 0;
    Duration busy{};
  };

  Crowd(Seed seed, Machines machines) : world_{seed}, machines_{machines} {}

  // All cables must be laid before time first passes.
  void add(const Blueprint& blueprint, Duration start);
  void lay_cable(RouterIndex one, RouterIndex other, Duration delay);
  void set_cut(RouterIndex one, RouterIndex other, bool is_cut);
  void wake(RouterIndex index) { seats_[index].wake(world_.now()); }

  World& world() { return world_; }
  // Null until it has started.
  [[nodiscard]] Router* router(RouterIndex index) const { return seats_[index].router.get(); }
  [[nodiscard]] const Work& work() const { return work_; }

  std::function<void(RouterIndex)> after_turn;

 private:
  struct Seat;
  struct Core {
    std::deque<Seat*> queue;
    bool is_busy = false;
  };
  struct Seat : Host {
    Seat(Crowd& all, Blueprint plan, Core& own);

    ConnectionId dial(const SessionConfig& neighbor) override;
    bool adopt(ConnectionId /*id*/, const SessionConfig& /*neighbor*/) override { return true; }
    std::size_t write(ConnectionId id, Bytes bytes) override;
    void close(ConnectionId id) override { crowd.network_.close(crowd.network_.socket(id)); }
    ConnectionHealth health(ConnectionId id) override;
    void log(std::string_view /*line*/) override {}

    void wake(Instant due);
    // Returns how long it took.
    Duration take_turn();
    std::size_t serve(Socket& socket);

    Crowd& crowd;
    Blueprint blueprint;
    Core& core;
    Machine& machine;
    std::unique_ptr<Router> router;
    Instant wakes_at = never;
    bool is_queued = false;
  };

  void run_next(Core& core);
  void update_bfd(Cable& cable);

  World world_;
  Network network_{world_};
  Machines machines_;
  std::deque<Core> cores_;
  std::deque<Seat> seats_;
  Work work_;
};

}  // namespace kestrel::sim
