#include "shell/io/socket_address.hpp"

#include <netinet/in.h>

#include <cstring>

namespace kestrel {

SocketAddress::SocketAddress(const Endpoint& endpoint, unsigned interface_index) {
  const Bytes bytes = endpoint.address.bytes();
  if (endpoint.address.family() == Family::ipv4) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.sin_addr, bytes.data(), sizeof(address.sin_addr));
    size = sizeof(address);
    std::memcpy(&storage, &address, size);
  } else {
    sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.sin6_addr, bytes.data(), sizeof(address.sin6_addr));
    if (endpoint.address.is_link_local()) address.sin6_scope_id = interface_index;
    size = sizeof(address);
    std::memcpy(&storage, &address, size);
  }
}

Endpoint SocketAddress::endpoint() const { return endpoint_of(*get()); }

Endpoint endpoint_of(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &address, sizeof(ipv4));
    return {Address::ipv4(ntohl(ipv4.sin_addr.s_addr)), ntohs(ipv4.sin_port)};
  }
  sockaddr_in6 ipv6{};
  std::memcpy(&ipv6, &address, sizeof(ipv6));
  return {Address{Family::ipv6, ipv6.sin6_addr.s6_addr}.unmapped(), ntohs(ipv6.sin6_port)};
}

}  // namespace kestrel
