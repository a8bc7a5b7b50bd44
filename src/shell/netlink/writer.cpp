#include "shell/netlink/writer.hpp"

#include <linux/fib_rules.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <utility>

#include "core/fib/nexthop_ids.hpp"
#include "shell/io/socket_address.hpp"

namespace kestrel::kernel {
namespace {

constexpr std::uint16_t only_create = NLM_F_CREATE | NLM_F_EXCL;
constexpr std::uint16_t create_or_replace = NLM_F_CREATE | NLM_F_REPLACE;

bool has_object(const RouteRequest& route) {
  return route.via != no_nexthop && route.via != discard_nexthop && route.via != inline_nexthop;
}

// We know a gateway's link, and the kernel's own search would miss a device route of global scope.
// But Linux 6.1 takes our word for an IPv6 one only if the longest match for it is on that link
// too. Its own search keeps to the link, and so gets past a dead or a learned route.
bool may_pass_a_search(const Gateway& gateway, int error) {
  return error == EINVAL && gateway.address.family() == Family::ipv6;
}

bool was_gone_already(const RouteRequest& route, int error) {
  return route.action == RouteRequest::Action::remove && error == ESRCH;
}

std::uint8_t type_of(const RouteRequest& route) {
  if (route.via == no_nexthop) return route.yields ? RTN_THROW : RTN_UNREACHABLE;
  return route.via == discard_nexthop ? RTN_BLACKHOLE : RTN_UNICAST;
}

bool is_dead_end(const RouteRequest& route) {
  return route.action != RouteRequest::Action::remove && type_of(route) != RTN_UNICAST &&
         type_of(route) != RTN_THROW;
}

std::size_t kind_of_dead_end(const RouteRequest& route) {
  if (route.prefix.family() == Family::ipv4) return 0;
  return route.via == discard_nexthop ? 2 : 1;
}

// `route` has its type, scope, flags and type of service.
void start_route(Netlink& netlink, std::uint16_t type, std::uint16_t flags, rtmsg route,
                 const FibConfig& place, const Prefix& prefix) {
  route.rtm_family = socket_domain(prefix.family());
  route.rtm_dst_len = prefix.length();
  route.rtm_protocol = place.protocol;
  netlink.start<rtmsg>(type, flags) = route;
  netlink.put(RTA_DST, prefix.address());
  netlink.put_value(RTA_TABLE, place.table);
  netlink.put_value(RTA_PRIORITY, place.metric);
}

void put_encapsulation(Netlink& netlink, const Gateway& gateway, std::uint16_t for_type,
                       std::uint16_t for_attributes) {
  const Bytes bytes{gateway.encapsulation};
  if (bytes.empty()) return;
  netlink.put(for_type, bytes.first(sizeof(std::uint16_t)));
  netlink.put(for_attributes | NLA_F_NESTED, bytes.subspan(sizeof(std::uint16_t)));
}

void put_inline_gateway(Netlink& netlink, const RouteRequest& route) {
  const Address& address = route.gateway.address;
  netlink.put_value(RTA_OIF, route.gateway.interface);
  put_encapsulation(netlink, route.gateway, RTA_ENCAP_TYPE, RTA_ENCAP);
  if (address.is_unspecified()) return;
  if (address.family() == route.prefix.family()) {
    netlink.put(RTA_GATEWAY, address);
    return;
  }
  struct {
    sa_family_t family = AF_INET6;
    std::array<std::uint8_t, address_size(Family::ipv6)> address{};
  } via;
  std::ranges::copy(address.bytes(), via.address.begin());
  netlink.put_value(RTA_VIA, via);
}

}  // namespace

// With `protocol = 186`, FRR's routes have our number too.
bool is_ours(const OtherRoute& route, const FibConfig& config) {
  if (route.protocol != config.protocol || route.table != config.table) return false;
  if (route.nexthop != no_nexthop)
    return NexthopRange::of(route.nexthop).number < NexthopRange::count;
  return route.metric == config.metric_for(route.prefix.family()) ||
         route.metric >= unreachable_metric;
}

void put_nexthop_removal(Netlink& netlink, NexthopId id) {
  netlink.start<nhmsg>(RTM_DELNEXTHOP, 0);
  netlink.put_value(NHA_ID, id);
}

void put_route_removal(Netlink& netlink, const FibConfig& place, const Prefix& prefix,
                       std::uint8_t type_of_service) {
  const rtmsg route{.rtm_tos = type_of_service, .rtm_scope = RT_SCOPE_NOWHERE};  // any scope
  start_route(netlink, RTM_DELROUTE, 0, route, place, prefix);
}

void put_callers_rule(Netlink& netlink, std::uint16_t type, const FibConfig& config,
                      const CallersRule& rule, std::uint8_t action) {
  netlink.start<fib_rule_hdr>(type, type == RTM_NEWRULE ? only_create : 0) = {
      .family = static_cast<std::uint8_t>(socket_domain(rule.family)),
      .dst_len = static_cast<std::uint8_t>(rule.to.length()),
      .src_len = static_cast<std::uint8_t>(rule.from.length()),
      .action = action};
  netlink.put_value(FRA_TABLE, callers_table_for(config.table));
  netlink.put_value(FRA_PROTOCOL, config.protocol);
}

KernelOutcome Writer::apply(const KernelBatch& batch) {
  KernelOutcome outcome;
  for (std::size_t index = 0; index < batch.nexthops.size(); ++index) {
    if (const int error = apply(batch.nexthops[index])) outcome.nexthops.push_back({index, error});
  }
  dead_ends_ = make_dead_ends(batch);
  for (std::size_t index = 0; index < batch.routes.size(); ++index) {
    const RouteRequest& wanted = batch.routes[index];
    if (wanted.action != RouteRequest::Action::remove && has_object(wanted) &&
        !created_.contains(wanted.via)) {
      outcome.routes.push_back({index, ENETUNREACH});
      continue;
    }
    put_route(wanted, batch, RTNH_F_ONLINK);
    netlink_.finish(index);
  }
  // The loopback may have just taken these along, and a dead end can do without one.
  dead_ends_ = {};
  std::set<NexthopId> doubted;
  for (Refusal refusal : netlink_.commit()) {
    const RouteRequest& wanted = batch.routes.at(refusal.index);
    if (wanted.via == inline_nexthop && may_pass_a_search(wanted.gateway, refusal.error)) {
      put_route(wanted, batch, 0);
      if (send_one() == 0) continue;
    }
    if (is_dead_end(wanted) && refusal.error != EEXIST) {
      put_route(wanted, batch, 0);
      refusal.error = send_one();
      if (refusal.error == 0) continue;
    }
    const bool removal = wanted.action == RouteRequest::Action::remove;
    if (!was_gone_already(wanted, refusal.error)) outcome.routes.push_back(refusal);
    if (!removal && has_object(wanted) && doubted.insert(wanted.via).second && !find(wanted.via))
      outcome.vanished.push_back(wanted.via);
  }
  std::ranges::for_each(batch.new_rules, std::bind_front(&Writer::send_rule, this, RTM_NEWRULE));
  std::ranges::for_each(batch.old_rules, std::bind_front(&Writer::send_rule, this, RTM_DELRULE));
  return outcome;
}

void Writer::send_rule(std::uint16_t type, const CallersRule& rule) {
  const auto start = [&](std::uint8_t action) {
    put_callers_rule(netlink_, type, config_, rule, action);
    netlink_.put_value(FRA_PRIORITY, rule.priority);
    if (rule.port == 0) {
      netlink_.put(FRA_SRC, rule.from.address());
      netlink_.put(FRA_DST, rule.to.address());
      netlink_.put_value<std::uint32_t>(FRA_SUPPRESS_PREFIXLEN, rule.shortest - 1);
      return;
    }
    netlink_.put_value<std::uint8_t>(FRA_IP_PROTO, IPPROTO_TCP);
    netlink_.put_value(FRA_SPORT_RANGE, fib_rule_port_range{rule.port, rule.port});
  };
  start(FR_ACT_TO_TBL);
  netlink_.put_value(FRA_IIFNAME, "lo");  // as Linux calls the host's own packets
  send_one();
  if (rule.family != Family::ipv4 || rule.port == 0) return;
  // rp_filter reads a packet's ports only if some rule without that name asks for them.
  start(FR_ACT_NOP);
  send_one();
}

int Writer::apply(const NexthopRequest& wanted) {
  // An object that is gone took its routes along, so it must not come back unnoticed.
  const std::uint16_t flags = created_.contains(wanted.id) ? NLM_F_REPLACE : only_create;
  if (flags == NLM_F_REPLACE && is_in_place(wanted)) return 0;
  switch (wanted.action) {
    case NexthopRequest::Action::set_gateway:
      put_gateway(wanted, flags, RTNH_F_ONLINK);
      break;
    case NexthopRequest::Action::set_group:
      return write_group(wanted);
    case NexthopRequest::Action::remove:
      dealt_.erase(wanted.id);
      if (created_.erase(wanted.id) == 0 && !wanted.is_inherited) return 0;
      put_nexthop_removal(netlink_, wanted.id);
      break;
  }
  int error = send_one();
  if (may_pass_a_search(wanted.gateway, error)) {
    put_gateway(wanted, flags, 0);
    if (send_one() == 0) error = 0;
  }
  if (wanted.action == NexthopRequest::Action::remove) return error == ENOENT ? 0 : error;
  if (error == 0) created_.insert(wanted.id);
  return error;
}

// When zebra starts, it takes the routes of protocol 186 for its own and keeps copies of
// them for good, unless they are on an object. Linux allows none while the loopback is down.
DeadEndIds Writer::make_dead_ends(const KernelBatch& batch) {
  DeadEndIds made{};
  for (std::size_t kind = 0; kind < made.size(); ++kind) {
    const auto route = std::ranges::find_if(batch.routes, [&](const RouteRequest& each) {
      return is_dead_end(each) && kind_of_dead_end(each) == kind;
    });
    if (route == batch.routes.end()) continue;
    const NexthopRequest object{NexthopRequest::Action::set_gateway,
                                batch.dead_ends.at(kind),
                                {.interface = loopback_index}};
    if (!is_in_place(object)) {
      auto& nexthop = netlink_.start<nhmsg>(RTM_NEWNEXTHOP, only_create);
      nexthop.nh_family = socket_domain(route->prefix.family());
      nexthop.nh_protocol = config_.protocol;
      netlink_.put_value(NHA_ID, object.id);
      netlink_.put_value(NHA_OIF, loopback_index);
      if (send_one() != 0) continue;
    }
    made.at(kind) = object.id;
  }
  return made;
}

int Writer::send_one() {
  netlink_.finish(0);
  const std::vector<Refusal> refusals = netlink_.commit();
  return refusals.empty() ? 0 : refusals.front().error;
}

// Asking is quick, whereas even a replacement that changes nothing may walk the table.
bool Writer::is_in_place(const NexthopRequest& wanted) {
  if (wanted.action == NexthopRequest::Action::remove) return false;
  const std::vector<NexthopId> members = wanted.members();
  const std::optional<NexthopMessage> found = find(wanted.id);
  return found && found->protocol == config_.protocol && found->nexthop.members == members &&
         (!members.empty() || found->nexthop.gateway == wanted.gateway);
}

std::optional<NexthopMessage> Writer::find(NexthopId id) {
  std::optional<NexthopMessage> found;
  netlink_.start<nhmsg>(RTM_GETNEXTHOP, 0);
  netlink_.put_value(NHA_ID, id);
  netlink_.ask([&](const nlmsghdr& message) { found = read_nexthop(message); });
  return found;
}

void Writer::put_gateway(const NexthopRequest& wanted, std::uint16_t flags,
                         unsigned gateway_flags) {
  auto& nexthop = netlink_.start<nhmsg>(RTM_NEWNEXTHOP, flags);
  nexthop.nh_family = socket_domain(wanted.gateway.address.family());
  nexthop.nh_protocol = config_.protocol;
  const bool is_tag = wanted.gateway.interface == 0;  // see name_tag.hpp
  nexthop.nh_flags = is_tag ? 0 : gateway_flags;
  netlink_.put_value(NHA_ID, wanted.id);
  if (is_tag) {
    netlink_.put(NHA_BLACKHOLE, Bytes{});
    return;
  }
  netlink_.put_value(NHA_OIF, wanted.gateway.interface);
  netlink_.put(NHA_GATEWAY, wanted.gateway.address);
  put_encapsulation(netlink_, wanted.gateway, NHA_ENCAP_TYPE, NHA_ENCAP);
}

void Writer::put_route(const RouteRequest& wanted, const KernelBatch& batch,
                       unsigned gateway_flags) {
  const Family family = wanted.prefix.family();
  const bool unreachable = wanted.via == no_nexthop;
  FibConfig place{.table = wanted.is_for_callers ? callers_table_for(config_.table) : config_.table,
                  .protocol = config_.protocol};
  place.metric = unreachable ? unreachable_metric : config_.metric_for(family);
  if (wanted.is_auxiliary) place.metric = auxiliary_metric;
  if (wanted.action == RouteRequest::Action::remove) {
    put_route_removal(netlink_, place, wanted.prefix);
    return;
  }
  const std::uint16_t flags =
      wanted.action == RouteRequest::Action::add ? only_create : create_or_replace;
  const bool names_gateway =
      wanted.via == inline_nexthop && !wanted.gateway.address.is_unspecified();
  const rtmsg route{.rtm_type = type_of(wanted), .rtm_flags = names_gateway ? gateway_flags : 0U};
  start_route(netlink_, RTM_NEWROUTE, flags, route, place, wanted.prefix);
  if (const NexthopId object = dead_ends_.at(kind_of_dead_end(wanted));
      is_dead_end(wanted) && object != no_nexthop)
    netlink_.put_value(RTA_NH_ID, object);
  if (route.rtm_type != RTN_UNICAST) return;
  if (has_object(wanted)) {
    netlink_.put_value(RTA_NH_ID, wanted.via);
  } else {
    put_inline_gateway(netlink_, wanted);
  }
  if (const std::optional<Address>& source =
          wanted.is_exemption ? wanted.source : batch.source[family])
    netlink_.put(RTA_PREFSRC, *source);
  if (!wanted.path_metrics.empty()) netlink_.put(RTA_METRICS, Bytes{wanted.path_metrics});
}

}  // namespace kestrel::kernel
