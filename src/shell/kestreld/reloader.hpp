#pragma once

#include <expected>
#include <filesystem>
#include <functional>
#include <thread>
#include <vector>

#include "core/config/config.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Reads the configuration again on a short-lived thread, so that a large one delays no keepalive.
class Reloader {
 public:
  using Outcome = std::expected<std::vector<std::string>, std::string>;  // warnings, or an error
  using Done = std::function<void(Outcome)>;
  using Apply = std::function<Outcome(Config, bool force)>;

  // No reload takes effect before the time that `pause_until` gives.
  // Only `apply` may replace what `running` gives, since the reading thread uses it.
  Reloader(EventLoop& loop, std::filesystem::path path, std::function<const Config&()> running,
           Apply apply, std::function<Instant()> pause_until)
      : loop_{loop},
        path_{std::move(path)},
        config_{std::move(running)},
        apply_{std::move(apply)},
        pause_until_{std::move(pause_until)} {}

  // A request during a reload leads to another, since the file may have changed after it was read.
  void request(bool force, Done done);
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool last_succeeded() const { return last_succeeded_; }
  [[nodiscard]] bool is_busy() const { return running_.is_wanted; }

 private:
  struct Requests {
    bool is_wanted = false;
    bool force = false;
    std::vector<Done> waiting;
  };

  void start();
  void read();
  void finish();

  EventLoop& loop_;
  std::filesystem::path path_;
  std::function<const Config&()> config_;
  Apply apply_;
  std::function<Instant()> pause_until_;
  EventLoop::Timer pause_{loop_, [this] { read(); }};
  bool last_succeeded_ = true;
  Requests running_;
  Requests next_;
  std::expected<Config, std::string> loaded_;
  std::jthread reader_;
};

}  // namespace kestrel
