#include "lab/forwarding/namespace.hpp"

#include <fcntl.h>
#include <sched.h>

#include "lab/routers/process.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

FileDescriptor current_namespace() {
  return FileDescriptor{checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                "opening a network namespace")};
}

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
  FileDescriptor home_ = current_namespace();
};

}  // namespace

Namespace::Namespace() {
  const WayHome way_home;
  if (unshare(CLONE_NEWNET) != 0) refuse("cannot make another network namespace: {}", error_text());
  descriptor_ = current_namespace();
}

std::string Namespace::path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor());
}

void Namespace::within(const std::function<void()>& task) const {
  const WayHome way_home;
  checked(setns(descriptor(), CLONE_NEWNET), "entering a network namespace");
  task();
}

void Namespace::run(const std::string& program, const std::string& commands,
                    const std::filesystem::path& scratch) const {
  const std::filesystem::path log = scratch.string() + ".log";
  write_file(scratch, commands);
  write_file(log, "");
  Process process{{"/sbin/" + program, "-batch", scratch}, log, descriptor()};
  process.wait();
  if (process.ending() != "exited with status 0") refuse("{} failed: {}", program, read_file(log));
}

}  // namespace kestrel::lab
