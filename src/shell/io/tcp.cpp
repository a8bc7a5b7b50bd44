#include "shell/io/tcp.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cerrno>

#include "shell/io/inherited_listeners.hpp"

namespace kestrel {

FileDescriptor open_tcp_socket(Family family) {
  return FileDescriptor{
      socket(socket_domain(family), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

bool begin_connect(const FileDescriptor& socket, const SocketAddress& remote) {
  return connect(socket.get(), remote.get(), remote.size) == 0 || errno == EINPROGRESS;
}

void notice_silent_loss(const FileDescriptor& socket) {
  set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, 5);
  // It ends the probing, and counts afresh from a write, after which Linux sends no probe.
  set_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, 30'000);
}

bool begin_listen(const FileDescriptor& socket, const Endpoint& local) {
  if (take_over_listener(socket, local)) return true;
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket.get(), IPPROTO_IP, IP_FREEBIND, 1);
  const SocketAddress address{local};
  return bind(socket.get(), address.get(), address.size) == 0 &&
         listen(socket.get(), SOMAXCONN) == 0;
}

bool limit_back_off(int socket, Milliseconds limit) {
  constexpr int tcp_rto_max_ms = 44;
  return set_option(socket, IPPROTO_TCP, tcp_rto_max_ms, static_cast<int>(limit.count()));
}

// Leaving repair mode sends one, even if the socket never entered it. That takes CAP_NET_ADMIN, and
// clears SO_REUSEADDR, without which our next start could not listen.
bool send_window_probe(int socket) {
  if (!set_option(socket, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF)) return false;
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return true;
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

std::uint64_t bytes_written(int socket) {
  const auto count_acknowledged = [socket] { return info_of(socket).tcpi_bytes_acked; };
  // The two counts fit together unless an acknowledgement came between them.
  for (std::uint64_t acknowledged = count_acknowledged();;) {
    int queued = 0;
    ioctl(socket, SIOCOUTQ, &queued);
    const std::uint64_t before = std::exchange(acknowledged, count_acknowledged());
    if (acknowledged == before) return acknowledged + queued;
  }
}

}  // namespace kestrel
