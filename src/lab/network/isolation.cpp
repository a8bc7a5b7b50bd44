#include "lab/network/isolation.hpp"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "core/base/file_descriptor.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

void become_root_of_own_network() {
  const auto user = geteuid();
  const auto group = getegid();
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    refuse(
        "cannot make a network namespace: {}. Run as root, or allow unprivileged user namespaces "
        "(sysctl user.max_user_namespaces and kernel.unprivileged_userns_clone)",
        error_text());
  }
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_file("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

}  // namespace

void enter_own_network() {
  // Root goes without a user namespace, in which it could not read other users' files.
  if (unshare(CLONE_NEWNET) != 0) become_root_of_own_network();
  const FileDescriptor socket{checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")};
  ifreq loopback{};
  std::string_view{"lo"}.copy(loopback.ifr_name, IFNAMSIZ - 1);
  loopback.ifr_flags = IFF_UP;
  checked(ioctl(socket.get(), SIOCSIFFLAGS, &loopback), "bringing up loopback");
}

}  // namespace kestrel::lab
