#include "lab/routers/process.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/base/file_descriptor.hpp"
#include "core/base/number.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {
namespace {

struct Launch {
  std::vector<char*> arguments;
  int log = -1;
  int network = -1;
  pid_t parent = getpid();
  int error = 0;
};

// Shares the parent's memory, so it makes system calls and nothing else.
[[gnu::no_sanitize_address]] int become_child(void* data) {
  Launch& launch = *static_cast<Launch*>(data);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);  // Ctrl-C is for the lab alone
  if (getppid() == launch.parent &&
      (launch.network < 0 || setns(launch.network, CLONE_NEWNET) == 0)) {
    dup2(launch.log, STDOUT_FILENO);
    dup2(launch.log, STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    execv(launch.arguments[0], launch.arguments.data());
  }
  launch.error = errno;
  return 1;
}

std::string read_proc(pid_t id, std::string_view file) {
  return try_read_file(fmt::format("/proc/{}/{}", id, file)).value_or("");
}

}  // namespace

// posix_spawn cannot ask for a signal at the parent's death, and fork would copy the page tables
// of a large lab thousands of times.
Process::Process(std::vector<std::string> command, const std::filesystem::path& log, int network) {
  const FileDescriptor output{open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)};
  if (!output) refuse("cannot write {}: {}", log.string(), error_text());
  Launch launch{.log = output.get(), .network = network};
  for (std::string& word : command) launch.arguments.push_back(word.data());
  launch.arguments.push_back(nullptr);
  std::vector<std::max_align_t> stack(2048);
  id_ = clone(become_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &launch);
  if (id_ < 0) refuse("cannot start another process: {}", error_text());
  if (launch.error != 0) {
    wait();
    refuse("cannot run {}: {}", command[0], error_text(launch.error));
  }
}

Process::~Process() {
  signal(SIGKILL);
  wait();
}

void Process::signal(int number) const {
  if (!status_) kill(id_, number);
}

void Process::lower_priority(int steps) const {
  setpriority(PRIO_PROCESS, id_, getpriority(PRIO_PROCESS, 0) + steps);
}

void Process::wait() {
  if (!status_) waitpid(id_, &status_.emplace(), 0);
}

std::optional<std::string> Process::ending() {
  int status = 0;
  if (!status_ && waitpid(id_, &status, WNOHANG) == id_) status_ = status;
  if (!status_) return std::nullopt;
  return WIFSIGNALED(*status_) ? fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(*status_)))
                               : fmt::format("exited with status {}", WEXITSTATUS(*status_));
}

double Process::cpu_seconds() const {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(id_, &clock) == 0) clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

std::uint64_t Process::private_memory() const {
  const std::string text = read_proc(id_, "statm");
  const Words pages = split(text);
  if (pages.size() < 3) return 0;
  const auto resident = parse_number<std::uint64_t>(pages[1]).value_or(0);
  const auto shared = parse_number<std::uint64_t>(pages[2]).value_or(0);
  return (resident - shared) * getpagesize();
}

std::uint64_t Process::proportional_memory() const {
  return number_after(read_proc(id_, "smaps_rollup"), "\nPss:") * 1024;
}

}  // namespace kestrel::lab
