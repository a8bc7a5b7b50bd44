#pragma once

#include <map>

#include "control/change_tracker.hpp"
#include "control/client.hpp"

namespace kestrel::control {

// What commands need of the daemon, beyond its router.
struct DaemonHooks {
  using Outcome = std::expected<void, std::string>;

  std::function<void(bool force, std::function<void(Outcome)> done)> reload;
  // Also counts what is pending outside the router, such as a reload.
  std::function<bool()> is_settled;
};

// Gives each request to its command.
class Commands {
 public:
  Commands(Router& router, DaemonHooks daemon);

  // For commands about the daemon's other parts. The name must be in `usages`.
  void add(std::string_view name, Handler handler);
  Answer answer(Request& request);

 private:
  Answer reload(Request& request) const;
  Answer track_changes(Request& request);

  Router& router_;
  DaemonHooks daemon_;
  ChangeTracker tracker_;
  std::map<std::string_view, Handler> handlers_;
};

}  // namespace kestrel::control
