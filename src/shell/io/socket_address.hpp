#pragma once

#include <sys/socket.h>

#include "core/base/address.hpp"

namespace kestrel {

constexpr int socket_domain(Family family) { return family == Family::ipv4 ? AF_INET : AF_INET6; }

// An endpoint as the socket calls take and return it.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  SocketAddress() = default;
  explicit SocketAddress(const Endpoint& endpoint, unsigned interface_index = 0);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] Endpoint endpoint() const;
};

Endpoint endpoint_of(const sockaddr& address);

// False, with errno set, on failure.
template <typename Value>
bool set_option(int socket, int level, int name, const Value& value) {
  return setsockopt(socket, level, name, &value, sizeof(value)) == 0;
}

}  // namespace kestrel
