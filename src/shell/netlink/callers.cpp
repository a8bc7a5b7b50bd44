#include "shell/netlink/callers.hpp"

#include <linux/inet_diag.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <bit>

#include "shell/io/socket_address.hpp"

namespace kestrel::kernel {

std::set<Address> unanswered_callers(Netlink& sockets, std::span<const Endpoint> listening) {
  std::set<Address> callers;
  for (const Family family : all_families) {
    sockets.start<inet_diag_req_v2>(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP) = {
        .sdiag_family = static_cast<std::uint8_t>(socket_domain(family)),
        .sdiag_protocol = IPPROTO_TCP,
        .idiag_states = 1U << TCP_SYN_RECV};
    sockets.list([&](const nlmsghdr& message) {
      const auto& call = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&message));
      if (call.idiag_retrans > 0 &&
          std::ranges::count(listening, ntohs(call.id.idiag_sport), &Endpoint::port) > 0)
        callers.emplace(family, std::bit_cast<std::array<std::uint8_t, 16>>(call.id.idiag_dst));
    });
  }
  return callers;
}

bool is_on_link(Netlink& netlink, const Address& address, unsigned link) {
  const auto start = [&](std::uint16_t type, std::uint16_t flags, std::uint8_t entry_flags) {
    netlink.start<ndmsg>(type, flags) = {
        .ndm_family = static_cast<std::uint8_t>(socket_domain(address.family())),
        .ndm_ifindex = static_cast<int>(link),
        .ndm_flags = entry_flags};
    netlink.put(NDA_DST, address);
  };
  unsigned state = NUD_NONE;
  start(RTM_GETNEIGH, 0, 0);
  netlink.ask([&](const nlmsghdr& message) {
    state = static_cast<const ndmsg*>(mnl_nlmsg_get_payload(&message))->ndm_state;
  });
  if ((state & ~(NUD_INCOMPLETE | NUD_FAILED)) != 0) return true;
  start(RTM_NEWNEIGH, NLM_F_CREATE, NTF_USE);
  netlink.finish(0);
  netlink.commit();
  return false;
}

}  // namespace kestrel::kernel
