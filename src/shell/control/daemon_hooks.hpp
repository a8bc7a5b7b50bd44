#pragma once

#include <expected>
#include <functional>

#include "core/config/config.hpp"

namespace kestrel::control {

// What commands need of the daemon, beyond its router.
struct DaemonHooks {
  using Outcome = std::expected<std::vector<std::string>, std::string>;  // warnings, or an error

  std::filesystem::path config_path;
  std::function<void(bool force, std::function<void(Outcome)> done)> reload;
  // Whether a reload would take this valid configuration.
  std::function<Outcome(const Config&, bool force)> check_reload;
  // Also counts what is pending outside the router, such as a reload.
  std::function<bool()> is_settled;
};

}  // namespace kestrel::control
