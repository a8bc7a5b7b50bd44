#pragma once

#include "core/config/config.hpp"
#include "core/router/host_routes.hpp"
#include "shell/control/daemon_hooks.hpp"
#include "shell/io/file_job.hpp"

namespace kestrel::control {

// A configuration file that is read on trial.
struct Candidate {
  struct OwnRoute {
    Prefix prefix;
    const OriginatedGroup* group = nullptr;  // null if it is not in the list
  };

  bool is_read = false;  // until then, the rest is empty
  std::string error;
  std::shared_ptr<const Config> config;
  std::shared_ptr<const RoaTable> roas;  // if they all come from a file
  // Sorted: where origination differs from the running configuration's, and the default routes.
  std::vector<OwnRoute> own_changes;
  HostFindings host;  // as they would be
};

// Reads candidates on a thread, so that a large one delays no keepalive; and one at a time, since
// each may take as much memory as the running configuration.
class CandidateReader {
 public:
  CandidateReader(EventLoop& loop, const DaemonHooks& daemon) : loop_{loop}, daemon_{daemon} {}

  // Without a path, the candidate is the running configuration. Throws CommandError while the last
  // one is in use.
  std::shared_ptr<const Candidate> read(const std::optional<std::filesystem::path>& path,
                                        std::shared_ptr<const Config> running,
                                        const LiveRouteMap& from_host);

 private:
  void try_rpki_file(const std::shared_ptr<Candidate>& candidate) const;

  EventLoop& loop_;
  const DaemonHooks& daemon_;
  std::weak_ptr<const Candidate> last_;
  std::optional<FileJob> job_;
};

}  // namespace kestrel::control
