#pragma once

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <string>
#include <system_error>

// How the lab, the history check and the benchmark get networks of their own. The history check
// shares nothing with the daemon, so this includes nothing of ours. Failures throw.

namespace kestrel::namespaces {
namespace detail {

inline int must(int result, const char* what) {
  if (result < 0) throw std::system_error{errno, std::generic_category(), what};
  return result;
}

inline void set_own(const std::string& file, const std::string& text) {
  std::ofstream stream{"/proc/self/" + file};
  must(stream << text << std::flush ? 0 : -1, "cannot become root of a user namespace");
}

}  // namespace detail

// Makes this process root over the namespaces that it then creates. It must have no threads.
inline void become_root() {
  const std::string user = std::to_string(geteuid());
  const std::string group = std::to_string(getegid());
  detail::must(unshare(CLONE_NEWUSER),
               "run as root, or allow unprivileged user namespaces (sysctl "
               "user.max_user_namespaces and kernel.unprivileged_userns_clone)");
  detail::set_own("setgroups", "deny");
  detail::set_own("uid_map", "0 " + user + " 1");
  detail::set_own("gid_map", "0 " + group + " 1");
}

// These three concern only the calling thread. The caller closes the descriptor.
inline int open_present_network() {
  return detail::must(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                      "cannot open a network namespace");
}

inline void enter_network(int descriptor) {
  detail::must(setns(descriptor, CLONE_NEWNET), "cannot enter a network namespace");
}

inline void enter_new_network() {
  detail::must(unshare(CLONE_NEWNET), "cannot make a network namespace");
}

}  // namespace kestrel::namespaces
