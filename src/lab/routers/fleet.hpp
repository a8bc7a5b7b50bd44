#pragma once

#include <deque>
#include <thread>

#include "lab/routers/origination_file.hpp"
#include "lab/routers/process.hpp"
#include "lab/scenario/conditions.hpp"
#include "lab/support/parallel.hpp"

namespace kestrel::lab {

// From so many routers on, they compete for the processors.
inline constexpr std::size_t crowd = 200;

struct FleetChoice {
  HostIndex host = 0;
  std::filesystem::path kestreld;
  std::filesystem::path bird;
  double bird_share = 0;
  std::filesystem::path other_kestreld;
  double other_share = 0;
  bool equal_shares = false;  // of the processors
};

// The daemons of this host, and their files.
class Fleet {
 public:
  Fleet(const Setup& setup, const Conditions& conditions, const FleetChoice& choice);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;
  Fleet(Fleet&&) = delete;
  Fleet& operator=(Fleet&&) = delete;
  ~Fleet();

  [[nodiscard]] const Setup& setup() const { return setup_; }
  [[nodiscard]] HostIndex host() const { return host_; }
  [[nodiscard]] const std::vector<RouterIndex>& routers() const { return routers_; }
  // Those of them that should answer.
  [[nodiscard]] std::vector<RouterIndex> present() const;
  [[nodiscard]] bool has(RouterIndex router) const { return conditions_.host_of(router) == host_; }
  // Also of a router on another host.
  [[nodiscard]] const Make& make(RouterIndex router) const { return *makes_[router]; }
  [[nodiscard]] const std::optional<Process>& process(RouterIndex router) const {
    return processes_[router];
  }
  // Of all daemons so far, killed ones included.
  [[nodiscard]] double cpu_seconds() const;
  // How long a round over all daemons must last, to visit only so many a second for each core.
  [[nodiscard]] double seconds_for_round(double visits) const;

  // Starts every daemon that is not killed, and leaves it stopped, so that the first cannot take
  // the processors from the launch of the rest.
  void launch_stopped();
  void start(RouterIndex router);
  void kill(RouterIndex router);
  // It does not wait. One that is absent, busy with an upgrade or of another make is passed over.
  void upgrade(RouterIndex router);
  [[nodiscard]] bool is_upgrading(RouterIndex router) const { return upgrades_.contains(router); }
  // Brings the member's files of prefixes up to date with the event.
  void write_originations(const Event& event);
  // Refuses to go on if a daemon has ended by itself, or has failed an upgrade.
  void require_all_alive();

 private:
  void require_memory() const;
  void warn_of_overload() const;
  void follow_upgrades();

  const Setup& setup_;
  const Conditions& conditions_;
  HostIndex host_;
  unsigned cores_ = usable_cores();
  bool has_equal_shares_;
  int least_niceness_ = 0;
  std::unique_ptr<Make> kestrel_;
  std::unique_ptr<Make> other_kestrel_;
  std::unique_ptr<Make> bird_;
  std::vector<RouterIndex> routers_;
  std::vector<const Make*> makes_;
  std::map<std::pair<MemberIndex, const Make*>, OriginationFile> originations_;
  std::vector<std::jthread>
      launchers_;  // parked, since a daemon ends with the thread that started it
  std::deque<std::optional<Process>> processes_;
  std::map<RouterIndex, Call> upgrades_;
  double cpu_of_killed_ = 0;
};

std::uint64_t available_memory();

}  // namespace kestrel::lab
