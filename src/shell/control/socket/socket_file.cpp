#include "shell/control/socket/socket_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "shell/io/inherited_listeners.hpp"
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

[[noreturn]] void refuse(const fs::path& path, Access access, std::string_view reason) {
  throw std::runtime_error{
      fmt::format("cannot create the control socket {} (router.{}): {}", path.native(),
                  access == Access::full ? "control" : "read_only_control", reason)};
}

[[noreturn]] void refuse(const fs::path& path, Access access, std::error_code error) {
  const char* remedy = error == std::errc::permission_denied
                           ? "; set it to a path that this user can write, or run as root"
                           : "";
  refuse(path, access, error.message() + remedy);
}

fs::path nearest_existing_parent(const fs::path& path) {
  fs::path folder = fs::absolute(path).parent_path();
  while (inode_of(folder) == 0 && folder.has_relative_path()) folder = folder.parent_path();
  return folder;
}

}  // namespace

void SocketFile::check_place(const fs::path& path, Access access) {
  if (inode_of(path) != 0 && !fs::is_socket(path))
    refuse(path, access, "it exists and is not a socket");
  const fs::path folder = nearest_existing_parent(path);
  if (std::error_code error; !fs::is_directory(folder, error) && !error)
    refuse(path, access, std::make_error_code(std::errc::not_a_directory));
}

void SocketFile::check(const fs::path& path, Access access) {
  check_place(path, access);
  if (inode_of(path) != 0) {
    if (SocketPath{path}.connect(open_socket().get()) || errno == EAGAIN) {
      refuse(path, access, "another daemon is using it");
    }
    if (errno != ECONNREFUSED) refuse(path, access, last_error());
  }
  if (faccessat(AT_FDCWD, (nearest_existing_parent(path) / ".").c_str(), W_OK | X_OK, AT_EACCESS) !=
      0)
    refuse(path, access, last_error());
}

SocketFile::SocketFile(fs::path path, Access access, std::optional<int> inherited)
    : path_{std::move(path)},
      listener_{inherited ? copy_of(*inherited) : open_socket()},
      inode_{inode_of(path_)} {
  if (inherited) return;
  check(path_, access);
  std::error_code error;
  if (path_.has_parent_path()) fs::create_directories(path_.parent_path(), error);
  if (error) refuse(path_, access, error);
  if (unlink(path_.c_str()) != 0 && errno != ENOENT) refuse(path_, access, last_error());
  // Nobody can connect before listen(), so the umask's mode is never exposed.
  if (!SocketPath{path_}.bind(listener_.get()) ||
      chmod(path_.c_str(), access == Access::full ? 0660 : 0666) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    refuse(path_, access, last_error());
  }
  inode_ = inode_of(path_);
}

SocketFile::~SocketFile() {
  if (inode_of(path_) == inode_) unlink(path_.c_str());
}

}  // namespace kestrel::control
