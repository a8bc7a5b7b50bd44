#include "shell/upgrade/command.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "shell/io/inherited_listeners.hpp"
#include "shell/io/log.hpp"
#include "shell/io/memory.hpp"
#include "shell/io/system_error.hpp"
#include "shell/upgrade/process.hpp"
#include "shell/upgrade/rehearsal.hpp"
#include "shell/upgrade/takeover.hpp"

namespace kestrel::upgrade {
namespace {

using Refusal = control::CommandError;

constexpr Duration between_looks = Milliseconds{5};
constexpr Seconds longest_wait{30};
constexpr Seconds longest_wait_for_calm{3};
constexpr Seconds longest_pause{25};  // within kestrelctl's patience
constexpr Seconds least_time_to_rehearse{10};
// No BFD packet leaves until the next program has started, which a busy host or disk may delay.
constexpr Seconds longest_exec{3};

double in_seconds(Duration time) { return std::chrono::duration<double>{time}.count(); }

FileDescriptor open_program(const std::filesystem::path& path) {
  FileDescriptor program{open(path.c_str(), O_PATH | O_CLOEXEC)};
  if (!program) throw Refusal{"{}: {}", path.string(), error_text()};
  return program;
}

auto last_change_of(const FileDescriptor& file) {
  struct stat status{};
  checked(fstat(file.get(), &status), "fstat");
  return std::pair{status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// The rehearsal needs a second table and the state, and the next program a copy of each descriptor.
void check_resources(const State& state) {
  read_memory_limits();  // an idle daemon's may be old
  const MemoryUse use = memory_use();
  const auto needed = static_cast<std::int64_t>(2 * use.resident);
  if (memory_left(use) - memory_margin() < needed)
    throw Refusal{"it needs {} MiB of free memory, for a second copy of the table", needed >> 20};
  constexpr std::size_t others = 64;
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (const std::size_t count = 2 * state.descriptors().size() + others; count > limit.rlim_cur)
    throw Refusal{"it needs {} file descriptors, and the limit is {}", count, limit.rlim_cur};
}

}  // namespace

class Command::Attempt {
 public:
  Attempt(const Command& command, const control::Request& request)
      : router_{command.router_},
        daemon_{command.daemon_},
        client_{request.socket},
        json_{request.json} {}

  // It returns only to be called again.
  void advance(Instant now) {
    router_.set_time(now);
    const Duration since_last_look = now - std::exchange(last_look_, now);
    if (rehearsal_) watch_rehearsal(*rehearsal_, now);
    if (rehearsal_) return;
    if (rehearsed_settings_ != router_.settings().config) times_.reset();
    if (const std::optional<std::string> what = obstacle(now)) {
      if (now < waiting_since_ + longest_wait) return;
      throw Refusal{"after {} s of waiting, {}", longest_wait.count(), *what};
    }
    if (!times_) {
      begin_rehearsal();
      return;
    }
    // The moments between obstacles add up, since short jobs may recur for good.
    waited_for_calm_ += since_last_look;
    if ((handover::is_calm(router_) && daemon_.is_calm(client_)) ||
        waited_for_calm_ >= longest_wait_for_calm ||
        now >= waiting_since_ + longest_wait - longest_wait_for_calm)
      hand_over();
  }

 private:
  [[nodiscard]] Duration allowed_pause(Instant now) const {
    return std::min<Duration>(handover::latest_resumption(router_) - now, longest_pause);
  }

  // A rehearsal leaves the kernel out.
  [[nodiscard]] Duration time_to_adopt() const {
    constexpr Duration for_each_route = std::chrono::microseconds{2};
    const KernelTable* kernel = router_.kernel();
    if (kernel == nullptr) return {};
    return for_each_route * static_cast<std::int64_t>(kernel->counts(router_.route_count()).routes);
  }

  // If the new program fails at its last step, the old one has to load the state too.
  [[nodiscard]] Duration time_to_load() const {
    return times_ ? 2 * (times_->loading + time_to_adopt()) : Duration{};
  }

  [[nodiscard]] std::optional<std::string> obstacle(Instant now) const {
    if (auto what = daemon_.obstacle()) return what;
    if (auto what = handover::obstacle(router_)) return what;
    const Duration pause = times_ ? times_->saving + time_to_load() : Duration{};
    if (pause <= allowed_pause(now)) return std::nullopt;
    return fmt::format(
        "routing could pause for {:.1f} s, but a failure must be repaired within {:.1f} s; "
        "a longer hold_time allows more",
        in_seconds(pause), in_seconds(allowed_pause(now)));
  }

  State describe() const {
    State state = daemon_.describe();
    state.process_name = process_name();
    state.capabilities = effective_capabilities();
    state.listeners = own_listeners();
    state.client = client_;
    state.answers_in_json = json_;
    state.new_program = program_.get();
    return state;
  }

  void begin_rehearsal() {
    State state = describe();
    state.bfd = daemon_.describe_bfd();
    path_ = state.program;
    program_ = open_program(path_);
    program_changed_at_ = last_change_of(program_);
    check_resources(state);
    rehearsed_settings_ = router_.settings().config;
    std::ignore = std::signal(SIGCHLD, SIG_DFL);  // or Linux may not keep a child's status
    std::ignore = std::signal(SIGXFSZ, SIG_IGN);  // RLIMIT_FSIZE applies to the state
    rehearsal_ = std::make_unique<Rehearsal>(program_.get(), router_, state);
  }

  void watch_rehearsal(Rehearsal& rehearsal, Instant now) {
    try {
      times_ = rehearsal.outcome();
      const Duration spent = now - rehearsal.began();
      if (!times_ && spent > std::max<Duration>(allowed_pause(now), least_time_to_rehearse))
        throw Refusal{"it had not loaded the state after {:.0f} s", in_seconds(spent)};
    } catch (const std::runtime_error& error) {
      throw Refusal{"{} failed its rehearsal: {}", path_.string(), error.what()};
    }
    if (times_) rehearsal_.reset();
    waiting_since_ = now;
    waited_for_calm_ = {};
  }

  [[noreturn]] void hand_over() const {
    if (last_change_of(program_) != program_changed_at_)
      throw Refusal{"{} has changed since its rehearsal began", path_.string()};
    log_line(fmt::format("handing over to {}", path_.string()));
    // An exec would wait for the log's thread, with every other one ended.
    if (!flush_log()) throw Refusal{"the log's disk is not taking writes"};
    const Undertaker undertaker;
    State state = describe();
    state.undertaker = undertaker.id();
    state.frozen_at = router_.time();
    daemon_.freeze(state);
    try {
      exec(state);
    } catch (const std::exception&) {
      for (const int descriptor : state.descriptors()) keep_across_exec(descriptor, false);
      daemon_.thaw(state);
      throw;
    }
  }

  // Routing must go on if the kernel takes the time that is needed for loading.
  std::unique_lock<std::mutex> pause_kernel(Instant frozen_at) const {
    std::mutex* pause = daemon_.kernel_pause();
    if (pause == nullptr) return {};
    const Instant latest = frozen_at + allowed_pause(frozen_at) - time_to_load();
    std::unique_lock lock{*pause, std::defer_lock};
    while (!lock.try_lock()) {
      if (Clock::now() > latest) throw Refusal{"the kernel is too slow in taking routes"};
      std::this_thread::sleep_for(between_looks);
    }
    return lock;
  }

  [[noreturn]] void exec(State& state) const {
    Caretaker caretaker{state.sockets, state.frozen_at};
    const FileDescriptor file = make_state_file();
    write_large_parts(file.get(), router_, state);
    // BFD is silent during an exec, which waits for any thread that is inside the kernel.
    const std::unique_lock<std::mutex> kernel_pause = pause_kernel(state.frozen_at);
    caretaker.send_now();
    daemon_.hand_over_bfd(longest_exec, [&](DaemonParts::SavedBfd bfd) {
      state.bfd = std::move(bfd);
      write_the_rest(file.get(), state);
      start_next_program(state, file);
    });
    std::unreachable();
  }

  [[noreturn]] void start_next_program(const State& state, const FileDescriptor& file) const {
    const FileDescriptor old_program = open_program("/proc/self/exe");
    const Instant now = Clock::now();
    const Duration left = state.frozen_at + allowed_pause(state.frozen_at) - now;
    if (left <= Duration{}) throw Refusal{"writing the state took too long"};
    std::vector<std::string> environment = own_environment();
    environment.push_back(Handoff{file.get(), old_program.get(), now + left / 2}.variable());
    for (const int descriptor : state.descriptors()) keep_across_exec(descriptor, true);
    for (const int descriptor : {file.get(), old_program.get()}) keep_across_exec(descriptor, true);
    fexecve(program_.get(), StringList{own_arguments()}.get(), StringList{environment}.get());
    throw Refusal{"{} cannot be run: {}", path_.string(), error_text()};
  }

  Router& router_;
  const DaemonParts& daemon_;
  int client_;
  bool json_;
  Instant waiting_since_ = Clock::now();
  Instant last_look_ = waiting_since_;
  Duration waited_for_calm_{};
  std::filesystem::path path_;
  FileDescriptor program_;
  std::pair<std::int64_t, std::int64_t> program_changed_at_;
  std::shared_ptr<const Config> rehearsed_settings_;
  std::unique_ptr<Rehearsal> rehearsal_;
  std::optional<Rehearsal::Times> times_;
};

control::Answer Command::answer(control::Request& request) {
  request.expect_end();
  if (!attempt_.expired()) throw Refusal{"another upgrade is under way"};
  const auto attempt = std::make_shared<Attempt>(*this, request);
  attempt_ = attempt;
  return [attempt, &router = router_](std::string& /*out*/, Instant now) -> control::Resume {
    try {
      attempt->advance(now);
    } catch (const std::exception& error) {
      router.live_routes().extend_leases(Clock::now() - now);  // no renewal was read meanwhile
      log_line(describe_refusal(error.what()));
      throw Refusal{"{}", describe_refusal(error.what())};
    }
    return now + between_looks;
  };
}

}  // namespace kestrel::upgrade
