#include "shell/io/inherited_listeners.hpp"

#include <fcntl.h>
#include <netinet/in.h>

#include <filesystem>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

std::vector<int>& inherited() {
  static std::vector<int> listeners;
  return listeners;
}

int option_of(int socket, int name) {
  int value = 0;
  socklen_t size = sizeof(value);
  getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

bool is_tcp_listener(int socket) {
  return option_of(socket, SO_ACCEPTCONN) != 0 && option_of(socket, SO_PROTOCOL) == IPPROTO_TCP;
}

}  // namespace

std::vector<int> own_listeners() {
  std::vector<int> listeners;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int descriptor = std::stoi(entry.path().filename());
    if (is_tcp_listener(descriptor)) listeners.push_back(descriptor);
  }
  return listeners;
}

void set_inherited_listeners(std::vector<int> listeners) { inherited() = std::move(listeners); }

bool take_over_listener(const FileDescriptor& socket, const Endpoint& local) {
  std::vector<int> there;
  std::ranges::copy_if(inherited(), std::back_inserter(there), [&](int listener) {
    SocketAddress address;
    return is_tcp_listener(listener) && getsockname(listener, address.get(), &address.size) == 0 &&
           address.endpoint() == SocketAddress{local}.endpoint() &&
           option_of(listener, SO_BINDTOIFINDEX) == option_of(socket.get(), SO_BINDTOIFINDEX);
  });
  if (there.size() == 1) return dup3(there.front(), socket.get(), O_CLOEXEC) >= 0;
  // Nothing tells which of several has which passwords, so they give way to new ones.
  for (const int listener : there) shutdown(listener, SHUT_RD);
  // Those that are bound to a link go on listening beside it.
  const auto shares_the_port = [&](int listener) {
    SocketAddress address;
    return option_of(listener, SO_REUSEPORT) != 0 &&
           getsockname(listener, address.get(), &address.size) == 0 &&
           address.endpoint().port == local.port;
  };
  if (std::ranges::any_of(inherited(), shares_the_port))
    set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  return false;
}

FileDescriptor copy_of(int descriptor) {
  return FileDescriptor{checked(fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "copying a descriptor")};
}

}  // namespace kestrel
