#pragma once

#include <list>

#include "control/socket/client.hpp"
#include "control/socket/socket_file.hpp"
#include "io/acceptor.hpp"

namespace kestrel::control {

inline constexpr std::size_t most_clients = 64;

// The control socket.
class Server {
 public:
  Server(EventLoop& loop, const std::filesystem::path& path, Handler handler);

 private:
  void accept(FileDescriptor socket);

  EventLoop& loop_;
  Handler handler_;
  SocketFile file_;
  Acceptor acceptor_;
  std::list<Client> clients_;
};

}  // namespace kestrel::control
