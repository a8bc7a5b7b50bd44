#pragma once

#include <filesystem>
#include <optional>

#include "core/base/file_descriptor.hpp"

namespace kestrel::control {

enum class Access : std::uint8_t {
  full,       // for its owner and group only
  read_only,  // for whoever can enter its folder
};

// A listening Unix socket's name in the file system.
class SocketFile {
 public:
  // Replaces a dead daemon's socket. Throws if the path is in use or out of reach.
  // An `inherited` one listens there already, and is copied.
  SocketFile(std::filesystem::path path, Access access, std::optional<int> inherited = {});
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  SocketFile(SocketFile&&) = delete;
  SocketFile& operator=(SocketFile&&) = delete;
  ~SocketFile();

  // Throws where the constructor is bound to, and changes nothing.
  static void check(const std::filesystem::path& path, Access access);
  // The part of that which holds for any user, and beside a running daemon.
  static void check_place(const std::filesystem::path& path, Access access);

  FileDescriptor take_listener() { return std::move(listener_); }

 private:
  std::filesystem::path path_;
  FileDescriptor listener_;
  ino_t inode_ = 0;
};

}  // namespace kestrel::control
