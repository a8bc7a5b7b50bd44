#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>
#include <stdexcept>

#include "base/time.hpp"

// What kestreld and kestrelctl say to each other. A connection carries one request, a line of JSON
// such as {"words":["show","summary"],"json":true}, and then the frames of its answer: a kind, a
// 32-bit little-endian length, and a payload. Without a last frame, the answer was cut short.

namespace kestrel::control {

enum class FrameKind : char { output = 'D', success = 'K', failure = 'E' };
inline constexpr std::size_t frame_header_size = 5;
inline constexpr std::size_t largest_request = 4 << 20;
// A daemon with nothing to say sends an empty frame this often, so that silence means trouble.
inline constexpr Seconds heartbeat_interval{2};

class SocketPath {
 public:
  explicit SocketPath(const std::filesystem::path& path) {
    if (path.native().size() >= sizeof(address_.sun_path)) {
      throw std::runtime_error{"the control socket's path is longer than 107 bytes: " +
                               path.native()};
    }
    path.native().copy(address_.sun_path, sizeof(address_.sun_path));
  }

  // False, with errno set, on failure.
  [[nodiscard]] bool bind(int socket) const { return ::bind(socket, get(), sizeof(address_)) == 0; }
  [[nodiscard]] bool connect(int socket) const {
    return ::connect(socket, get(), sizeof(address_)) == 0;
  }

 private:
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

  sockaddr_un address_{.sun_family = AF_UNIX};
};

}  // namespace kestrel::control
