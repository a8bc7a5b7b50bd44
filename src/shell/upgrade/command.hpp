#pragma once

#include <mutex>

#include "shell/control/answer.hpp"
#include "shell/control/request.hpp"
#include "shell/upgrade/state.hpp"

namespace kestrel::upgrade {

// What an upgrade needs of the daemon, beyond its router.
struct DaemonParts {
  // What it is in the middle of that cannot be handed over, if anything.
  std::function<std::optional<std::string>()> obstacle;
  // Whether nothing would be cut short that is about to end, such as another client's command.
  std::function<bool(int own_client)> is_calm;
  // Changes nothing, and leaves out unsent output and BFD. It may throw std::runtime_error.
  std::function<State()> describe;
  using SavedBfd = std::optional<bfd::Service::Saved>;
  std::function<SavedBfd()> describe_bfd;
  std::function<void(Duration silence, const std::function<void(SavedBfd)>& exec)> hand_over_bfd;
  std::function<std::mutex*()> kernel_pause;
  // Takes the sessions' output from the daemon, and gives it back.
  std::function<void(State&)> freeze;
  std::function<void(const State&)> thaw;
};

// `kestrelctl upgrade`, up to the exec. The next program answers it.
class Command {
 public:
  Command(Router& router, DaemonParts daemon) : router_{router}, daemon_{std::move(daemon)} {}

  control::Answer answer(control::Request& request);
  [[nodiscard]] bool is_busy() const { return !attempt_.expired(); }

 private:
  class Attempt;

  Router& router_;
  DaemonParts daemon_;
  std::weak_ptr<Attempt> attempt_;
};

}  // namespace kestrel::upgrade
