#pragma once

#include <deque>
#include <thread>

#include "shell/control/daemon_hooks.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Reads the configuration again on a short-lived thread, so that a large one delays no keepalive.
// A rollback is a reload whose source is the earlier settings (journal/confirmed-reloads.md).
class Reloader {
 public:
  using Outcome = control::DaemonHooks::Outcome;
  using Done = control::DaemonHooks::Done;
  using Apply = std::function<Outcome(Config, bool force)>;
  using SharedConfig = std::shared_ptr<const Config>;

  // No reload takes effect before the time that `pause_until` gives.
  // Only `apply` may replace what `running` gives, since the reading thread uses it.
  Reloader(EventLoop& loop, std::filesystem::path path, std::function<SharedConfig()> running,
           Apply apply, std::function<Instant()> pause_until)
      : loop_{loop},
        path_{std::move(path)},
        config_{std::move(running)},
        apply_{std::move(apply)},
        pause_until_{std::move(pause_until)} {}

  // A request during a reload leads to another, since the file may have changed after it was read.
  void request(control::ReloadOptions options, Done done);
  // These two end the wait for a confirmation.
  Outcome confirm();
  void roll_back(Done done);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] control::ReloadStatus status() const { return status_; }
  [[nodiscard]] bool is_busy() const { return !jobs_.empty(); }

 private:
  struct Job {
    control::ReloadOptions options;
    SharedConfig restored;  // in place of the file
    std::vector<Done> waiting;

    [[nodiscard]] bool is_plain() const { return !restored && !options.confirm_within; }
  };

  void add(Job job, Done done);
  void start();
  void finish();
  Outcome apply(const Job& job);
  SharedConfig stop_waiting();

  EventLoop& loop_;
  std::filesystem::path path_;
  std::function<SharedConfig()> config_;
  Apply apply_;
  std::function<Instant()> pause_until_;
  EventLoop::Timer pause_{loop_, [this] { start(); }};
  EventLoop::Timer expiry_{loop_, [this] { roll_back({}); }};
  control::ReloadStatus status_;
  SharedConfig earlier_;  // while the running settings await confirmation
  std::deque<Job> jobs_;  // the first is under way
  std::expected<Config, std::string> loaded_;
  std::jthread reader_;
};

}  // namespace kestrel
