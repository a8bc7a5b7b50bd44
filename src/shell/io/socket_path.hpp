#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>
#include <stdexcept>

namespace kestrel {

// A control socket's address in the file system.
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

}  // namespace kestrel
