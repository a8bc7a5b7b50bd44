#include "lab/forwarding/namespace.hpp"

#include <fmt/format.h>
#include <sched.h>

#include "lab/namespaces/namespaces.hpp"

namespace kestrel::lab {
namespace {

// Brings the thread back to the namespace that it is in now.
class WayHome {
 public:
  WayHome() = default;
  WayHome(const WayHome&) = delete;
  WayHome& operator=(const WayHome&) = delete;
  WayHome(WayHome&&) = delete;
  WayHome& operator=(WayHome&&) = delete;
  ~WayHome() { setns(home_.get(), CLONE_NEWNET); }

 private:
  FileDescriptor home_{namespaces::open_present_network()};
};

}  // namespace

Namespace::Namespace() {
  const WayHome way_home;
  namespaces::enter_new_network();
  descriptor_ = FileDescriptor{namespaces::open_present_network()};
}

std::string Namespace::path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor());
}

void Namespace::within(const std::function<void()>& task) const {
  const WayHome way_home;
  namespaces::enter_network(descriptor());
  task();
}

}  // namespace kestrel::lab
