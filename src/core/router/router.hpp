#pragma once

#include <memory>
#include <vector>

#include "core/router/conditional_routes.hpp"
#include "core/router/historian.hpp"
#include "core/router/neighbor.hpp"
#include "core/router/reception.hpp"
#include "core/router/recovery.hpp"
#include "core/router/scheduler.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {

// One BGP router, without sockets, clock or threads. Its driver reports what happens on its
// connections, and calls run() afterwards and whenever run() last asked.
class Router {
 public:
  // The seed feeds hashing and jitter; the same seed and events give the same bytes.
  Router(std::shared_ptr<const Config> config, Host& host, std::uint64_t seed, Instant now);

  // Resets only the sessions that must renegotiate, and sends only differences.
  void reconfigure(std::shared_ptr<const Config> config, Instant now);
  // The same with the RPKI records that go with it, so that no route is judged by a mixture.
  void reconfigure(std::shared_ptr<const Config> config, std::shared_ptr<const RoaTable> roas,
                   Instant now);
  void set_roas(std::shared_ptr<const RoaTable> roas);
  // The routes that may do without RPKI records while those are awaited. Call decide() first, and
  // keep the result through a reload. It only reads the table, so it may fail for lack of memory.
  std::shared_ptr<const RoaTable> list_routes_in_use();
  // Call before anything else. The driver moves the table's batches to the kernel and back.
  KernelTable& use_kernel_table(const NetworkView& view, const FibConfig& fib);
  // Call next, if packets have been forwarded since an earlier run stopped.
  void begin_recovery(Instant now);
  // For [[originate]]. Call it whenever the host changes; a reload looks at the same view again.
  void follow_host(const NetworkView& host);
  // Before a stop that will not keep forwarding: no neighbor is then to keep our routes.
  void forgo_restart() { parts_.forgoes_restart = true; }
  // Asks every neighbor to prefer other routes to ours (RFC 8326), for good.
  void announce_departure(Instant now);
  // Closes every session for good, and tells each neighbor that is not to keep our routes.
  void shut_down(std::string_view message, Instant now);

  void accepted(ConnectionId id, const Link& link, Instant now);
  // A router is at that link-local address. True if that is news of an unnumbered neighbor.
  bool sighted(const std::string& interface, const Address& address, Instant now);
  void connected(ConnectionId id, const Link& link, Instant now);
  void received(ConnectionId id, Bytes bytes, Instant now);
  // The same for a few milliseconds' work, and returns how many bytes that took, perhaps none. The
  // rest must come next on that connection.
  std::size_t receive_step(ConnectionId id, Bytes bytes, Instant now);
  void writable(ConnectionId id, Instant now);
  void closed(ConnectionId id, std::string_view reason, Instant now);

  // Runs the timers, one slice of table work and one round of output. Says when to call again,
  // which is `now` while there is more to do.
  Instant run(Instant now);
  // A driver that shares its processors tells this how long it has waited for them.
  Crowding& crowding() { return parts_.rib.exporter().waits().crowding(); }
  void set_order_sizes(Order::Sizes sizes) { parts_.rib.exporter().order().set_sizes(sizes); }

  // No input, decision or output is pending.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool is_recovering() const { return recovery_.has_value(); }
  [[nodiscard]] const Config& config() const { return *parts_.settings.config; }
  [[nodiscard]] const RouterSettings& settings() const { return parts_.settings; }
  // Call before reading the selection between two runs: a catalog's new offers may be undecided.
  void decide() { parts_.rib.decide(); }
  [[nodiscard]] Selection selection() const { return Selection{parts_.rib.table()}; }
  // Until this is false, the selection shows routes of a lost neighbor.
  [[nodiscard]] bool has_dead_routes() const { return parts_.rib.has_dead_routes(); }
  // Like is_settled(), but whatever the sockets hold.
  [[nodiscard]] bool is_table_settled() const { return parts_.rib.is_settled(); }
  // Asks each iBGP neighbor that takes catalogs to say when it has acted on all that it has heard.
  void start_sync();
  [[nodiscard]] bool is_synced() const;
  [[nodiscard]] std::size_t route_count() const {
    return parts_.rib.installer().feed().installed_count();
  }
  [[nodiscard]] std::size_t route_count(Family family) const {
    return parts_.rib.installer().feed().installed_count(family);
  }
  [[nodiscard]] std::uint64_t change_count() const {
    return parts_.rib.installer().feed().change_count();
  }
  [[nodiscard]] const ChangeLog& change_log() const { return historian_.log(); }
  void clear_history() { historian_.start_afresh(now_); }
  void shorten_history() { historian_.give_back_memory(); }
  [[nodiscard]] const ImportProfile& import_profile(Slot slot) const {
    return parts_.rib.import_profile(slot);
  }
  [[nodiscard]] const Exporter& output() const { return parts_.rib.exporter(); }
  // Null unless the neighbor gets other routes than the installed one.
  [[nodiscard]] const PathSender* path_sender(Slot slot) const {
    return parts_.rib.path_senders().find(slot);
  }
  [[nodiscard]] const Originator& originator() const { return parts_.rib.originator(); }
  [[nodiscard]] LiveRoutes& live_routes() { return parts_.rib.originator().live(); }
  [[nodiscard]] ConditionalRoutes& conditional_routes() { return conditional_; }
  [[nodiscard]] const ConditionalRoutes& conditional_routes() const { return conditional_; }
  // Null until FlowSpec is first used.
  [[nodiscard]] FlowRouter* flows() const { return parts_.flows.get(); }
  FlowRouter& use_flows();
  // Null unless follow_host() has been called.
  [[nodiscard]] const NetworkView* host_view() const { return host_view_; }
  // Null without [fib].
  [[nodiscard]] const KernelTable* kernel() const { return parts_.rib.kernel(); }
  void resend(Slot slot, Family family);
  // True if any client's export rules may have changed.
  bool follow_default_exits(bool has_host_changed = false);
  // For handovers, tests and checkers.
  [[nodiscard]] Rib& rib() { return parts_.rib; }
  [[nodiscard]] const Rib& rib() const { return parts_.rib; }
  [[nodiscard]] RecentLosses& losses() { return parts_.losses; }
  [[nodiscard]] const RecentLosses& losses() const { return parts_.losses; }
  [[nodiscard]] LossFlood& flood() { return parts_.flood; }
  // In the order of the configuration. A reload may destroy any of them, and one from a range may
  // go whenever it is down.
  [[nodiscard]] const Roster::Neighbors& neighbors() const { return roster_.all(); }
  [[nodiscard]] Roster& roster() { return roster_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] Neighbor* find_neighbor(std::string_view name) const;
  [[nodiscard]] Neighbor* neighbor_at(Slot slot) const { return roster_.at(slot); }

  // The time of the latest call; call set_time() before acting on a neighbor directly.
  [[nodiscard]] Instant time() const { return now_; }
  void set_time(Instant now);
  void add_observer(NeighborObserver& observer) { parts_.observers.push_back(&observer); }
  void remove_observer(NeighborObserver& observer) { std::erase(parts_.observers, &observer); }
  // Gives the prefix an id, even if nobody offers it, which an observer can then keep in use.
  // `PrefixIndex::absent` if the table is full.
  PrefixId reserve_id(const Prefix& prefix) { return parts_.rib.reserve_id(prefix); }
  void add_table_observer(TableObserver& observer) { parts_.rib.add_observer(observer); }
  void remove_table_observer(TableObserver& observer) { parts_.rib.remove_observer(observer); }

 private:
  [[nodiscard]] Neighbor* owner_of(ConnectionId id) const;
  void store_roas(std::shared_ptr<const RoaTable> roas);
  void follow_forwarding(const NetworkView& host);
  void run_timers(Instant now);
  void spread_losses(Instant now);
  void recover(Instant now);
  Instant answer_syncs(Instant now);
  void answer_returning(Instant now);
  void note_round_trip(const Neighbor& neighbor);

  RouterParts parts_;
  Roster roster_;
  Reception reception_;
  Scheduler scheduler_{parts_, roster_};
  Historian historian_{*this};
  ConditionalRoutes conditional_;
  const NetworkView* host_view_ = nullptr;
  std::optional<Recovery> recovery_;
  Instant recovery_due_ = never;
  Instant now_;
  Duration worst_round_trip_{};
  Instant next_survey_;  // of all round trips, so that the worst can fall
};

}  // namespace kestrel
