#include "host/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "shell/io/system_error.hpp"

namespace kestrel::bench {

Process::Process(const Command& command, const std::filesystem::path& output,
                 const std::function<void()>& prepare)
    : name_{command.front()} {
  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  // Unlike fork, this does not copy the page tables of gigabytes of feeds while the clock runs.
  struct Start {
    char** words;
    const char* output;
    const std::function<void()>* prepare;
  } start{words.data(), output.c_str(), &prepare};
  const auto child = [](void* argument) {
    const auto& self = *static_cast<Start*>(argument);
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (*self.prepare) (*self.prepare)();
    const int file = open(self.output, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    if (file < 0) return 126;
    dup2(file, STDOUT_FILENO);
    dup2(file, STDERR_FILENO);
    execvp(self.words[0], self.words);
    perror(self.words[0]);
    return 127;
  };
  std::vector<std::max_align_t> stack(8192);
  leader_ =
      checked(clone(child, std::to_address(stack.end()), CLONE_VM | CLONE_VFORK | SIGCHLD, &start),
              "clone");
  members_ = {leader_};
}

Process::~Process() {
  kill(-leader_, SIGKILL);
  waitpid(leader_, nullptr, 0);
}

// The process stays unreaped until the destructor, so that its id cannot go to another.
bool Process::running() const {
  siginfo_t end{};
  waitid(P_PID, leader_, &end, WEXITED | WNOHANG | WNOWAIT);
  return end.si_pid == 0;
}

void Process::finish() const {
  siginfo_t end{};
  waitid(P_PID, leader_, &end, WEXITED | WNOWAIT);
  if (end.si_code != CLD_EXITED || end.si_status != 0) {
    throw std::runtime_error{fmt::format("{} failed with status {}", name_, end.si_status)};
  }
}

void Process::signal(int number) const { kill(leader_, number); }

void Process::find_children() {
  members_.clear();
  for (const auto& entry : std::filesystem::directory_iterator{"/proc"}) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (pid > 0 && getpgid(pid) == leader_) members_.push_back(pid);
  }
}

double Process::cpu_seconds() const {
  double total = 0;
  for (const pid_t pid : members_) {
    clockid_t clock{};
    timespec used{};
    if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &used);
    total += static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9);
  }
  return total;
}

double Process::peak_mebibytes() const {
  double total = 0;
  for (const pid_t pid : members_) {
    std::ifstream status{fmt::format("/proc/{}/status", pid)};
    std::string word;
    double kibibytes = 0;
    while (status >> word && word != "VmHWM:") {
    }
    status >> kibibytes;
    total += kibibytes / 1024;
  }
  return total;
}

}  // namespace kestrel::bench
