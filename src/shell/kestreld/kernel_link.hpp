#pragma once

#include <optional>

#include "core/router/warm_up.hpp"
#include "shell/kestreld/link_lookup.hpp"
#include "shell/netlink/ownership.hpp"
#include "shell/netlink/watcher.hpp"
#include "shell/netlink/writer_thread.hpp"

namespace kestrel {

// Joins a Router to Linux: lost carriers end sessions, and with [fib] its routes are installed.
class KernelLink : private NeighborObserver {
 public:
  struct Events {
    std::function<void()> sessions_moved;
    std::function<void()> addresses_changed;
  };

  // With [fib], first removes whatever an earlier run left. Keeps `view` and each session's link
  // current.
  KernelLink(EventLoop& loop, Router& router, NetworkView& view, LinkLookup& links, Events events);

  // Starts watching if `config` needs it.
  void configure(const Config& config);
  // Hands the kernel whatever it has room for.
  void write();
  // Removes our routes. The loop must not run again.
  void stop();

 private:
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& /*neighbor*/) override {}
  void host_changed();
  void carrier_lost(unsigned interface);
  [[nodiscard]] bool is_lost_with(unsigned interface, Neighbor& neighbor);
  void follow_sessions();
  void follow_session(Neighbor& neighbor, Connection& connection);
  void note_move(Neighbor& neighbor, Connection& connection);
  void renew_next_hops();
  void renew_next_hops(Neighbor& neighbor, Connection& connection);
  void follow_roster();
  void warm_up();

  EventLoop& loop_;
  Router& router_;
  NetworkView& view_;
  LinkLookup& links_;
  Events events_;
  KernelTable* table_ = nullptr;
  std::uint64_t roster_revision_ = 0;  // whose neighbors the table knows
  std::uint64_t leases_begun_ = 0;     // when next hops were last renewed for that
  bool must_renew_next_hops_ = false;
  std::optional<kernel::Ownership> ownership_;
  std::unique_ptr<kernel::WriterThread> writer_;
  std::unique_ptr<kernel::Watcher> watcher_;
  std::optional<WarmUp> warm_up_;
  EventLoop::Timer warm_up_timer_{loop_, [this] { warm_up(); }};
};

// Removes the routes and nexthops that are ours, and logs how many there were.
void clean_kernel(const kernel::Ownership& ownership);

}  // namespace kestrel
