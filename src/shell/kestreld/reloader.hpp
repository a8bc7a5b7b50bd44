#pragma once

#include <deque>

#include "shell/control/daemon_hooks.hpp"
#include "shell/io/file_job.hpp"
#include "shell/io/memory.hpp"
#include "shell/upgrade/state.hpp"

namespace kestrel {

// Reads the configuration again on a short-lived thread, so that a large one delays no keepalive.
// A rollback is a reload whose source is the earlier settings (journal/confirmed-reloads.md).
class Reloader {
 public:
  using Outcome = control::DaemonHooks::Outcome;
  using Done = control::DaemonHooks::Done;
  // A rollback is forced too, and does without a socket that cannot be opened again.
  enum class Kind : std::uint8_t { guarded, forced, rollback };
  using Apply = std::function<Outcome(Config, Kind)>;

  Reloader(EventLoop& loop, const upgrade::Settings& settings, Router& router,
           rpki::RoaFeed& roa_feed, Apply apply)
      : loop_{loop},
        path_{settings.path},
        router_{router},
        roa_feed_{roa_feed},
        apply_{std::move(apply)} {
    take_over(settings);
  }

  // A request during a reload leads to another, since the file may have changed after it was read.
  void request(control::ReloadOptions options, Done done);
  // These two end the wait for a confirmation.
  Outcome confirm();
  void roll_back(Done done);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] control::ReloadStatus status() const { return status_; }
  // Throws std::runtime_error if no files have the settings.
  [[nodiscard]] upgrade::Settings save() const;
  [[nodiscard]] bool is_busy() const { return !jobs_.empty(); }

 private:
  struct Earlier {
    std::shared_ptr<const Config> config;
    NeighborOrders orders;
    std::shared_ptr<const SourceFiles> files;
  };
  struct Job {
    control::ReloadOptions options;
    std::optional<Earlier> restored;  // in place of the file
    std::vector<Done> waiting;
    bool only_compares = false;  // the files with the running settings

    [[nodiscard]] bool is_plain() const {
      return !restored && !only_compares && !options.confirm_within;
    }
  };
  struct Loaded {
    std::expected<Config, std::string> config;
    SourceFiles files;
  };

  void take_over(const upgrade::Settings& settings);
  void add(Job job, Done done);
  void start();
  [[nodiscard]] bool is_running(const RpkiFile& file) const;
  void restore_rpki_file();
  void prepare();
  void finish();
  Outcome apply(const Job& job);
  Outcome restore(const Earlier& earlier);
  std::optional<Earlier> stop_waiting();

  EventLoop& loop_;
  std::filesystem::path path_;
  Router& router_;
  rpki::RoaFeed& roa_feed_;
  Apply apply_;
  EventLoop::Timer retry_{loop_, [this] { start(); }};
  EventLoop::Timer expiry_{loop_, [this] { roll_back({}); }};
  control::ReloadStatus status_;
  std::optional<Earlier> earlier_;  // until it is back, or other settings are accepted
  std::deque<Job> jobs_;            // the first is under way
  PromisedMemory for_rollback_;
  Loaded loaded_;
  std::shared_ptr<const SourceFiles> files_;  // null if the running settings differ from them
  std::optional<FileJob> reader_;
};

}  // namespace kestrel
