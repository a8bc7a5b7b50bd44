#pragma once

#include <filesystem>

#include "core/router/router.hpp"
#include "shell/control/commands.hpp"
#include "shell/control/commands/filters.hpp"
#include "shell/control/doctor/doctor.hpp"
#include "shell/control/socket/server.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/io/expendable.hpp"
#include "shell/kestreld/bfd_link.hpp"
#include "shell/kestreld/caller_list.hpp"
#include "shell/kestreld/discovery.hpp"
#include "shell/kestreld/heap.hpp"
#include "shell/kestreld/kernel_link.hpp"
#include "shell/kestreld/listeners.hpp"
#include "shell/kestreld/overload.hpp"
#include "shell/kestreld/packing.hpp"
#include "shell/kestreld/reloader.hpp"
#include "shell/kestreld/tcp_host.hpp"
#include "shell/monitor/monitors.hpp"
#include "shell/rpki/roa_feed.hpp"
#include "shell/upgrade/command.hpp"
#include "shell/upgrade/process.hpp"
#include "shell/upgrade/takeover.hpp"

namespace kestrel {

// Blocks the signals that a Daemon handles, and returns where it reads them. Call it first of all,
// so that none is lost during start-up.
FileDescriptor capture_signals();

// The shell around a Router: sockets, signals and the clock.
class Daemon {
 public:
  // Throws if something that the configuration asks for cannot be had.
  Daemon(const upgrade::Settings& settings, std::shared_ptr<const Config> config,
         FileDescriptor signals, upgrade::Takeover* takeover = nullptr);

  // Until SIGTERM or SIGINT, and a planned stop, which a second signal cuts short.
  void run();

 private:
  [[nodiscard]] bool is_settled() const;
  void read_signal();
  [[nodiscard]] std::string metrics() const;
  [[nodiscard]] Reloader::Outcome check_settings(const Config& config, Reloader::Kind kind) const;
  // For `plan`, which opens no socket.
  [[nodiscard]] Reloader::Outcome check_reload(const Config& config, bool force);
  // Null unless that configuration would begin a wait for RPKI records.
  std::expected<std::shared_ptr<const RoaTable>, std::string> routes_in_use_for(
      const Config& config);
  Reloader::Outcome apply(Config config, Reloader::Kind kind);
  [[nodiscard]] std::unique_ptr<control::Server> serve_read_only(const Config& config,
                                                                 std::optional<int> inherited = {});
  void enforce_filters(const Config& config);
  void sample_load(Instant now);
  void take_turn(Instant latest);
  [[nodiscard]] bool will_restart_gracefully();
  [[nodiscard]] bool drain();
  void shut_down();
  [[nodiscard]] bool is_hurried() const { return stop_signals_ > 1; }
  [[nodiscard]] std::optional<std::string> obstacle_to_upgrade() const;
  [[nodiscard]] upgrade::State describe();
  [[nodiscard]] upgrade::DaemonParts parts_for_upgrade();
  void load(upgrade::Takeover& takeover);
  void commit(upgrade::Takeover& takeover);

  std::filesystem::path program_ = upgrade::program_path();
  KernelLink::Handover handover_;
  Instant started_;
  EventLoop loop_;
  Heap heap_{loop_};
  NetworkView view_;
  LinkLookup links_{view_};
  TcpHost host_{loop_, links_};
  Router router_;
  KernelLink kernel_{loop_,
                     router_,
                     view_,
                     links_,
                     {.sessions_moved = [this] { bfd_.configure_soon(); },
                      .addresses_changed = [this] { listeners_.follow_links(); }},
                     handover_};
  BfdLink bfd_{loop_, router_, links_, host_};
  control::EnforcerSlot enforcer_;
  Packing packing_{loop_, std::bind_front(&BfdLink::set_packed, &bfd_)};
  Overload overload_;
  Discovery discovery_{loop_, router_, view_};
  rpki::RoaFeed roa_feed_{loop_, [this](auto roas) { router_.set_roas(std::move(roas)); },
                          [this] { return router_.output().is_applying_roas(); }};
  Expendable history_{[this] { router_.shorten_history(); }};
  Listeners listeners_;
  Reloader reloader_;
  monitor::Monitors monitors_{loop_, router_, std::bind_front(&Daemon::metrics, this)};
  control::Doctor doctor_;
  control::Commands commands_{loop_,
                              router_,
                              {.config_path = reloader_.path(),
                               .reload = std::bind_front(&Reloader::request, &reloader_),
                               .confirm = std::bind_front(&Reloader::confirm, &reloader_),
                               .roll_back = std::bind_front(&Reloader::roll_back, &reloader_),
                               .reload_status = std::bind_front(&Reloader::status, &reloader_),
                               .check_reload = std::bind_front(&Daemon::check_reload, this),
                               .try_rpki = std::bind_front(&rpki::RoaFeed::prepare, &roa_feed_),
                               .is_settled = std::bind_front(&Daemon::is_settled, this),
                               .started = started_}};
  upgrade::Command upgrade_{router_, parts_for_upgrade()};
  control::Server control_server_;
  std::unique_ptr<control::Server> read_only_server_;
  CallerList callers_{loop_, router_};
  FileDescriptor signals_;
  EventLoop::Watch signal_watch_;
  unsigned stop_signals_ = 0;
};

}  // namespace kestrel
