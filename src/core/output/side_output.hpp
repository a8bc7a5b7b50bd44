#pragma once

#include <functional>
#include <span>

#include "core/base/address.hpp"
#include "core/base/time.hpp"
#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

class SharedRound;

struct Sockets {
  std::function<void(Slot)> flush;
  // For those who have bytes in a bank's round. Their buffers are the callee's until the finish.
  std::function<void(Bank, const SharedRound& round)> start_flushing;
  std::function<void()> finish_flushing;
};

// Serves the recipients that the exporter has *set aside*, because they get other routes than the
// installed one. They stay in their banks, whose outboxes owe them no route. See core/add_path.
class SideOutput {
 public:
  SideOutput() = default;
  SideOutput(const SideOutput&) = delete;
  SideOutput& operator=(const SideOutput&) = delete;
  SideOutput(SideOutput&&) = delete;
  SideOutput& operator=(SideOutput&&) = delete;
  virtual ~SideOutput() = default;

  virtual void remove(Slot slot) = 0;
  virtual void resend(Slot slot, PerFamily<bool> families) = 0;
  // Any route may have become another for this recipient, or for all.
  virtual void review(Slot slot) = 0;
  virtual void review_all() = 0;
  // The row has ceased to wait.
  virtual void wake(RowId row) = 0;
  // Its change was a lone one.
  virtual void hurry(RowId row) = 0;
  // The kernel has begun or ceased to refuse its route.
  virtual void follow_refusal(RowId row) = 0;

  // With whether a walk over the table may yet take routes. Says when to call again.
  virtual Instant begin_turn(bool is_walking) = 0;
  // Says when to call again.
  virtual Instant fill(const Sockets& sockets) = 0;
  [[nodiscard]] virtual bool can_fill() const = 0;
  [[nodiscard]] virtual bool has_urgent_news() const = 0;
  [[nodiscard]] virtual bool is_settled() const = 0;
  [[nodiscard]] virtual std::size_t advertised(Slot slot) const = 0;
  virtual void count_backlogs(std::span<std::size_t> by_slot) const = 0;
};

}  // namespace kestrel
