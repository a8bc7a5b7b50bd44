#include "lab/routers/query.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "lab/support/interruption.hpp"
#include "lab/support/refusal.hpp"
#include "shell/io/socket_path.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

Call::Call(const std::filesystem::path& socket, Query query)
    : socket_{checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")},
      query_{std::move(query)} {
  if (!SocketPath{socket}.connect(socket_.get())) {
    refuse("cannot connect to {}: {}", socket.string(), error_text());
  }
}

bool Call::advance() {
  while (sent_ < query_.request.size()) {
    const auto rest = std::string_view{query_.request}.substr(sent_);
    const auto count = send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0) break;  // a failure shows when reading
    sent_ += count;
  }
  static thread_local std::array<char, 128 * 1024> block;
  while (true) {
    const auto count = recv(socket_.get(), block.data(), block.size(), 0);
    if (count < 0 && errno == EAGAIN) return false;
    if (count <= 0) refuse("the answer was cut short");
    if (query_.take({block.data(), static_cast<std::size_t>(count)})) return true;
  }
}

void Call::finish() {
  constexpr int patience_seconds = 120;
  int silent_seconds = 0;
  while (!advance()) {
    throw_if_interrupted();
    pollfd wanted{.fd = socket_.get(), .events = POLLIN};
    if (sent_ < query_.request.size()) wanted.events |= POLLOUT;
    silent_seconds = poll(&wanted, 1, 1000) == 0 ? silent_seconds + 1 : 0;
    if (silent_seconds == patience_seconds) refuse("no answer for {} s", patience_seconds);
  }
}

}  // namespace kestrel::lab
