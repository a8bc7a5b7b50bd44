#include "lab/network/isolation.hpp"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "core/base/file_descriptor.hpp"
#include "lab/namespaces/namespaces.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

void enter_own_network() {
  // Root goes without a user namespace, in which it could not read other users' files.
  if (unshare(CLONE_NEWNET) != 0) {
    namespaces::become_root();
    namespaces::enter_new_network();
  }
  const FileDescriptor socket{checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")};
  ifreq loopback{};
  std::string_view{"lo"}.copy(loopback.ifr_name, IFNAMSIZ - 1);
  loopback.ifr_flags = IFF_UP;
  checked(ioctl(socket.get(), SIOCSIFFLAGS, &loopback), "bringing up loopback");
}

}  // namespace kestrel::lab
