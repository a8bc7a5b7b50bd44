#include "scenarios/trial.hpp"

#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <sstream>

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

constexpr const char* log_file = "router.log";

Setup completed(Setup setup, const Context& context) {
  setup.peers = context.workload.feeds_then(std::move(setup.peers));
  setup.families = context.workload.families;
  setup.cores = context.link.router_cores();
  return setup;
}

std::string read_file(const char* name) {
  std::ostringstream text;
  text << std::ifstream{name}.rdbuf();
  return std::move(text).str();
}

}  // namespace

std::vector<Peer> customers(std::uint32_t count) {
  std::vector<Peer> peers(count);
  for (std::uint32_t index = 0; index < count; ++index) peers[index] = customer(index);
  return peers;
}

Trial::Trial(const Context& context, Setup setup)
    : context_{context},
      setup_{completed(std::move(setup), context)},
      crowd_{context.workload, setup_.peers, context.link.neighbor_cores()} {
  context_.router.write_config(setup_);
}

void Trial::start_router() {
  std::filesystem::remove(log_file);
  process_ = std::make_unique<Process>(context_.router.start(setup_), log_file,
                                       [this] { context_.link.enter_router_side(); });
}

void Trial::connect(std::size_t index) {
  wait_until([&] { return crowd_.open(index); });
}

void Trial::bring_up(std::size_t spare) {
  start_router();
  for (std::size_t index = 0; index + spare < crowd_.size(); ++index) connect(index);
  wait_until_idle();
}

void Trial::expect_best(std::size_t first_feed) {
  crowd_.expect([&](PrefixId id) { return context_.workload.best(id, first_feed); });
}

Cost Trial::time(const std::function<void()>& action) {
  const double cpu_before = process_ ? process_->cpu_seconds() : 0;
  const Time start = Clock::now();
  action();
  do {
    wait_until_right();
    wait_until_idle();
  } while (!all_right());
  Time end = start;
  for (std::size_t index = 0; index < crowd_.size(); ++index) {
    crowd_.with(index, [&](Speaker& speaker) {
      if (const auto& ledger = speaker.ledger()) end = std::max(end, ledger->right_since());
    });
  }
  return {seconds(end - start), process_->cpu_seconds() - cpu_before};
}

Cost Trial::load() { return time(senders_.prepare(crowd_, context_.workload)); }

Cost Trial::reload(const Setup& setup) { return time(prepare_reload(setup)); }

std::function<void()> Trial::prepare_reload(const Setup& setup) {
  context_.router.write_config(setup);
  const std::optional<Command> command = context_.router.reload(setup_, setup);
  setup_ = setup;
  return [this, command] {
    if (command) {
      reloader_.emplace(*command, log_file);
    } else {
      process_->signal(SIGHUP);
    }
  };
}

std::pair<double, std::string> Trial::ask(const Command& command) {
  const char* answer = "/run/answer";  // in memory
  Command limited{"timeout", std::to_string(context_.limit.count())};
  limited.insert(limited.end(), command.begin(), command.end());
  const Time start = Clock::now();
  Process{limited, answer}.finish();
  std::pair result{seconds(Clock::now() - start), read_file(answer)};
  std::filesystem::remove(answer);
  return result;
}

double Trial::take_lateness(std::size_t count) {
  Clock::duration worst{};
  for (std::size_t index = 0; index < count; ++index) {
    crowd_.with(index, [&](Speaker& speaker) {
      worst = std::max(worst, std::exchange(speaker.tally().worst_lateness, {}));
    });
  }
  return seconds(worst);
}

void Trial::wait_until(const std::function<bool()>& done) {
  constexpr auto patience = 20s;
  const Time deadline = Clock::now() + context_.limit;
  Time last_busy = Clock::now();
  Time next_weighing = last_busy + 200ms;
  double cpu = process_->cpu_seconds();
  while (!done()) {
    check_health();
    const Time now = Clock::now();
    if (now > deadline) {
      throw OverLimit{fmt::format("over {} s, with {:.0f} MiB by then", context_.limit.count(),
                                  process_->peak_mebibytes()) +
                      first_wrong()};
    }
    if (now > next_weighing) {
      next_weighing = now + 200ms;
      if (process_->peak_mebibytes() > 1024 * context_.gibibytes) {
        throw OverLimit{fmt::format("over {} GiB", context_.gibibytes)};
      }
    }
    if (now > last_busy + (patience / 2)) process_->find_children();
    if (process_->cpu_seconds() > cpu + 0.2) {
      cpu = process_->cpu_seconds();
      last_busy = now;
    }
    if (now > last_busy + patience) throw std::runtime_error{"the router is idle" + first_wrong()};
    std::this_thread::sleep_for(5ms);
  }
}

void Trial::wait_until_right() {
  wait_until([this] { return all_right(); });
}

void Trial::wait_until_idle() {
  constexpr auto window = 100ms;
  process_->find_children();
  wait_until([&] {
    const double before = process_->cpu_seconds();
    std::this_thread::sleep_for(window);
    return process_->cpu_seconds() - before < 0.1 * seconds(window);
  });
  check_health();
}

void Trial::check_health() {
  if (!process_->running()) {
    const std::string log = read_file(log_file);
    const std::size_t shown = std::min<std::size_t>(log.size(), 500);
    throw std::runtime_error{"the router exited: " + log.substr(log.size() - shown)};
  }
  for (std::size_t index = 0; index < crowd_.size(); ++index) {
    crowd_.with(index, [&](Speaker& speaker) {
      if (!speaker.is_open() || speaker.tally().fault.empty()) return;
      throw std::runtime_error{
          fmt::format("at {}, {}", speaker.peer().host.text(Family::ipv4), speaker.tally().fault)};
    });
  }
}

bool Trial::all_right() {
  const auto right = [](Speaker& speaker) {
    const auto& ledger = speaker.ledger();
    return !ledger || (ledger->wrong() == 0 && !speaker.has_backlog()) || speaker.is_slow();
  };
  for (std::size_t index = 0; index < crowd_.size(); ++index) {
    if (!crowd_.with(index, right)) return false;
  }
  return true;
}

std::string Trial::first_wrong() {
  std::string text;
  for (std::size_t index = 0; index < crowd_.size() && text.empty(); ++index) {
    crowd_.with(index, [&](Speaker& speaker) {
      const auto& ledger = speaker.ledger();
      if (const auto key = ledger ? ledger->first_wrong() : std::nullopt) {
        text =
            fmt::format(", but {} has {} wrong routes, such as that for {}",
                        speaker.peer().host.text(Family::ipv4), ledger->wrong(), to_string(*key));
      }
    });
  }
  return text;
}

}  // namespace kestrel::bench
