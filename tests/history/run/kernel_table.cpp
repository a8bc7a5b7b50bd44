#include "run/kernel_table.hpp"

#include <libmnl/libmnl.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "model/bgp.hpp"

namespace history {
namespace {

constexpr unsigned kestrels_protocol = 179;

using Attributes = std::array<const nlattr*, 64>;
using Visitor = std::function<void(const nlmsghdr&, const Attributes&)>;

int keep_attribute(const nlattr* attribute, void* table) {
  auto& attributes = *static_cast<Attributes*>(table);
  const auto type = mnl_attr_get_type(attribute);
  if (type < attributes.size()) attributes.at(type) = attribute;
  return MNL_CB_OK;
}

void dump(std::uint16_t type, unsigned family_header_size, const Visitor& visit) {
  const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket{
      mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close};
  must(socket ? 0 : -1, "netlink");
  std::vector<char> buffer(65'536);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, family_header_size);
  must(mnl_socket_sendto(socket.get(), request, request->nlmsg_len), "netlink");
  while (true) {
    auto left = static_cast<int>(
        must(mnl_socket_recvfrom(socket.get(), buffer.data(), buffer.size()), "netlink"));
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
         mnl_nlmsg_ok(message, left); message = mnl_nlmsg_next(message, &left)) {
      if (message->nlmsg_type == NLMSG_DONE) return;
      if (message->nlmsg_type == NLMSG_ERROR) throw std::runtime_error("netlink refused a dump");
      Attributes attributes{};
      mnl_attr_parse(message, family_header_size, keep_attribute, &attributes);
      visit(*message, attributes);
    }
  }
}

// Every interface but loopback is one session's, so the interface tells the neighbor.
std::map<std::uint32_t, std::uint32_t> neighbors_by_interface(const Scenario& scenario,
                                                              RouterId router) {
  std::map<std::uint32_t, std::uint32_t> neighbors;
  dump(RTM_GETLINK, sizeof(ifinfomsg), [&](const nlmsghdr& message, const Attributes& attributes) {
    for (const Link& link : scenario.routers[router].links) {
      if (interface_name(link.session) != mnl_attr_get_str(attributes[IFLA_IFNAME])) continue;
      const auto* header = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message));
      neighbors[header->ifi_index] = bgp_identifier(link.neighbor);
    }
  });
  return neighbors;
}

using Interfaces = std::set<std::uint32_t>;
constexpr std::uint32_t no_interface = 0;

// The interfaces over which each nexthop object spreads its packets.
std::map<std::uint32_t, Interfaces> interfaces_by_nexthop() {
  std::map<std::uint32_t, std::uint32_t> interface_of;
  std::map<std::uint32_t, std::vector<std::uint32_t>> in_use;
  dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr&, const Attributes& attributes) {
    const auto id = mnl_attr_get_u32(attributes[NHA_ID]);
    if (attributes[NHA_OIF] != nullptr && attributes[NHA_GATEWAY] != nullptr) {
      interface_of[id] = mnl_attr_get_u32(attributes[NHA_OIF]);
      in_use[id].push_back(id);
    }
    if (attributes[NHA_GROUP] == nullptr || attributes[NHA_RES_GROUP] != nullptr) return;
    const std::span members{
        static_cast<const nexthop_grp*>(mnl_attr_get_payload(attributes[NHA_GROUP])),
        mnl_attr_get_payload_len(attributes[NHA_GROUP]) / sizeof(nexthop_grp)};
    for (const nexthop_grp& member : members) in_use[id].push_back(member.id);
  });
  dump(RTM_GETNEXTHOPBUCKET, sizeof(nhmsg), [&](const nlmsghdr&, const Attributes& attributes) {
    Attributes bucket{};
    mnl_attr_parse_nested(attributes[NHA_RES_BUCKET], keep_attribute, &bucket);
    in_use[mnl_attr_get_u32(attributes[NHA_ID])].push_back(
        mnl_attr_get_u32(bucket[NHA_RES_BUCKET_NH_ID]));
  });
  std::map<std::uint32_t, Interfaces> interfaces;
  for (const auto& [id, members] : in_use) {
    for (const std::uint32_t member : members) interfaces[id].insert(interface_of[member]);
  }
  return interfaces;
}

PrefixId destination_of(const rtmsg& route, const nlattr* address, const Prefixes& prefixes) {
  Bytes encoded(1 + ((route.rtm_dst_len + 7U) / 8));
  encoded[0] = route.rtm_dst_len;
  if (address != nullptr)
    std::memcpy(&encoded[1], mnl_attr_get_payload(address), encoded.size() - 1);
  std::vector<PrefixId> ids;
  prefixes.decode({route.rtm_family == AF_INET ? Family::ipv4 : Family::ipv6, encoded}, ids);
  return ids[0];
}

}  // namespace

Bytes read_kernel_table(const Scenario& scenario, const Network& network, RouterId router) {
  network.enter(router);
  const auto neighbors = neighbors_by_interface(scenario, router);
  auto interfaces = interfaces_by_nexthop();
  std::map<std::uint32_t, std::vector<PrefixId>> by_neighbor;
  dump(RTM_GETROUTE, sizeof(rtmsg), [&](const nlmsghdr& message, const Attributes& attributes) {
    const auto& route = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message));
    if (route.rtm_protocol != kestrels_protocol) return;
    Interfaces used;
    if (attributes[RTA_NH_ID] != nullptr) {
      used = interfaces[mnl_attr_get_u32(attributes[RTA_NH_ID])];
    } else if (attributes[RTA_OIF] != nullptr) {
      used = {mnl_attr_get_u32(attributes[RTA_OIF])};
    }
    if (used.empty() || route.rtm_type != RTN_UNICAST) used = {no_interface};
    const std::uint32_t otherwise = route.rtm_type == RTN_BLACKHOLE ? discarded : nowhere;
    for (const std::uint32_t interface : used) {
      const auto neighbor = neighbors.find(interface);
      by_neighbor[neighbor == neighbors.end() ? otherwise : neighbor->second].push_back(
          destination_of(route, attributes[RTA_DST], scenario.prefixes));
    }
  });
  std::vector<TableGroup> groups;
  groups.reserve(by_neighbor.size());
  for (auto& [neighbor, ids] : by_neighbor) groups.push_back({neighbor, {}, std::move(ids)});
  return encode_table(groups, scenario.prefixes);
}

}  // namespace history
