#pragma once

#include <map>
#include <vector>

#include "core/router/router.hpp"
#include "shell/kestreld/heap.hpp"

namespace kestrel {

// Close to a limit on the process's memory, ends the session that has lately brought the most, with
// Cease 6/8. It acts ahead of the limit, since a control group kills without warning.
class MemoryGuard {
 public:
  MemoryGuard();

  // Call after the router has taken the bytes.
  void note_input(Router& router, ConnectionId connection, std::size_t bytes);

 private:
  struct Limit {
    std::size_t MemoryUse::* measure;
    std::size_t bytes;
  };

  // Negative once the tightest limit's margin is being used.
  [[nodiscard]] std::int64_t room() const;
  void charge(ConnectionId connection, std::int64_t growth);
  void end_greediest_session(Router& router);

  std::vector<Limit> limits_;
  std::int64_t margin_ = 0;
  std::size_t bytes_since_look_ = 0;
  std::int64_t last_room_ = 0;
  // A lost session's memory takes a while to free. Meanwhile only further growth ends another.
  std::int64_t least_room_allowed_ = 0;
  std::map<ConnectionId, std::int64_t> charges_;  // halved with each margin's worth of growth
  std::int64_t growth_since_halving_ = 0;
};

}  // namespace kestrel
