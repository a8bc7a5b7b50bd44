#include "lab/forwarding/prober.hpp"

#include <netinet/in.h>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

Prober::Prober(const std::vector<Namespace>& namespaces, std::uint16_t port, Arrived arrived)
    : port_{port}, arrived_{std::move(arrived)} {
  for (RouterIndex router = 0; router < namespaces.size(); ++router) {
    namespaces[router].within([&] {
      sockets_.emplace_back(
          checked(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    });
    const int socket = sockets_.back().get();
    set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    const SocketAddress any{{Address{Family::ipv6, {}}, port}};
    checked(bind(socket, any.get(), any.size), "binding the probes' socket");
    watches_.emplace_back(loop_, socket, EPOLLIN, [this, socket, router](std::uint32_t) {
      for (std::uint64_t tag = 0; recv(socket, &tag, sizeof(tag), 0) > 0;) arrived_(tag, router);
    });
  }
}

void Prober::send(RouterIndex from, const Address& to, std::uint64_t tag) {
  const SocketAddress destination{{to, port_}};
  // It fails where the router has no route, which shows as a probe that never arrives.
  sendto(sockets_[from].get(), &tag, sizeof(tag), 0, destination.get(), destination.size);
}

void Prober::listen(Instant deadline) {
  loop_.run_once(deadline);
  while (Clock::now() < deadline) loop_.run_once(deadline);
}

}  // namespace kestrel::lab
