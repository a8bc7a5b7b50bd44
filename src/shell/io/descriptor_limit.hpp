#pragma once

#include <sys/resource.h>

namespace kestrel {

// Raises the limit on open files as far as the process may.
inline void allow_most_descriptors() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
}

}  // namespace kestrel
