#pragma once

#include <filesystem>

#include "core/base/file_descriptor.hpp"

namespace kestrel::control {

// A listening Unix socket's name in the file system, for its owner and group only.
class SocketFile {
 public:
  // Replaces a dead daemon's socket. Throws if the path is in use or out of reach.
  explicit SocketFile(std::filesystem::path path);
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  SocketFile(SocketFile&&) = delete;
  SocketFile& operator=(SocketFile&&) = delete;
  ~SocketFile();

  FileDescriptor take_listener() { return std::move(listener_); }

 private:
  std::filesystem::path path_;
  FileDescriptor listener_;
  ino_t inode_ = 0;
};

}  // namespace kestrel::control
