#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel::kernel {

// Keeps a NetworkView current from the kernel's notifications, and tells of what harms us.
//
// Linux changes some routes without a notification, so they are then listed again, on another
// thread. Notifications are acted on meanwhile, and applied once more to the finished listing.
class Watcher {
 public:
  struct Events {
    std::function<void(unsigned interface)> carrier_lost;  // the view still shows the link working
    std::function<void()> addresses_changed;
    // The rest happen only while routes are followed.
    std::function<void()> changed;
    std::function<void()> address_removed;  // at once, unlike the two above
    std::function<void(const Prefix&)>
        route_disturbed;                             // ours was removed, or a rival came or went
    std::function<void(NexthopId)> nexthop_removed;  // or overwritten
    std::function<void()> dead_ends_lost;  // our blackholes and unreachable routes may be gone
    std::function<void()> missed_some;     // anything of ours may be gone
  };

  // Without `fib`, only links and addresses are followed. `writer_port` marks our own changes.
  // `loop` must not run again once one that follows routes is destroyed.
  Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
          std::optional<std::uint32_t> writer_port, Events events);

  [[nodiscard]] bool follows_routes() const { return fib_.has_value(); }
  // Asks the driver, since a report of lost carrier can come when the link is long back.
  [[nodiscard]] bool has_carrier_now(unsigned interface) const;

 private:
  void read();
  void notice(const nlmsghdr& message);
  void notice_link(const nlmsghdr& message);
  void notice_address(const nlmsghdr& message);
  void notice_ipv6_loss(unsigned interface);
  void relist_links();
  void relist_routes_if_doubtful();
  void adopt_routes(NetworkView view, bool missed_some);

  EventLoop& loop_;
  NetworkView& view_;
  std::optional<FibConfig> fib_;
  Events events_;
  Netlink netlink_;
  // Kept open, since descriptors may have run out when they are needed.
  Netlink link_listing_;
  std::optional<Netlink> route_listing_;
  EventLoop::Watch watch_;
  bool addresses_have_changed_ = false;
  bool routes_are_doubtful_ = false;
  bool missed_some_ = false;
  bool is_listing_ = false;
  std::vector<std::vector<std::uint8_t>> since_listing_;  // the notifications, while it runs
  std::jthread route_lister_;
};

// The host as it is now, without the routes that `fib` makes ours. Blocks.
NetworkView list_host(const FibConfig& fib);

}  // namespace kestrel::kernel
