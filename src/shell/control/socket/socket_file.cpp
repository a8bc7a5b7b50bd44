#include "shell/control/socket/socket_file.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "shell/io/socket_path.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::control {
namespace {

namespace fs = std::filesystem;

FileDescriptor open_socket() {
  return FileDescriptor{
      checked(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")};
}

ino_t inode_of(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

[[noreturn]] void refuse(const fs::path& path, std::string_view reason) {
  throw std::runtime_error{fmt::format("cannot create the control socket {} (router.control): {}",
                                       path.native(), reason)};
}

[[noreturn]] void refuse(const fs::path& path, std::error_code error) {
  const char* remedy = error == std::errc::permission_denied
                           ? "; set it to a path that this user can write, or run as root"
                           : "";
  refuse(path, error.message() + remedy);
}

std::error_code last_error() { return {errno, std::generic_category()}; }

void remove_if_stale(const fs::path& path) {
  if (inode_of(path) == 0) return;
  if (!fs::is_socket(path)) refuse(path, "it exists and is not a socket");
  if (SocketPath{path}.connect(open_socket().get()) || errno == EAGAIN) {
    refuse(path, "another daemon is using it");
  }
  if (errno != ECONNREFUSED || unlink(path.c_str()) != 0) refuse(path, last_error());
}

}  // namespace

SocketFile::SocketFile(fs::path path) : path_{std::move(path)}, listener_{open_socket()} {
  std::error_code error;
  if (path_.has_parent_path()) fs::create_directories(path_.parent_path(), error);
  if (error) refuse(path_, error);
  remove_if_stale(path_);
  // Nobody can connect before listen(), so the umask's mode is never exposed.
  if (!SocketPath{path_}.bind(listener_.get()) || chmod(path_.c_str(), 0660) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    refuse(path_, last_error());
  }
  inode_ = inode_of(path_);
}

SocketFile::~SocketFile() {
  if (inode_of(path_) == inode_) unlink(path_.c_str());
}

}  // namespace kestrel::control
