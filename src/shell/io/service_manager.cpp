#include "shell/io/service_manager.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>
#include <ranges>
#include <string>

#include "core/base/file_descriptor.hpp"
#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {

void notify_service_manager(std::string_view state) {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view{name}.copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // the abstract namespace

  const FileDescriptor sender{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (sendto(sender.get(), state.data(), state.size(), 0, reinterpret_cast<sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + length) < 0) {
    log_line("cannot notify the service manager: " + error_text());
  }
}

void link_for_service_manager(const std::filesystem::path& control,
                              const std::filesystem::path& usual) {
  const char* given = std::getenv("RUNTIME_DIRECTORY");
  for (const auto name : std::views::split(std::string_view{given != nullptr ? given : ""}, ':')) {
    const std::filesystem::path folder{name.begin(), name.end()};
    if (folder.filename() != usual.parent_path().filename()) continue;
    std::error_code error;
    create_symlink(absolute(control), folder / usual.filename(), error);
    if (error && error != std::errc::file_exists)
      log_line("cannot link the control socket for the service manager: " + error.message());
  }
}

}  // namespace kestrel
