#include "run/sockets.hpp"

#include <linux/filter.h>
#include <netinet/tcp.h>

#include <array>

namespace history {

Descriptor present_network() { return Descriptor{namespaces::open_present_network()}; }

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

void drop_incoming_data(const Descriptor& socket) {
  std::array<sock_filter, 8> steps{{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = 12},  // the header's length in words, times 16
      {.code = BPF_ALU | BPF_AND, .k = 0xf0},
      {.code = BPF_ALU | BPF_RSH, .k = 2},
      {.code = BPF_MISC | BPF_TAX},
      {.code = BPF_LD | BPF_LEN},
      {.code = BPF_JMP | BPF_JGT | BPF_X, .jf = 1},
      {.code = BPF_RET, .k = 0},
      {.code = BPF_RET, .k = ~0U},
  }};
  const sock_fprog program{steps.size(), steps.data()};
  must(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
       "cannot attach a socket filter");
}

void admit_incoming_data(const Descriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0);
  // The sender may have given up meanwhile, which only a probe will show.
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

}  // namespace history
