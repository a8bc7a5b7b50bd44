#pragma once

#include <list>
#include <vector>

#include "lab/forwarding/namespace.hpp"
#include "lab/scenario/scenario.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::lab {

// Sends real datagrams from any router's namespace, and hears in which one they end up.
class Prober {
 public:
  using Arrived = std::function<void(std::uint64_t tag, RouterIndex where)>;

  Prober(const std::vector<Namespace>& namespaces, std::uint16_t port, Arrived arrived);

  void send(RouterIndex from, const Address& to, std::uint64_t tag);
  // Takes in what arrives until the deadline.
  void listen(Instant deadline);

 private:
  std::uint16_t port_;
  Arrived arrived_;
  std::vector<FileDescriptor> sockets_;
  EventLoop loop_;
  std::list<EventLoop::Watch> watches_;
};

}  // namespace kestrel::lab
