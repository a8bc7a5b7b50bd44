#include "lab/network/connection_reset.hpp"

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <memory>
#include <vector>

#include "lab/support/refusal.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

using SocketIds = std::vector<inet_diag_sockid>;

int collect(const nlmsghdr* message, void* sockets) {
  static_cast<SocketIds*>(sockets)->push_back(
      static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message))->id);
  return MNL_CB_OK;
}

// False, with errno set, if the kernel refuses.
bool ask(mnl_socket* netlink, std::uint16_t type, std::uint16_t flags, const inet_diag_sockid& id,
         SocketIds& answer) {
  std::vector<char> buffer(32768);
  nlmsghdr* header = mnl_nlmsg_put_header(buffer.data());
  header->nlmsg_type = type;
  header->nlmsg_flags = NLM_F_REQUEST | flags;
  *static_cast<inet_diag_req_v2*>(mnl_nlmsg_put_extra_header(header, sizeof(inet_diag_req_v2))) = {
      .sdiag_family = AF_INET,
      .sdiag_protocol = IPPROTO_TCP,
      .idiag_states = 1U << TCP_ESTABLISHED,
      .id = id};
  checked(mnl_socket_sendto(netlink, header, header->nlmsg_len), "sock_diag");
  int result = MNL_CB_OK;
  while (result == MNL_CB_OK) {
    const auto size =
        checked(mnl_socket_recvfrom(netlink, buffer.data(), buffer.size()), "sock_diag");
    result = mnl_cb_run(buffer.data(), size, 0, 0, collect, &answer);
  }
  return result == MNL_CB_STOP;
}

Endpoint endpoint(std::uint32_t address, std::uint16_t port) {
  return {Address::ipv4(ntohl(address)), ntohs(port)};
}

}  // namespace

UnixTime reset_connections(const ConnectionFilter& matches) {
  const std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> netlink{
      mnl_socket_open2(NETLINK_SOCK_DIAG, SOCK_CLOEXEC), mnl_socket_close};
  SocketIds sockets;
  if (!netlink || !ask(netlink.get(), SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, {}, sockets)) {
    refuse("reset-member cannot list the connections: {}", error_text());
  }
  std::erase_if(sockets, [&](const inet_diag_sockid& id) {
    return !matches(endpoint(id.idiag_src[0], id.idiag_sport),
                    endpoint(id.idiag_dst[0], id.idiag_dport));
  });
  const UnixTime began = unix_now();
  for (const inet_diag_sockid& id : sockets) {
    SocketIds nothing;
    if (!ask(netlink.get(), SOCK_DESTROY, NLM_F_ACK, id, nothing) && errno != ENOENT) {
      refuse("reset-member needs a kernel with CONFIG_INET_DIAG_DESTROY: {}", error_text());
    }
  }
  return began;
}

}  // namespace kestrel::lab
