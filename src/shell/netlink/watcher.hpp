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
class Watcher {
 public:
  struct Events {
    std::function<void(unsigned interface)> carrier_lost;  // the view still shows the link working
    std::function<void()> addresses_changed;
    // The rest happen only with a kernel table.
    std::function<void()> changed;
    std::function<void(const Prefix&)> route_disturbed;  // ours was removed, or has a rival
    std::function<void(NexthopId)> nexthop_removed;
    std::function<void()> missed_some;  // anything of ours may be gone
  };

  // Without `fib`, only links and addresses are followed. `writer_port` marks our own changes.
  // `loop` must not run again once this is destroyed.
  Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
          std::uint32_t writer_port, Events events);

  // Asks the driver, since a report of lost carrier can come when the link is long back.
  [[nodiscard]] bool has_carrier_now(unsigned interface) const;

 private:
  void read();
  void notice(const nlmsghdr& message);
  void reread(bool missed_some);
  void adopt(NetworkView view, bool missed_some);

  EventLoop& loop_;
  NetworkView& view_;
  std::optional<FibConfig> fib_;
  Events events_;
  Netlink netlink_;
  Netlink listing_;  // kept open, since descriptors may have run out when it is needed
  EventLoop::Watch watch_;
  bool view_is_doubtful_ = false;
  bool is_rereading_ = false;
  std::jthread rereader_;
};

}  // namespace kestrel::kernel
