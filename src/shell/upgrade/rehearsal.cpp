#include "shell/upgrade/rehearsal.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "shell/config_file/text_file.hpp"
#include "shell/io/memory.hpp"
#include "shell/io/system_error.hpp"
#include "shell/upgrade/process.hpp"

namespace kestrel::upgrade {
namespace {

// A program that merely exits with 0 is no kestreld.
constexpr std::string_view success = "the state is loaded";

class AbsentHost : public Host {
  ConnectionId dial(const SessionConfig& /*neighbor*/) override { return {}; }
  bool adopt(ConnectionId /*id*/, const SessionConfig& /*neighbor*/) override { return false; }
  std::size_t write(ConnectionId /*id*/, Bytes /*bytes*/) override { return 0; }
  void close(ConnectionId /*id*/) override {}
  ConnectionHealth health(ConnectionId /*id*/) override { return {}; }
  void log(std::string_view /*line*/) override {}
};

void say(int descriptor, std::string_view text) {
  std::ignore = write(descriptor, text.data(), text.size());
}

// A resource limit applies to each process by itself. But a takeover needs more than its rehearsal,
// for threads, buffers and the kernel's table. That is at most what the running daemon has now.
void lower_memory_limits(std::size_t bytes) {
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) continue;
    limit.rlim_cur -= std::min<rlim_t>(bytes, limit.rlim_cur - 1);  // Linux may ignore a limit of 0
    setrlimit(resource, &limit);
  }
}

// Its output is the time that saving took, and then any text. No other thread has come along, so it
// must take no lock of theirs, as the log would.
[[noreturn]] void act_as_child(int output, int program, Router& router, const State& state,
                               Instant began, std::size_t bytes_to_spare) {
  constexpr int its_program = STDERR_FILENO + 1;
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  keep_across_exec(dup2(program, its_program), true);
  close_range(its_program + 1, ~0U, 0);
  say(FileDescriptor{open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC)}.get(), "1000");
  std::string failure;
  try {
    write_state(dup2(make_state_file().get(), STDIN_FILENO), router, state);
  } catch (const std::exception& error) {
    failure = error.what();
  }
  const Duration saving = Clock::now() - began;
  std::ignore = write(STDOUT_FILENO, &saving, sizeof(saving));
  if (failure.empty()) {
    const StringList arguments{{state.program, "--rehearse"}};
    lower_memory_limits(bytes_to_spare);
    fexecve(its_program, arguments.get(), environ);
    failure = "it cannot be run: " + error_text();
  }
  say(STDOUT_FILENO, failure);
  _exit(EXIT_FAILURE);
}

std::string describe_failure(const siginfo_t& end, std::string_view output) {
  constexpr std::size_t longest_quote = 300;
  if (end.si_code != CLD_EXITED) return fmt::format("it was ended by signal {}", end.si_status);
  if (end.si_status == 0) return "it is no kestreld";
  output = config::trimmed(output);
  if (output.empty()) return fmt::format("it exited with status {}", end.si_status);
  return std::string{output.substr(0, std::min(output.find('\n'), longest_quote))};
}

}  // namespace

Rehearsal::Rehearsal(int program, Router& router, const State& state) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe");
  output_ = FileDescriptor{ends[0]};
  const FileDescriptor its_end{ends[1]};
  const std::size_t bytes_to_spare = memory_use().data + memory_margin();
  child_ = checked(fork(), "fork");  // NOLINT(cppcoreguidelines-prefer-member-initializer)
  if (child_ == 0) act_as_child(its_end.get(), program, router, state, began_, bytes_to_spare);
}

Rehearsal::~Rehearsal() {
  kill(child_, SIGKILL);
  kill(-child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

std::optional<Rehearsal::Times> Rehearsal::outcome() {
  siginfo_t end{};
  checked(waitid(P_PID, child_, &end, WEXITED | WNOHANG | WNOWAIT), "waitid");
  if (end.si_pid == 0) return std::nullopt;
  Duration saving{};
  std::ignore = read(output_.get(), &saving, sizeof(saving));
  std::string output(4096, '\0');
  output.resize(std::max<ssize_t>(read(output_.get(), output.data(), output.size()), 0));
  if (end.si_code != CLD_EXITED || end.si_status != 0 || !output.contains(success))
    throw std::runtime_error{describe_failure(end, output)};
  return Times{saving, Clock::now() - began_ - saving};
}

void rehearse(int state_file) {
  StateReader reader{state_file};
  reader.read_settings();
  const State& state = reader.state();
  if ((state.capabilities & ~effective_capabilities()) != 0)
    throw std::runtime_error{"it lacks capabilities that the running program has"};
  const Settings& settings = state.settings;
  if (settings.earlier) load_config_from(*settings.earlier->files, settings.path);
  AbsentHost host;
  Router router{load_config_from(*settings.files, settings.path), host, std::random_device{}(),
                Clock::now()};
  EventLoop loop;
  rpki::RoaFeed feed{loop, {}, {}};
  router.set_roas(feed.load(router.config(), state.rpki));
  reader.load_router(router, {});
  say(STDOUT_FILENO, fmt::format("{}, with {} routes\n", success, router.route_count()));
}

}  // namespace kestrel::upgrade
