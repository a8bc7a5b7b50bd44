#pragma once

#include "core/router/storage.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {

// Tells the table's budget how much memory is left under the process's limits, and ends the
// sessions that the budget refuses, with Cease 6/8. It acts ahead of the limit, since a control
// group kills without warning.
class MemoryGuard {
 public:
  // Call after each step of the router's work. Most calls only compare the time.
  void look(Router& router, Instant now);

 private:
  void measure(Storage storage);
  [[nodiscard]] std::int64_t left_with_spare(Storage storage);
  void promise_output(std::size_t bytes);
  void allow_worklists(Budget& budget, std::int64_t fresh, std::int64_t left);
  bool await_large_works();
  void note_growth(std::int64_t untaken, std::int64_t spare, std::size_t owed);
  [[nodiscard]] std::size_t owable(std::int64_t shortfall, std::size_t owed);

  PromisedMemory for_output_;
  Instant next_look_;
  Instant next_reading_of_limits_;
  Instant next_count_of_gaps_;
  std::int64_t in_gaps_ = 0;  // spare heap that can hold a worklist's pieces
  std::uint64_t works_awaited_ = 0;
  std::int64_t last_shortfall_ = 0;
  std::int64_t caused_ = 0;  // of that, by those who now have debts
  std::int64_t last_untaken_ = 0;
  std::size_t last_owed_ = 0;
  std::int64_t taken_since_growth_ = 0;
  std::int64_t passed_over_ = 0;
};

}  // namespace kestrel
