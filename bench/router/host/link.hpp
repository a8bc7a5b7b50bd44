#pragma once

#include <sched.h>
#include <sys/socket.h>

#include "core/base/file_descriptor.hpp"
#include "workload/plan.hpp"

namespace kestrel::bench {

// Two new network namespaces joined by a veth pair, with no way out. This process, which must
// have no threads yet, moves into the neighbors' one and onto half of the cores that it may use.
class Link {
 public:
  Link();

  // Moves the calling thread to the router's namespace and cores.
  void enter_router_side() const;
  [[nodiscard]] unsigned router_cores() const { return CPU_COUNT(&router_cores_); }
  [[nodiscard]] unsigned neighbor_cores() const { return CPU_COUNT(&neighbor_cores_); }

 private:
  void divide_cores();

  FileDescriptor router_namespace_;
  cpu_set_t router_cores_{};
  cpu_set_t neighbor_cores_{};
};

FileDescriptor listen_on(Host host, std::uint16_t port);

}  // namespace kestrel::bench
