#pragma once

#include <expected>
#include <functional>

#include "core/config/config.hpp"

namespace kestrel::control {

struct ReloadOptions {
  bool force = false;
  std::optional<Duration> confirm_within;  // or the earlier settings return
};

struct Reloaded {
  std::vector<std::string> warnings;
  bool has_changed = false;
  bool is_as_read = true;  // no running setting was kept in place of what the files say
};

struct ReloadStatus {
  bool last_succeeded = true;  // false also once it has been rolled back
  std::optional<Instant> last_applied;
  std::optional<Instant> confirm_by;
};

// What commands need of the daemon, beyond its router.
struct DaemonHooks {
  using Outcome = std::expected<Reloaded, std::string>;
  using Done = std::function<void(Outcome)>;

  std::filesystem::path config_path;
  std::function<void(ReloadOptions, Done)> reload;
  std::function<Outcome()> confirm;
  std::function<void(Done)> roll_back;
  std::function<ReloadStatus()> reload_status;
  // Whether a reload would take this valid configuration.
  std::function<Outcome(const Config&, bool force)> check_reload;
  // The trial of its RPKI file that a reload makes first. The configuration must last until the
  // call.
  using Records = std::expected<std::shared_ptr<const RoaTable>, std::string>;
  std::function<void(const Config&, std::function<void(Records)>)> try_rpki;
  // Also counts what is pending outside the router, such as a reload.
  std::function<bool()> is_settled;
  Instant started = Clock::now();
};

inline constexpr const char* awaits_confirmation =
    "the last reload awaits `kestrelctl confirm` or `kestrelctl rollback`";

}  // namespace kestrel::control
