#pragma once

#include "sim/model/monitor.hpp"
#include "sim/world/host_network.hpp"
#include "sim/world/liar.hpp"

namespace kestrel::sim {

// How a machine treats its router.
struct Temper {
  Duration lag{};  // at most this passes before each turn of the event loop
  bool splits_bytes = false;
  std::optional<Duration> kernel_time;  // for each route; without it, the router has no [fib]
  Conduct conduct = Conduct::honest;
  std::optional<Order::Sizes> sizes;  // in place of the usual, so that small tables make waves
};

// Bugs that a test gives a router, unknown to its monitor, to see whether that notices them.
struct PlantedFaults {
  using OfBytes = std::function<void(RouterIndex neighbor, std::vector<std::uint8_t>&)>;

  std::function<void(Blueprint&)> in_settings;
  OfBytes in_reading;
  OfBytes in_writing;
};

// One machine with its router: the daemon's event loop, on simulated sockets.
class Node : private Host {
 public:
  Node(Witness& witness, const Identity& identity);

  // The configuration as edited. The router takes it up in its next turn.
  Blueprint& edit();
  [[nodiscard]] const Blueprint& blueprint() const { return edited_; }

  // As from a cache: it takes effect at once, and is no reload.
  void set_roas(std::set<Roa> roas);

  void start();
  // With a FIN the process dies; without, the whole machine.
  void crash(bool with_fin);
  void pause() { running_since_ = busy_since_ = never; }
  void resume();
  // Hands over to a new router, in no time. False if something is in the way.
  bool upgrade();
  void stall_kernel(Duration span);
  void poke() { wake(world_.now()); }
  // Acts as kestrelctl would, if the session is established.
  void operate(RouterIndex neighbor, const std::function<void(Neighbor&)>& action);
  // So do these, if the router runs. A lease of zero is none.
  void announce(const Prefix& prefix, const Communities& communities, Duration lease);
  void withdraw(const Prefix& prefix);
  void withdraw_all() {
    for (const auto& [prefix, announced] : std::map{loaded_.announced}) withdraw(prefix);
  }

  // The checks that do not wait for the router to be idle.
  void patrol() const;

  [[nodiscard]] bool is_alive() const { return router_ != nullptr; }
  [[nodiscard]] bool has_run_for(Duration span) const {
    return running_since_ <= world_.now() - span;
  }
  [[nodiscard]] Monitor& monitor() const { return *monitor_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] std::size_t socket_count() const { return machine_.sockets.size(); }

  Temper temper;
  PlantedFaults planted;

 private:
  ConnectionId dial(const SessionConfig& neighbor) override;
  bool adopt(ConnectionId /*id*/, const SessionConfig& /*neighbor*/) override { return true; }
  std::size_t write(ConnectionId id, Bytes bytes) override;
  void close(ConnectionId id) override;
  ConnectionHealth health(ConnectionId id) override;
  void log(std::string_view line) override;

  void set_up_router();
  void wake(Instant due);
  void take_turn();
  void finish_turn(bool had_input);
  void report_heartbeats();
  void tell_lies();
  void reload();
  void end_leases();
  [[nodiscard]] std::shared_ptr<const Config> config() const;
  std::size_t write_to(Socket& socket, Bytes bytes);
  void narrate_filters() const;
  bool serve(Socket& socket);
  bool read(Socket& socket);
  Socket& own_socket(ConnectionId id);

  Witness& witness_;
  World& world_;
  Machine& machine_;
  Blueprint edited_;
  Blueprint loaded_;
  bool is_edited_ = false;
  HostNetwork host_{edited_.self};
  std::unique_ptr<SlowKernel> kernel_;
  KernelTable* kernel_table_ = nullptr;
  std::shared_ptr<const RoaTable> roas_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<Monitor> monitor_;
  Tally tally_;
  Liar liar_{witness_, tally_};
  Instant running_since_ = never;
  Instant busy_since_ = never;
  Instant heartbeats_reported_at_;
  Duration worst_lag_{};
  Instant turn_at_ = never;
  unsigned turns_without_rest_ = 0;
};

}  // namespace kestrel::sim
