#pragma once

#include <map>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

class Neighbor;
class Router;

// Follows the arrival of the neighbors' tables after a start. Call look() at each `check_interval`.
class FirstTables {
 public:
  static constexpr Duration check_interval = Milliseconds{20};
  // Two of Kestrel's redials. A neighbor that takes longer is probably down.
  static constexpr Duration time_to_connect = Seconds{4};
  // After a start that is not graceful. It is half of what promise 3 allows.
  static constexpr Duration longest_wait = Seconds{30};

  FirstTables(const Router& router, Instant now) : router_{router}, last_look_{now} {}

  void look(Instant now);
  // How long the neighbors have had since the start, which leaves out our own pauses.
  [[nodiscard]] Duration waited() const { return waited_; }

  // For an established neighbor: it has neither sent End-of-RIB nor paused.
  bool is_sending(const Neighbor& neighbor);
  // Our own routes, or routes that have arrived, are not yet in the table as they will be.
  bool is_table_incomplete();
  // After a start that is not graceful: that is so, or a neighbor is sending or may yet connect.
  bool are_awaited();

 private:
  [[nodiscard]] bool has_open_range() const;

  struct Progress {
    std::uint64_t messages = 0;
    Duration patience_ends{};  // by waited()
    bool has_paused = false;
  };

  const Router& router_;
  Instant last_look_;
  Duration waited_{};
  bool lacked_records_ = false;
  std::map<Slot, Progress> progress_;
};

}  // namespace kestrel
