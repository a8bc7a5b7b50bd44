#include "shell/upgrade/handoff.hpp"

#include <fmt/format.h>

#include <array>
#include <csignal>
#include <sstream>

#include "shell/netlink/lock_waits.hpp"
#include "shell/upgrade/process.hpp"

namespace kestrel::upgrade {
namespace {

constexpr const char* variable_name = "KESTREL_HANDOFF";
constexpr int deadline_signal = SIGXCPU;
constexpr std::array fatal_signals{SIGSEGV, SIGBUS,  SIGILL, SIGFPE,
                                   SIGABRT, SIGTRAP, SIGSYS, deadline_signal};
constexpr std::size_t longest_failure = 300;
constexpr Duration longest_extension = Seconds{15};

std::vector<std::string> environment_for_return(const Handoff& handoff) {
  std::vector<std::string> variables = own_environment();
  variables.insert(variables.begin(), handoff.variable() + std::string(longest_failure + 1, '\0'));
  return variables;
}

// All is made beforehand, since a signal's handler may not allocate.
struct WayBack {
  explicit WayBack(const Handoff& handoff)
      : program{handoff.old_program},
        deadline{handoff.give_up_at},
        environment{environment_for_return(handoff)} {}

  int program;
  Instant deadline;
  StringList arguments{own_arguments()};
  StringList environment;
  std::vector<char> stack = std::vector<char>(64 << 10);
  stack_t usual_stack{};
  std::array<struct sigaction, fatal_signals.size()> usual_actions{};
  std::terminate_handler usual_terminate = nullptr;
  timer_t timer{};
};

std::unique_ptr<WayBack> way_back;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

[[noreturn]] void go_back(std::string_view failure) {
  char* variable = way_back->environment.get()[0];
  char* end = variable + std::strlen(variable);
  *end = ' ';
  failure.copy(end + 1, longest_failure);
  fexecve(way_back->program, way_back->arguments.get(), way_back->environment.get());
  _exit(EXIT_FAILURE);
}

void set_alarm(Instant when) {
  const Duration since = when.time_since_epoch();
  const itimerspec time{.it_value = {since / Seconds{1}, (since % Seconds{1}).count()}};
  timer_settime(way_back->timer, TIMER_ABSTIME, &time, nullptr);
}

// The old program would have to wait for Linux's routing lock too, and so would the exec itself.
Instant extended_deadline() {
  return way_back->deadline + std::min(kernel::time_waited_for_lock(), longest_extension);
}

bool is_delayed_by_the_kernel(Instant now) {
  return kernel::is_any_thread_in_netlink() ? now < way_back->deadline + longest_extension
                                            : now < extended_deadline();
}

void on_signal(int number) {
  if (const Instant now = Clock::now();
      number == deadline_signal && is_delayed_by_the_kernel(now)) {
    set_alarm(std::max(now + Milliseconds{20}, extended_deadline()));
    return;
  }
  go_back(number == deadline_signal ? "it took too long to load the state" : "it crashed");
}

void on_terminate() {
  try {
    if (const std::exception_ptr error = std::current_exception()) std::rethrow_exception(error);
  } catch (const std::exception& error) {
    go_back(error.what());
  }
  on_signal(SIGABRT);
}

// A handler's own signal stays blocked through its exec.
void unblock_fatal_signals() {
  sigset_t signals{};
  for (const int number : fatal_signals) sigaddset(&signals, number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet
std::optional<Handoff> Handoff::take() {
  const char* value = std::getenv(variable_name);
  if (value == nullptr) return std::nullopt;
  std::istringstream words{value};
  Handoff handoff;
  Duration::rep deadline = 0;
  words >> handoff.state_file >> handoff.old_program >> deadline;
  handoff.give_up_at = Instant{Duration{deadline}};
  if (words.get() == ' ') {
    std::getline(words, handoff.failure.emplace());
    unblock_fatal_signals();
  }
  unsetenv(variable_name);
  return handoff;
}
// NOLINTEND(concurrency-mt-unsafe)

std::string Handoff::variable() const {
  return fmt::format("{}={} {} {}", variable_name, state_file, old_program,
                     give_up_at.time_since_epoch().count());
}

SafetyNet::SafetyNet(const Handoff& handoff) {
  way_back = std::make_unique<WayBack>(handoff);
  const stack_t stack{.ss_sp = way_back->stack.data(), .ss_size = way_back->stack.size()};
  sigaltstack(&stack, &way_back->usual_stack);
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_ONSTACK | SA_RESTART;
  for (std::size_t at = 0; at < fatal_signals.size(); ++at)
    sigaction(fatal_signals.at(at), &action, &way_back->usual_actions.at(at));
  way_back->usual_terminate = std::set_terminate(on_terminate);
  unblock_fatal_signals();

  sigevent event{.sigev_signo = deadline_signal, .sigev_notify = SIGEV_SIGNAL};
  if (timer_create(CLOCK_MONOTONIC, &event, &way_back->timer) != 0) go_back("it can have no timer");
}

void SafetyNet::enforce_deadline() { set_alarm(way_back->deadline); }

SafetyNet::~SafetyNet() {
  timer_delete(way_back->timer);
  std::set_terminate(way_back->usual_terminate);
  for (std::size_t at = 0; at < fatal_signals.size(); ++at)
    sigaction(fatal_signals.at(at), &way_back->usual_actions.at(at), nullptr);
  sigaltstack(&way_back->usual_stack, nullptr);
  way_back.reset();
}

}  // namespace kestrel::upgrade
