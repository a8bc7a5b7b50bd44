#pragma once

#include <list>

#include "shell/config_file/listener_layout.hpp"
#include "shell/io/acceptor.hpp"

namespace kestrel {

// The sockets that listen on one endpoint. If there are several, a filter in the kernel hands each
// call to the right one. Failures throw std::system_error.
class Listener {
 public:
  // `link` is the interface to bind to, or 0.
  Listener(EventLoop& loop, const Endpoint& endpoint, unsigned link, const ListenerLayout& layout,
           Acceptor::Handler on_accepted);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  Listener(Listener&&) = delete;
  Listener& operator=(Listener&&) = delete;
  ~Listener() = default;

  // Keeps the port, and resets the calls that wait under the old terms.
  void change_to(const ListenerLayout& layout);
  // Lets further sockets have the port. Until then, a second daemon is sure to find it taken.
  void share_port();

 private:
  void add_socket(const ListenerLayout::Socket& terms);
  void complete(const ListenerLayout& layout);
  void accepted(std::size_t socket, FileDescriptor connection) const;

  EventLoop& loop_;
  Endpoint endpoint_;
  unsigned link_;
  Acceptor::Handler on_accepted_;
  std::list<Acceptor> sockets_;
  ListenerLayout layout_;                  // empty if a change has failed half way
  ListenerLayout::Secrets first_secrets_;  // all that the first socket may have
};

}  // namespace kestrel
