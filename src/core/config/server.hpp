#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace kestrel {

// A server that may be known by name.
struct Server {
  std::string host;  // a name, or an address as to_string() writes it
  std::uint16_t port = 0;

  auto operator<=>(const Server&) const = default;
};

inline std::string to_string(const Server& server) {
  const std::string host = server.host.contains(':') ? "[" + server.host + "]" : server.host;
  return host + ":" + std::to_string(server.port);
}

}  // namespace kestrel
