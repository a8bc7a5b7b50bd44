#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/netlink/listing.hpp"
#include "shell/netlink/sampler.hpp"
#include "shell/netlink/writer_thread.hpp"

namespace kestrel::kernel {

// Keeps a NetworkView current from the kernel's notifications, and tells of what harms us.
//
// Linux changes some routes without a notification, so they are then listed again, on another
// thread. Notifications are acted on meanwhile, and applied once more to the finished listing.
//
// A listing may lack IPv6 routes that are there. So one that it lacks stays until a *check*, a
// listing with our writer paused, lacks it too. If others spoil the checks, all of three must.
class Watcher {
 public:
  struct Events {
    std::function<void(unsigned interface)> carrier_lost;  // the view still shows the link working
    std::function<void(unsigned interface)> carrier_found;
    std::function<void()> addresses_changed;
    std::function<void()> ways_changed;  // a route or a rule did, of any table, a moment ago
    // The rest happen only while routes are followed.
    std::function<void()> changed;
    std::function<void(const LinkAddress&)> address_removed;  // at once, unlike the two above
    std::function<void(const Prefix&)>
        route_disturbed;                             // ours was removed, or a rival came or went
    std::function<void(NexthopId)> nexthop_removed;  // or overwritten
    std::function<void()> dead_ends_lost;  // our blackholes and unreachable routes may be gone
    std::function<void()> missed_some;     // anything of ours may be gone
    std::function<void(Family)> removals_missed;  // too many of our routes went to name them
    std::function<void()> callers_way_lost;       // a route of their table was removed, or its rule
  };

  // Without `fib`, only links and addresses are followed. `writer` may be null.
  // `loop` must not run again once one that follows routes is destroyed.
  // If any protocols are `expected`, it waits only for their routes, and lists the others later.
  Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
          WriterThread* writer, Events events, const RouteProtocols& expected = {});

  [[nodiscard]] bool follows_routes() const { return fib_.has_value(); }
  // Asks the driver, since a report of lost carrier can come when the link is long back.
  [[nodiscard]] bool has_carrier_now(unsigned interface) const;

 private:
  struct Listing {
    bool missed_some = false;
    bool pauses_writer = false;
    bool is_only_check = false;
  };

  void follow_routes(const RouteProtocols& expected);
  [[nodiscard]] std::uint32_t writer_port() const;
  void filter_for(const NetworkView& view);
  void read();
  void take_notifications();
  void notice_setting(const nlmsghdr& message);
  void notice_route(const nlmsghdr& message);
  void follow_removals(Family family);
  void notice(const nlmsghdr& message);
  [[nodiscard]] bool may_be_in_multipath(unsigned interface) const;
  void notice_link(const nlmsghdr& message);
  void notice_address(const nlmsghdr& message);
  void notice_ipv6_loss(unsigned interface);
  void settle_contests();
  void plan_look_at_lifetimes();
  void look_at_lifetimes();
  void relist_links();
  void relist_routes_if_doubtful();
  void adopt_routes(NetworkView view, Listing listing);
  void keep_unconfirmed_routes(NetworkView& view, bool is_only_check);

  EventLoop& loop_;
  NetworkView& view_;
  std::optional<FibConfig> fib_;
  WriterThread* writer_;
  Events events_;
  Netlink netlink_;
  // Kept open, since descriptors may have run out when they are needed.
  Netlink link_listing_;
  std::optional<Netlink> route_listing_;
  EventLoop::Watch watch_;
  bool addresses_have_changed_ = false;
  bool has_link_changed_vrf_ = false;
  bool routes_are_doubtful_ = false;
  bool missed_some_ = false;
  bool is_listing_ = false;
  std::vector<std::vector<std::uint8_t>> since_listing_;  // the notifications, while it runs
  std::set<Prefix> mistakable_;   // whose notifications must not be applied twice, meanwhile
  std::set<Prefix> unconfirmed_;  // with a route that every listing since the doubt has lacked
  std::set<Prefix> contested_;    // for which Linux is to be asked what it picks
  bool must_find_contests_ = true;
  unsigned checks_left_ = 0;
  bool may_lack_routes_ = false;  // the view, so that checks go on even if none is unconfirmed
  EventLoop::Timer ways_timer_{loop_, [this] { events_.ways_changed(); }};
  EventLoop::Timer expiry_timer_{loop_, [this] {
                                   routes_are_doubtful_ = true;
                                   relist_routes_if_doubtful();
                                 }};
  EventLoop::Timer lifetime_timer_{loop_, [this] { look_at_lifetimes(); }};
  bool will_look_at_lifetimes_ = false;
  Instant listed_at_;
  Sampler ways_;
  PerFamily<std::optional<Sampler>> removals_;
  std::set<Family> flooded_;  // whose removals have not all been read
  EventLoop::Timer flood_timer_{loop_, [this] {
                                  for (const Family family : std::exchange(flooded_, {}))
                                    events_.removals_missed(family);
                                }};
  std::jthread route_lister_;
  std::jthread lifetime_lister_;
};

// The host as it is now, without the routes that `fib` makes ours. Blocks.
NetworkView list_host(const FibConfig& fib);

}  // namespace kestrel::kernel
