#include "shell/netlink/route_query.hpp"

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include "shell/io/socket_address.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/vrf.hpp"

namespace kestrel::kernel {
namespace {

const rtmsg& header_of(const nlmsghdr& message) {
  return *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
}

void start_query(Netlink& netlink, const Flow& flow, unsigned flags) {
  auto& query = netlink.start<rtmsg>(RTM_GETROUTE, 0);
  query.rtm_family = socket_domain(flow.remote.address.family());
  query.rtm_flags = flags;
  netlink.put(RTA_DST, flow.remote.address);
  if (!flow.local.address.is_unspecified()) netlink.put(RTA_SRC, flow.local.address);
  if (const unsigned link = flow.bound_link != 0 ? flow.bound_link : own_vrf())
    netlink.put_value(RTA_OIF, link);
  netlink.put_value<std::uint8_t>(RTA_IP_PROTO, IPPROTO_TCP);
  netlink.put_value<std::uint16_t>(RTA_SPORT, htons(flow.local.port));
  netlink.put_value<std::uint16_t>(RTA_DPORT, htons(flow.remote.port));
}

}  // namespace

std::vector<OtherRoute> route_picked_for(Netlink& netlink, const Address& address) {
  start_query(netlink, {.remote = {address}}, RTM_F_FIB_MATCH | RTM_F_LOOKUP_TABLE);
  std::vector<OtherRoute> paths;
  netlink.ask([&](const nlmsghdr& message) {
    if (const std::optional<RouteMessage> read = read_route(message))
      paths = read_paths(message, read->route);
  });
  return paths;
}

bool has_host_route(Netlink& netlink, const Flow& flow) {
  start_query(netlink, flow, RTM_F_FIB_MATCH);
  unsigned length = 0;
  netlink.ask([&](const nlmsghdr& message) { length = header_of(message).rtm_dst_len; });
  return length == address_bits(flow.remote.address.family());
}

std::optional<Exit> exit_of(Netlink& netlink, const Flow& flow) {
  start_query(netlink, flow, 0);
  std::optional<Exit> exit;
  netlink.ask([&](const nlmsghdr& message) {
    const Gateway gateway = read_paths(message, {}).front().gateway;
    const bool is_local = header_of(message).rtm_type == RTN_LOCAL;
    exit = {gateway.interface, gateway.address.is_unspecified() && !is_local,
            gateway.address == flow.remote.address, is_local};
  });
  return exit;
}

std::optional<bool> probe_gateway(Netlink& netlink, const Gateway& gateway) {
  const auto start = [&](std::uint16_t type, std::uint16_t flags, std::uint8_t use) {
    netlink.start<ndmsg>(type, flags) = {
        .ndm_family = static_cast<std::uint8_t>(socket_domain(gateway.address.family())),
        .ndm_ifindex = static_cast<int>(gateway.interface),
        .ndm_flags = use};
    netlink.put(NDA_DST, gateway.address);
  };
  unsigned state = NUD_NONE;
  start(RTM_GETNEIGH, 0, 0);
  netlink.ask([&](const nlmsghdr& message) {
    state = static_cast<const ndmsg*>(mnl_nlmsg_get_payload(&message))->ndm_state;
  });
  if (state == NUD_PERMANENT) return true;  // which the next request would undo
  start(RTM_NEWNEIGH, NLM_F_CREATE, NTF_USE);
  netlink.finish(0);
  netlink.commit();
  if (state == NUD_NONE || state == NUD_INCOMPLETE) return std::nullopt;
  return state != NUD_FAILED;
}

}  // namespace kestrel::kernel
