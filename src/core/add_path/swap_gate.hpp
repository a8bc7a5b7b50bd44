#pragma once

#include "core/add_path/prefix_rota.hpp"

namespace kestrel {

// Keeps a swap of prefixes from taking a recipient past its limit: when a policy changes, new
// paths wait until all that it holds has been looked at. Those that have waited then go out
// before the gate closes again, so one change after another cannot starve them.
class SwapGate {
 public:
  SwapGate(PrefixRota& losses, PrefixRota& changes, PrefixRota& additions)
      : losses_{losses}, changes_{changes}, additions_{additions} {}

  // Call when the recipient's own policy changes.
  void expect_withdrawals() { is_expected_ = true; }
  [[nodiscard]] bool is_open() const { return phase_ == Phase::open; }
  // No swap is under way or about to begin, so a held prefix may gain a path at once.
  [[nodiscard]] bool is_at_rest() const { return is_open() && !is_expected_; }

  // Call in each turn, with whether a walk over the table may yet take routes.
  void begin_turn(bool is_walking) {
    is_expected_ |= is_walking;
    if (phase_ == Phase::open && is_expected_ && additions_.has_passed_mark())
      phase_ = Phase::walking;
    if (phase_ != Phase::walking || is_walking) return;
    is_expected_ = false;
    phase_ = Phase::withdrawing;
    losses_.set_mark();
    changes_.set_mark();
    open_if_clear();
  }

  // Call after serving those two queues.
  void open_if_clear() {
    if (phase_ != Phase::withdrawing || !losses_.has_passed_mark() || !changes_.has_passed_mark())
      return;
    phase_ = Phase::open;
    additions_.set_mark();
  }

 private:
  enum class Phase : std::uint8_t { open, walking, withdrawing };

  PrefixRota& losses_;
  PrefixRota& changes_;
  PrefixRota& additions_;
  Phase phase_ = Phase::open;
  bool is_expected_ = false;
};

}  // namespace kestrel
