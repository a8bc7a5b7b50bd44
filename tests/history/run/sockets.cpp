#include "run/sockets.hpp"

#include <fcntl.h>

namespace history {

Descriptor present_network() {
  return Descriptor{must(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open")};
}

Descriptor open_socket(int type) {
  return Descriptor{must(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")};
}

void set_option(const Descriptor& socket, int level, int name, int value) {
  must(setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

sockaddr_in endpoint(std::uint32_t address, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
}

void bind_to(const Descriptor& socket, std::uint32_t address, std::uint16_t port) {
  const sockaddr_in local = endpoint(address, port);
  const std::string what = "cannot bind port " + std::to_string(port);
  must(bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local), what);
}

bool connect_to(const Descriptor& socket, std::uint32_t address, std::uint16_t port) {
  const sockaddr_in remote = endpoint(address, port);
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote) == 0 ||
         errno == EINPROGRESS;
}

}  // namespace history
