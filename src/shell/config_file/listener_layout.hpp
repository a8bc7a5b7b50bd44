#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/config/config.hpp"

namespace kestrel {

// The sockets that share a listening port, and whose calls each answers. Linux gives a socket one
// segment size, and room for only so many secrets. Most routers need just one socket.
struct ListenerLayout {
  // One of the two, or neither.
  struct Secret {
    std::string password;
    KeyChain keys;

    bool operator==(const Secret&) const = default;
  };
  using Secrets = std::map<Prefix, Secret>;

  struct Socket {
    int segment_size = 0;
    Secrets secrets;

    bool operator==(const Socket&) const = default;
  };
  // It reaches up to the next span's first address.
  struct Span {
    Address first;
    std::size_t socket = 0;

    bool operator==(const Span&) const = default;
  };

  // The filter for so many fits the smallest default of net.core.optmem_max.
  static constexpr PerFamily<std::size_t> most_spans{500, 120};

  static ListenerLayout of(const std::vector<NeighborConfig>& neighbors, Family family);
  [[nodiscard]] std::size_t socket_for(const Address& caller) const;
  bool operator==(const ListenerLayout&) const = default;

  std::vector<Socket> sockets;
  std::vector<Span> spans;  // ascending. The addresses below them are the first socket's
};

}  // namespace kestrel
