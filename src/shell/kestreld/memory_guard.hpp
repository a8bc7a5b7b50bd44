#pragma once

#include <vector>

#include "core/router/router.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {

// Close to a limit on the process's memory, ends the session that has lately made it grow the most,
// with Cease 6/8. It acts ahead of the limit, since a control group kills without warning.
//
// The kernel says how much the process has grown, and the table whose routes have. Growth that no
// neighbor's routes explain, as by a reload or RPKI records, costs no session.
class MemoryGuard {
 public:
  // Call after each step of the router's work. Most calls only compare the time.
  void look(Router& router, Instant now);

 private:
  struct Account {
    ConnectionId connection{};
    std::int64_t stored = 0;      // when growth was last shared out
    std::uint64_t rows_seen = 0;  // Storage::growth_by() then
    std::int64_t rows = 0;        // how much of that this connection has added
    std::int64_t more = 0;        // since then
    std::int64_t charge = 0;      // halved with each second, and each margin's worth of growth
  };
  // Once it has rung, only further growth ends another session.
  class Alarm {
   public:
    bool rings(std::int64_t left, std::int64_t level);

   private:
    std::optional<std::int64_t> next_level_;
  };
  // What a closed session frees mostly stays with the process. So were each return ended only by
  // further growth, it would take a little more of the margin, until none was left.
  struct Ceiling {
    std::int64_t stored = 0;      // all neighbors' routes must stay within this
    std::int64_t left = 0;        // when it was set
    std::int64_t until_left = 0;  // unless so much memory is free again
    std::int64_t last_stored = 0;
  };

  [[nodiscard]] std::int64_t left_with_spare(const MemoryUse& use, Instant now);
  bool follow_growth(Router& router, std::int64_t resident, std::int64_t left,
                     std::int64_t plain_left, Instant now);
  void share_out(Router& router, std::int64_t growth);
  void forget_refills(Router& router);
  void forget_charges(Router& router);
  std::vector<Slot> take_greediest(Router& router, std::int64_t left, std::int64_t least_left);
  void end_sessions(Router& router, std::vector<Slot> slots, std::int64_t left,
                    std::int64_t least_left);

  Instant next_look_;
  Instant next_reading_of_limits_;
  Instant next_forgetting_;
  Instant last_shared_;
  Instant next_count_of_spare_;
  std::size_t spare_ = 0;
  // When growth was last shared out, or memory has since been at its least.
  std::int64_t last_resident_ = 0;
  std::int64_t last_left_ = 0;
  std::int64_t last_plain_left_ = 0;  // at the last look
  Alarm alarm_;
  Alarm alarm_without_spare_;      // which may be in pieces too small to use
  std::vector<Account> accounts_;  // by slot
  std::optional<Ceiling> ceiling_;
  LargeWorks large_works_;
  std::int64_t unexplained_ = 0;  // kept like a charge
  std::int64_t growth_since_halving_ = 0;
};

}  // namespace kestrel
