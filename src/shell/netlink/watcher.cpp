#include "shell/netlink/watcher.hpp"

#include <linux/ethtool.h>
#include <linux/if.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <utility>

#include "shell/io/background.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/noise_filter.hpp"
#include "shell/netlink/route_query.hpp"

namespace kestrel::kernel {
namespace {

constexpr int reads_per_turn = 256;
constexpr int receive_buffer = 4 << 20;  // a limit, not an allocation
constexpr std::array route_groups{RTNLGRP_IPV4_ROUTE,  RTNLGRP_IPV6_ROUTE, RTNLGRP_NEXTHOP,
                                  RTNLGRP_IPV4_RULE,   RTNLGRP_IPV6_RULE,  RTNLGRP_IPV4_NETCONF,
                                  RTNLGRP_IPV6_NETCONF};
// One command may change several routes, and what holds in between must not move a session.
constexpr Duration time_to_settle = Milliseconds{50};
constexpr Duration rest_between_ways = Milliseconds{250};
constexpr Duration rest_between_expiries = Seconds{1};
constexpr unsigned most_checks = 3;
constexpr Duration rest_between_removals = Milliseconds{100};
constexpr Duration longest_flood = Seconds{2};  // and the repair that it belongs to

bool replaces_nexthop(const nlmsghdr& message) {
  return message.nlmsg_type == RTM_NEWNEXTHOP && (message.nlmsg_flags & NLM_F_REPLACE) != 0;
}

bool may_remove_ipv6_routes(const nlmsghdr& message) {
  if (message.nlmsg_type != RTM_DELROUTE) return message.nlmsg_type != RTM_NEWROUTE;
  const std::optional<RouteMessage> read = read_route(message);
  return !read || read->route.prefix.family() == Family::ipv6;
}

// The prefix on whose behalf we would have written this route.
Prefix owner_of(const OtherRoute& route) {
  const bool is_half = route.metric == auxiliary_metric && route.prefix.length() > 0;
  return {route.prefix.address(), route.prefix.length() - (is_half ? 1 : 0)};
}

}  // namespace

NetworkView list_host(const FibConfig& fib) {
  Netlink netlink;
  return list_everything(netlink, fib);
}

Watcher::Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
                 WriterThread* writer, Events events, const RouteProtocols& expected)
    : loop_{loop},
      view_{view},
      fib_{fib},
      writer_{writer},
      events_{std::move(events)},
      watch_{loop, netlink_.descriptor(), EPOLLIN, [this](std::uint32_t) { read(); }},
      ways_{loop, rest_between_ways, [](const nlmsghdr&) {},
            [this](bool) { ways_timer_.set(Clock::now() + time_to_settle); }} {
  ignore_noise(ways_.netlink().descriptor(), writer_port(), fib.value_or(FibConfig{}), {});
  for (const int group : route_groups) ways_.netlink().subscribe(group);
  for (const int group : {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR}) {
    netlink_.subscribe(group);
  }
  if (fib) {
    follow_routes(expected);
  } else {
    view_ = list_links(link_listing_);
  }
}

void Watcher::follow_routes(const RouteProtocols& expected) {
  set_option(netlink_.descriptor(), SOL_SOCKET, SO_RCVBUF, receive_buffer);
  filter_for(NetworkView{fib_->table});
  for (const int group : route_groups) netlink_.subscribe(group);
  if (writer_ != nullptr) {
    for (const Family family : all_families) follow_removals(family);
  }
  view_ = list_everything(route_listing_.emplace(), *fib_,
                          {std::bind_front(&Watcher::filter_for, this), nullptr, expected});
  pollfd news{.fd = netlink_.descriptor(), .events = POLLIN};
  routes_are_doubtful_ = may_lack_routes_ = poll(&news, 1, 0) > 0;
  settle_contests();
  expiry_timer_.set(expected.empty() ? view_.next_expiry() : Clock::now());
  plan_look_at_lifetimes();
}

void Watcher::plan_look_at_lifetimes() {
  if (!view_.expiring_protocols().empty() && !std::exchange(will_look_at_lifetimes_, true))
    lifetime_timer_.set(Clock::now() + rest_between_expiries);
}

void Watcher::look_at_lifetimes() {
  lifetime_lister_ = run_in_background([this, protocols = view_.expiring_protocols()] {
    loop_.post([this, expiry = find_next_expiry(protocols)] {
      lifetime_lister_ = {};
      will_look_at_lifetimes_ = false;
      view_.note_expiry(expiry);
      relist_routes_if_doubtful();
    });
  });
}

// No message comes from our own port, whereas 0 is the kernel's.
std::uint32_t Watcher::writer_port() const {
  return writer_ != nullptr ? writer_->port() : netlink_.port();
}

void Watcher::filter_for(const NetworkView& view) {
  std::set<std::uint32_t> tables = view.tables();
  tables.insert(callers_table_for(fib_->table));
  ignore_noise(netlink_.descriptor(), writer_port(), *fib_, tables);
}

bool Watcher::has_carrier_now(unsigned interface) const {
  ethtool_value link{.cmd = ETHTOOL_GLINK};
  // By its index, since a new link may have taken its name.
  ifreq request{};
  request.ifr_ifindex = static_cast<int>(interface);
  if (ioctl(netlink_.descriptor(), SIOCGIFNAME, &request) != 0) return false;
  request.ifr_data = reinterpret_cast<char*>(&link);
  return ioctl(netlink_.descriptor(), SIOCETHTOOL, &request) == 0 && link.data != 0;
}

void Watcher::read() {
  take_notifications();
  if (!fib_) return;
  settle_contests();
  events_.changed();
  relist_routes_if_doubtful();
}

void Watcher::take_notifications() {
  const MessageHandler handler = [this](const nlmsghdr& message) { notice(message); };
  Netlink::Read result = Netlink::Read::messages;
  for (int reads = 0; reads < reads_per_turn && result == Netlink::Read::messages; ++reads) {
    result = netlink_.read(handler);
  }
  if (result == Netlink::Read::overrun) {
    while (netlink_.read(handler) != Netlink::Read::nothing) {
      // What is still queued is older than the gap, so it must not be applied to the new view.
    }
    relist_links();
    routes_are_doubtful_ = missed_some_ = may_lack_routes_ = true;
  }
  if (std::exchange(has_link_changed_vrf_, false)) relist_links();
  if (std::exchange(addresses_have_changed_, false)) events_.addresses_changed();
}

void Watcher::notice(const nlmsghdr& message) {
  const unsigned type = message.nlmsg_type;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) notice_link(message);
  if (type == RTM_NEWADDR || type == RTM_DELADDR) notice_address(message);
  notice_setting(message);
  if (const std::optional<Prefix> mistakable = record(view_, message, fib_)) {
    routes_are_doubtful_ = true;
    if (is_listing_) mistakable_.insert(*mistakable);
  }
  if (!fib_) return;
  if (const auto address = type == RTM_DELADDR ? read_address(message) : std::nullopt)
    events_.address_removed(*address);
  if (const unsigned link = link_losing_ipv6(message)) notice_ipv6_loss(link);
  if (is_listing_) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(&message);
    since_listing_.emplace_back(bytes, bytes + message.nlmsg_len);
  }
  if (type == RTM_DELNEXTHOP || replaces_nexthop(message))
    events_.nexthop_removed(read_nexthop(message).id);
  if (type == RTM_NEWROUTE || type == RTM_DELROUTE) notice_route(message);
}

// Changes to what routes mean, of which Linux reports no route.
void Watcher::notice_setting(const nlmsghdr& message) {
  const unsigned type = message.nlmsg_type;
  // A route on a blackhole object takes that type, and is not always reported again.
  routes_are_doubtful_ |= replaces_nexthop(message) && (read_nexthop(message).nexthop.discards ||
                                                        view_.has_discarding_nexthop());
  if (const auto rule =
          type == RTM_NEWRULE || type == RTM_DELRULE ? read_rule(message) : std::nullopt) {
    routes_are_doubtful_ |= view_.heeds(*rule);
    if (type == RTM_DELRULE && fib_ && rule->target == callers_table_for(fib_->table))
      events_.callers_way_lost();
  }
  if (const auto setting = type == RTM_NEWNETCONF ? read_linkdown_setting(message) : std::nullopt) {
    if (!view_.set_skips_dead_routes(setting->family, setting->interface, setting->is_on)) return;
    must_find_contests_ = true;
    routes_are_doubtful_ |=
        setting->interface == NetworkView::all_links || may_be_in_multipath(setting->interface);
  }
}

void Watcher::notice_route(const nlmsghdr& message) {
  const std::optional<RouteMessage> read = read_route(message);
  if (!read) return;
  // What lay between the paths of an IPv6 route may now come first.
  if (message.nlmsg_type == RTM_DELROUTE && read->route.prefix.family() == Family::ipv6 &&
      view_.has_route(read->route.prefix, read->route.table, read->route.metric))
    contested_.insert(read->route.prefix);
  if (message.nlmsg_type == RTM_DELROUTE && read->route.table == callers_table_for(fib_->table))
    events_.callers_way_lost();
  if (read->route.table != fib_->table) return;
  const bool has_our_metric = read->route.metric == fib_->metric_for(read->route.prefix.family());
  // Another daemon's route at one of our fixed metrics may have stood in for ours.
  const bool was_shared =
      message.nlmsg_type == RTM_DELROUTE && read->route.metric >= unreachable_metric;
  if (is_ours(read->route, *fib_) || has_our_metric || was_shared)
    events_.route_disturbed(owner_of(read->route));
}

// Most are of routes that went with their nexthop. Writing one of those again does no harm. Among
// those that a flood hides, any may be one that is still wanted.
void Watcher::follow_removals(Family family) {
  const auto notice = [this](const nlmsghdr& message) {
    if (const auto read = read_route(message)) events_.route_disturbed(owner_of(read->route));
  };
  const auto end = [this, family](bool is_complete) {
    if (!is_complete && flooded_.insert(family).second)
      flood_timer_.set(Clock::now() + longest_flood);
  };
  Netlink& netlink = removals_[family].emplace(loop_, rest_between_removals, notice, end).netlink();
  pass_only_anonymous_removals(netlink.descriptor(), *fib_);
  netlink.subscribe(family == Family::ipv4 ? RTNLGRP_IPV4_ROUTE : RTNLGRP_IPV6_ROUTE);
}

// A listing that is under way may bring routes that the view lacks.
bool Watcher::may_be_in_multipath(unsigned interface) const {
  return view_.may_be_in_multipath(interface) || (is_listing_ && may_lack_routes_);
}

void Watcher::notice_link(const nlmsghdr& message) {
  const std::optional<Interface> link = read_link(message);
  if (!link) return;
  const bool exists = message.nlmsg_type == RTM_NEWLINK;
  must_find_contests_ = true;
  // Its IPv4 addresses move with it, without a word.
  if (const auto known = view_.links().find(link->index); known != view_.links().end())
    has_link_changed_vrf_ |= known->second.vrf_table != link->vrf_table;
  if (!(exists && link->carrier) && view_.has_carrier(link->index))
    events_.carrier_lost(link->index);
  if (exists && link->carrier && !view_.has_carrier(link->index))
    events_.carrier_found(link->index);
  if (fib_ && link->index == loopback_index) notice_ipv6_loss(link->index);  // it may lack ::1
  // Without a word, a link that comes up revives the paths of multipath routes. One that goes down
  // may take the last of them, and one that is deleted takes all.
  if (!may_be_in_multipath(link->index)) return;
  if (!exists || link->up != view_.is_up(link->index)) routes_are_doubtful_ = true;
  if (exists && link->carrier && !view_.has_carrier(link->index)) routes_are_doubtful_ = true;
}

// IPv4 routes go without a word with their source or their link's last address, and a link's first
// address revives paths.
void Watcher::notice_address(const nlmsghdr& message) {
  addresses_have_changed_ = true;
  const std::optional<LinkAddress> address = read_address(message);
  if (!address || address->local.family() != Family::ipv4) return;
  const unsigned link = address->interface;
  if (message.nlmsg_type == RTM_NEWADDR) {
    routes_are_doubtful_ |= may_be_in_multipath(link) && !view_.has_address_of(Family::ipv4, link);
    return;
  }
  // The address's own routes are removed with a notification.
  const auto depends_on_it = [&](const OtherRoute& route) {
    return route.source == address->local &&
           (route.protocol != RTPROT_KERNEL || route.gateway.interface != link);
  };
  routes_are_doubtful_ |= may_be_in_multipath(link) || is_listing_ ||
                          std::ranges::any_of(view_.routes(), depends_on_it);
}

// A link may have lost IPv6: by going down, by `disable_ipv6` or by too small an MTU. Its routes
// then go, without a word under `skip_notify_on_dev_down`. The view drops those of a link that is
// down by itself. Those that lead nowhere hang on the loopback.
void Watcher::notice_ipv6_loss(unsigned interface) {
  routes_are_doubtful_ |= view_.is_up(interface) || interface == loopback_index;
  if (interface == loopback_index) events_.dead_ends_lost();
}

void Watcher::settle_contests() {
  if (std::exchange(must_find_contests_, false)) contested_.merge(view_.contested_prefixes());
  const NetworkView::Question ask = [this](const Address& address) {
    std::vector<OtherRoute> paths = route_picked_for(link_listing_, address);
    return paths.empty() || !is_ours(paths.front(), *fib_) ? std::optional{std::move(paths)}
                                                           : std::nullopt;
  };
  for (const Prefix& prefix : std::exchange(contested_, {})) view_.settle_contest(prefix, ask);
}

void Watcher::relist_links() {
  NetworkView view = list_links(link_listing_, fib_ ? fib_->table : main_table);
  for (const unsigned link : view_.links_with_carrier()) {
    if (!view.has_carrier(link)) events_.carrier_lost(link);
  }
  view_.take_links_from(std::move(view));
  addresses_have_changed_ = true;
}

void Watcher::relist_routes_if_doubtful() {
  plan_look_at_lifetimes();
  if (is_listing_) return;
  if (!routes_are_doubtful_ && checks_left_ == 0) {
    expiry_timer_.set(std::max(view_.next_expiry(), listed_at_ + rest_between_expiries));
    return;
  }
  expiry_timer_.set(never);
  is_listing_ = true;
  const Listing listing{.missed_some = std::exchange(missed_some_, false),
                        .pauses_writer = checks_left_ > 0 || may_lack_routes_ || writer_ == nullptr,
                        .is_only_check = !std::exchange(routes_are_doubtful_, false)};
  route_lister_ = run_in_background([this, listing] {
    const ListingAids aids{
        std::bind_front(&Watcher::filter_for, this),
        listing.pauses_writer && writer_ != nullptr ? &writer_->pause() : nullptr};
    loop_.post([this, listing, view = list_everything(*route_listing_, *fib_, aids)] {
      adopt_routes(view, listing);
    });
  });
}

// Applying a notification that the listing has already seen is harmless, if it cannot be mistaken.
void Watcher::adopt_routes(NetworkView view, Listing listing) {
  route_lister_ = {};
  take_notifications();
  is_listing_ = false;
  listed_at_ = Clock::now();
  bool is_whole = listing.pauses_writer && !missed_some_;
  for (const std::vector<std::uint8_t>& bytes : std::exchange(since_listing_, {})) {
    const auto& message = *reinterpret_cast<const nlmsghdr*>(bytes.data());
    routes_are_doubtful_ |= record(view, message, fib_).has_value();
    is_whole = is_whole && !may_remove_ipv6_routes(message);
  }
  for (const Prefix& prefix : std::exchange(mistakable_, {})) view.copy_routes_from(view_, prefix);
  if (is_whole) {
    checks_left_ = 0;
  } else {
    keep_unconfirmed_routes(view, listing.is_only_check);
  }
  if (checks_left_ == 0) may_lack_routes_ = missed_some_;
  view_.take_routes_from(std::move(view));
  must_find_contests_ = true;
  settle_contests();
  events_.changed();
  if (listing.missed_some) events_.missed_some();
  relist_routes_if_doubtful();
}

void Watcher::keep_unconfirmed_routes(NetworkView& view, bool is_only_check) {
  checks_left_ = is_only_check ? checks_left_ - 1 : most_checks;
  const std::set<Prefix> before = std::exchange(unconfirmed_, {});
  for (const OtherRoute& route : view_.routes()) {
    if (route.prefix.family() != Family::ipv6 || !view.reads_table(route.table) ||
        view.has_path(route)) {
      continue;
    }
    const bool was_always_missing = !is_only_check || before.contains(route.prefix);
    if (was_always_missing) unconfirmed_.insert(route.prefix);
    if (!was_always_missing || checks_left_ > 0) view.add_route(route);
  }
  if (unconfirmed_.empty() && !may_lack_routes_) checks_left_ = 0;
}

}  // namespace kestrel::kernel
