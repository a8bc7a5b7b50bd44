#pragma once

#include <netinet/in.h>
#include <poll.h>

#include "shell/io/tcp.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {

// A connection over loopback, with the daemon's options at our end.
struct TcpPair {
  explicit TcpPair(int their_receive_buffer = 64 << 10) {
    const FileDescriptor listener = open_tcp_socket(Family::ipv4);
    set_option(listener.get(), SOL_SOCKET, SO_RCVBUF, their_receive_buffer);
    begin_listen(listener, {Address::ipv4(INADDR_LOOPBACK)});
    SocketAddress address;
    getsockname(listener.get(), address.get(), &address.size);
    begin_connect(ours, address);
    pollfd caller{.fd = listener.get(), .events = POLLIN};
    poll(&caller, 1, -1);
    theirs = FileDescriptor{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)};
  }

  FileDescriptor ours = open_bgp_socket(Family::ipv4);
  FileDescriptor theirs;
};

}  // namespace kestrel
