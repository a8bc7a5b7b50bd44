// The daemon's two ends of `kestrelctl upgrade`.

#include "core/router/flow_router.hpp"
#include "shell/kestreld/daemon.hpp"
#include "shell/nftables/enforcer.hpp"

namespace kestrel {

std::optional<std::string> Daemon::obstacle_to_upgrade() const {
  if (stop_signals_ > 0) return "the daemon is stopping";
  if (reloader_.is_busy()) return "a reload is under way";
  if (host_.is_changing_keys()) return "old TCP-AO keys are still being removed";
  // An exec waits for a thread that is stuck on a disk.
  if (FileJob::is_any_running()) return "a file is still being read";
  if (kernel_.is_warming_up()) return "the kernel is being filled for the first time";
  if (!roa_feed_.can_be_saved()) return "RPKI records are awaited";
  if (commands_.actions_under_way() > 1) return "a drain or another command is still running";
  return std::nullopt;
}

upgrade::State Daemon::describe() {
  upgrade::State state{.program = program_,
                       .started = started_,
                       .settings = reloader_.save(),
                       .rpki = roa_feed_.save(),
                       .tracking = commands_.tracker().save(),
                       .route_protocols = kernel::protocols_in(view_),
                       .sockets = host_.describe_sessions(),
                       .control = control_server_.descriptor()};
  if (read_only_server_) state.read_only_control = read_only_server_->descriptor();
  if (enforcer_) state.nftables = enforcer_->descriptor();
  return state;
}

upgrade::DaemonParts Daemon::parts_for_upgrade() {
  return {.obstacle = std::bind_front(&Daemon::obstacle_to_upgrade, this),
          .is_calm =
              [this](int own_client) {
                return monitors_.is_update_log_written() && !host_.is_closing() &&
                       !control_server_.has_new_client_but(own_client) &&
                       !(read_only_server_ && read_only_server_->has_new_client_but(own_client));
              },
          .describe = std::bind_front(&Daemon::describe, this),
          .describe_bfd = std::bind_front(&BfdLink::save, &bfd_),
          .hand_over_bfd = std::bind_front(&BfdLink::hand_over, &bfd_),
          .kernel_pause = [this] { return kernel_.pause(); },
          .freeze =
              [this](upgrade::State& state) {
                monitors_.flush_update_log();
                kernel_.tag_routes();
                host_.freeze(state.sockets);
              },
          .thaw = [this](const upgrade::State& state) { host_.thaw(state.sockets); }};
}

void Daemon::load(upgrade::Takeover& takeover) {
  const upgrade::State& state = takeover.state();
  program_ = state.program;
  host_.take_over(state.sockets);
  roa_feed_.take_over(router_.config(), state.rpki);
  takeover.load_router(router_, {.neighbors_known = [this] { kernel_.follow_roster(); },
                                 .routes_known = [this] { kernel_.adopt_routes(); }});
  kernel_.drop_leftovers();
  if (state.nftables)
    enforcer_ = std::make_shared<nftables::Enforcer>(loop_, router_, state.nftables);
  commands_.tracker().take_over(state.tracking);
}

void Daemon::commit(upgrade::Takeover& takeover) {
  takeover.commit([&] {
    router_.set_time(Clock::now());
    host_.thaw(takeover.state().sockets);
    bfd_.start(takeover.take_bfd());
  });
  router_.live_routes().extend_leases(Clock::now() - takeover.state().frozen_at);
  if (FlowRouter* flows = router_.flows())
    flows->extend_leases(Clock::now() - takeover.state().frozen_at);
  kernel_.end_sessions_without_carrier();
}

}  // namespace kestrel
