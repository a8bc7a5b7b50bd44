#pragma once

#include "core/base/file_descriptor.hpp"
#include "core/base/time.hpp"
#include "shell/io/socket_address.hpp"

// Non-blocking TCP sockets. On failure these return no descriptor or false, with errno set.

// NOLINTNEXTLINE(readability-identifier-naming): Linux's, whose header clashes with libc's
struct tcp_info;

namespace kestrel {

FileDescriptor open_tcp_socket(Family family);
// The socket becomes writable once the outcome is known.
bool begin_connect(const FileDescriptor& socket, const SocketAddress& remote);
// The address may be tentative or yet to come, as at boot.
bool begin_listen(const FileDescriptor& socket, const Endpoint& local);
// The longest gap between retransmissions, or window probes. It needs Linux 6.15.
bool limit_back_off(int socket, Milliseconds limit);
bool send_window_probe(int socket);
tcp_info info_of(int socket);
// All that the socket has ever taken, and perhaps one for its SYN. No other thread may be writing.
std::uint64_t bytes_written(int socket);
// The connection then ends within a minute of the other host vanishing or restarting, or after its
// window has been closed for 30 s.
void notice_silent_loss(const FileDescriptor& socket);

}  // namespace kestrel
