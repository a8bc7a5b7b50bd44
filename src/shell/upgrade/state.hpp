#pragma once

#include "core/handover/handover.hpp"
#include "shell/bfd/service.hpp"
#include "shell/config_file/source_files.hpp"
#include "shell/control/commands/change_tracker.hpp"
#include "shell/control/daemon_hooks.hpp"
#include "shell/control/neighbor_orders.hpp"
#include "shell/rpki/roa_feed.hpp"

namespace kestrel::upgrade {

// An established session's.
struct Socket {
  ConnectionId id{};
  int descriptor = -1;
  Duration hold_time{};
  int write_error = 0;
  Buffer unread;              // by the router
  Buffer unsent;              // it ends with a whole message
  std::uint64_t written = 0;  // before that, as the kernel counts

  void carry(auto& archive) {
    archive("connection", id);
    archive("descriptor", descriptor);
    archive("hold time", hold_time);
    archive("write error?", write_error);
    archive("unread", unread);
    archive("unsent", unsent);
    archive("written", written);
  }
};

struct Settings {
  // What returns unless a reload is confirmed.
  struct Earlier {
    std::shared_ptr<const SourceFiles> files;
    NeighborOrders orders;
    std::optional<rpki::SavedSource> rpki_file;  // unless the running settings name it too

    void carry(auto& archive) {
      archive("files", files);
      archive("orders", orders);
      archive("rpki file?", rpki_file);
    }
  };

  std::filesystem::path path;
  std::shared_ptr<const SourceFiles> files;
  control::ReloadStatus status;
  std::optional<Earlier> earlier;

  void carry(auto& archive) {
    archive("path", path);
    archive("files", files);
    archive("last succeeded?", status.last_succeeded);
    archive("last applied?", status.last_applied);
    archive("confirm by", status.confirm_by);
    archive("earlier", earlier);
  }
};

// All that is handed over beside the router's own state. Descriptors keep their numbers.
struct State {
  std::filesystem::path program;
  std::string process_name;
  std::uint64_t capabilities = 0;
  Instant started;
  Instant frozen_at;
  Settings settings;
  std::vector<rpki::SavedSource> rpki;
  control::ChangeTracker::Saved tracking;
  std::vector<std::uint8_t> route_protocols;  // of the host's other routes
  std::vector<Socket> sockets;
  std::optional<bfd::Service::Saved> bfd;
  std::vector<int> listeners;
  int control = -1;
  std::optional<int> read_only_control;
  std::optional<int> nftables;  // the socket that owns our table
  int client = -1;              // that has asked for the upgrade
  bool answers_in_json = false;
  int new_program = -1;
  pid_t undertaker = 0;

  [[nodiscard]] std::vector<int> descriptors() const;
};

// The state in memory that no path leads to, so that it dies with the process (promise 5).
FileDescriptor make_state_file();
void write_state(int file, Router& router, const State& state);
// The same in two steps, since BFD's part must be as fresh as can be.
void write_large_parts(int file, Router& router, const State& state);
void write_the_rest(int file, const State& state);

// Throws std::runtime_error.
class StateReader {
 public:
  explicit StateReader(int file);
  // With the RPKI records. They can take too long for BFD to wait.
  void read_settings();

  [[nodiscard]] State& state() { return state_; }
  // See handover::load().
  std::vector<std::string> load_router(Router& router, const handover::Progress& progress);

 private:
  std::shared_ptr<void> mapping_;
  handover::Loader records_;
  State state_;
};

}  // namespace kestrel::upgrade
