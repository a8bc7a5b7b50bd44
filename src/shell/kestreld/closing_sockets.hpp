#pragma once

#include <algorithm>
#include <list>
#include <optional>

#include "core/base/buffer.hpp"
#include "core/session/host.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Sockets that the router is done with, until their NOTIFICATION has been read. Closing one at once
// would answer the neighbor's next bytes with a reset, which overtakes whatever is still unsent.
class ClosingSockets {
 public:
  explicit ClosingSockets(EventLoop& loop)
      : loop_{loop}, timer_{loop, [this] { give_up_some(); }} {}

  // Sends `last_bytes`, and waits for the neighbor to close for as long as its TCP answers, but not
  // beyond `patience`. With more than `most` sockets, the oldest is reset.
  void add(ConnectionId id, FileDescriptor descriptor, Buffer last_bytes, Duration patience,
           std::size_t most);
  [[nodiscard]] bool empty() const { return sockets_.empty(); }
  [[nodiscard]] bool has(ConnectionId id) const {
    return std::ranges::find(sockets_, id, &Socket::id) != sockets_.end();
  }

 private:
  struct Socket {
    ConnectionId id;
    FileDescriptor descriptor;
    Buffer unsent;
    Instant since;
    Duration patience;
    std::optional<EventLoop::Watch> watch;
  };
  using Place = std::list<Socket>::iterator;

  static void send_more(Socket& socket);
  void handle(Place socket, std::uint32_t events);
  void give_up_some();
  Place reset(Place socket);

  EventLoop& loop_;
  std::list<Socket> sockets_;  // oldest first
  EventLoop::Timer timer_;
};

}  // namespace kestrel
