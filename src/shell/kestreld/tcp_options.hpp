#pragma once

#include "core/base/file_descriptor.hpp"
#include "core/config/config.hpp"
#include "core/session/host.hpp"
#include "shell/io/tcp.hpp"

// How Kestrel sets up and inspects TCP sockets. Failures throw std::system_error.

namespace kestrel {

// Non-blocking, with a small send queue. Accepted sockets inherit this from their listener.
FileDescriptor open_bgp_socket(Family family);
// For a connected socket. Linux would grow the receive buffer of a busy reader, which gains nothing
// on a short round trip. A distant neighbor's is left to Linux, and grows with what we read.
// A busy host inflates single round trips, so ask again before each read until this returns true.
bool bound_buffer_if_near(int socket);
// Linux reads it during the handshake, so this is for a listener, or before connecting.
void set_segment_size(int socket, int size);
// What depends on the neighbor, except that and the signatures.
void set_neighbor_options(int socket, const SessionConfig& neighbor);
// Whether an accepted connection's handshake passed TTL security. A listener serves all neighbors
// and so cannot demand that, and data may have arrived before set_neighbor_options().
bool came_from_next_door(int socket, Family family);
// Before connecting: the neighbor's password, or its keys, of which the first signs the call.
void set_signatures(int socket, const SessionConfig& neighbor);
// TCP MD5 (RFC 2385), unless a narrower prefix has its own. An empty password removes the key.
void set_password(int socket, const Prefix& callers, std::string_view password);
bool are_window_probes_unanswered(const tcp_info& info);
ConnectionHealth health_of(int socket);
// Whether the neighbor's TCP owes us nothing, or has acknowledged something that recently.
bool is_answering(int socket, Duration within);

}  // namespace kestrel
