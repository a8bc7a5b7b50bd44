#pragma once

#include <future>
#include <optional>

#include "core/router/warm_up.hpp"
#include "shell/kestreld/link_lookup.hpp"
#include "shell/kestreld/next_hop_search.hpp"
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

  // For a handover, those of the host's other routes. Nothing for any other start.
  using Handover = std::optional<kernel::RouteProtocols>;

  // With [fib], first removes whatever an earlier run left, or adopts it after a graceful restart
  // or a handover. Keeps `view` and each session's link current.
  KernelLink(EventLoop& loop, Router& router, NetworkView& view, LinkLookup& links, Events events,
             const Handover& handover = {});

  // Starts watching if `config` needs it.
  void configure(const Config& config, const kernel::RouteProtocols& expected = {});
  // Before a handover, in which no lock shows that they are in use.
  void tag_routes() const;
  // After a handover: call these before the routes are loaded, before they are decided, and
  // afterwards.
  void follow_roster();
  enum class Found : std::uint8_t { routes, nothing, unusable };
  Found adopt_routes();
  void drop_leftovers();
  // Call once that has been committed. Nobody was told of a carrier that was lost in the pause.
  void end_sessions_without_carrier();
  [[nodiscard]] bool is_warming_up() const { return warm_up_.has_value(); }
  // Hands the kernel whatever it has room for.
  void write();
  // Nothing is written while it is held. Null without [fib].
  std::mutex* pause() { return writer_ ? &writer_->pause() : nullptr; }
  // Removes our routes, unless the next start is to adopt them. The loop must not run again.
  void stop(bool keeps_forwarding);

 private:
  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& /*neighbor*/) override {}
  void take_over_kernel(const FibConfig& fib, const Handover& handover);
  void watch_gateways();
  void host_changed();
  void carrier_lost(unsigned interface);
  void carrier_found(unsigned interface);
  [[nodiscard]] bool is_lost_with(unsigned interface, Neighbor& neighbor);
  void follow_sessions();
  void follow_session(Neighbor& neighbor, Connection& connection);
  void note_move(Neighbor& neighbor, Connection& connection);
  void renew_next_hops();
  void renew_next_hops(Neighbor& neighbor, Connection& connection);
  void warm_up();
  void tag_links(KernelBatch& batch);
  void review_link_tags();
  void tag_if_blank();

  EventLoop& loop_;
  Router& router_;
  NetworkView& view_;
  LinkLookup& links_;
  Events events_;
  KernelTable* table_ = nullptr;
  std::uint64_t roster_revision_ = 0;  // whose neighbors the table knows
  std::uint64_t leases_begun_ = 0;     // when next hops were last renewed for that
  // For the blank tag of name_tag.hpp.
  bool has_had_routes_ = false;
  bool has_blank_tag_ = false;
  Instant earlier_routes_expire_ = Clock::now() + own_restart_time;  // at our neighbors
  std::set<LinkKey> used_links_;                                     // by our gateways
  std::vector<LinkKey> untagged_links_;                              // of those
  std::set<unsigned> gateway_links_;  // the indexes of those of this run, tagged or not
  bool must_review_link_tags_ = false;
  bool must_renew_next_hops_ = false;
  std::optional<kernel::Ownership> ownership_;
  std::future<std::unique_ptr<Inheritance>> listing_;
  std::unique_ptr<kernel::WriterThread> writer_;
  std::unique_ptr<kernel::Watcher> watcher_;
  std::optional<kernel::Sampler> gateway_news_;  // during a graceful restart
  std::optional<NextHopSearch> next_hop_search_;
  std::optional<WarmUp> warm_up_;
  EventLoop::Timer warm_up_timer_{loop_, [this] { warm_up(); }};
};

// Removes the routes and nexthops that are ours, and logs how many there were.
void clean_kernel(const kernel::Ownership& ownership);

}  // namespace kestrel
