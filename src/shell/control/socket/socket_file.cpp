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

std::error_code last_error() { return {errno, std::generic_category()}; }

}  // namespace

void SocketFile::refuse(std::string_view reason) const {
  throw std::runtime_error{
      fmt::format("cannot create the control socket {} (router.{}): {}", path_.native(),
                  access_ == Access::full ? "control" : "read_only_control", reason)};
}

void SocketFile::refuse(std::error_code error) const {
  const char* remedy = error == std::errc::permission_denied
                           ? "; set it to a path that this user can write, or run as root"
                           : "";
  refuse(error.message() + remedy);
}

void SocketFile::remove_if_stale() const {
  if (inode_of(path_) == 0) return;
  if (!fs::is_socket(path_)) refuse("it exists and is not a socket");
  if (SocketPath{path_}.connect(open_socket().get()) || errno == EAGAIN) {
    refuse("another daemon is using it");
  }
  if (errno != ECONNREFUSED || unlink(path_.c_str()) != 0) refuse(last_error());
}

SocketFile::SocketFile(fs::path path, Access access)
    : path_{std::move(path)}, access_{access}, listener_{open_socket()} {
  std::error_code error;
  if (path_.has_parent_path()) fs::create_directories(path_.parent_path(), error);
  if (error) refuse(error);
  remove_if_stale();
  // Nobody can connect before listen(), so the umask's mode is never exposed.
  if (!SocketPath{path_}.bind(listener_.get()) ||
      chmod(path_.c_str(), access == Access::full ? 0660 : 0666) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    refuse(last_error());
  }
  inode_ = inode_of(path_);
}

SocketFile::~SocketFile() {
  if (inode_of(path_) == inode_) unlink(path_.c_str());
}

}  // namespace kestrel::control
