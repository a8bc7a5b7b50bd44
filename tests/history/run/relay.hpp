#pragma once

#include <deque>
#include <functional>
#include <map>
#include <thread>

#include "run/bfd_filter.hpp"
#include "run/wire.hpp"

namespace history {

// Stands in the middle of every session. Several threads share the sessions, and write a file each.
class Relay {
 public:
  Relay(const Scenario& scenario, const Network& network, const Hosts& hosts,
        const std::filesystem::path& folder, bool drop_packets);

  // Cuts add up: a direction carries again when each of its cuts has been restored.
  void cut(SessionId session, Side from);
  void restore(SessionId session, Side from);
  [[nodiscard]] bool is_cut(SessionId session) const;
  // Has the session's thread do something to its wire, within a few milliseconds, if this
  // host has one.
  void post(SessionId session, std::function<void(Wire&)> action);
  void finish_posted();
  [[nodiscard]] Millis last_update() const;

 private:
  struct Shard {
    Shard(const Network& network, const Hosts& hosts, const std::filesystem::path& folder,
          std::size_t number, bool drop_packets);
    void run(const std::stop_token& stop);
    void tick(Millis elapsed);
    void post(std::function<void()> action);

    WireContext context;
    std::map<SessionId, Wire> wires;
    std::mutex mutex;
    std::vector<std::function<void()>> actions;
  };

  BfdFilter bfd_filter_;  // first, as it needs low descriptors
  std::deque<Shard> shards_;
  std::vector<std::array<int, 2>> cuts_;
  std::vector<std::jthread> threads_;
};

}  // namespace history
