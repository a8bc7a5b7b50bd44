#pragma once

#include <algorithm>
#include <functional>
#include <stdexcept>
#include <string>
#include <tuple>
#include <vector>

#include "sim/world/dice.hpp"

namespace kestrel::sim {

class BrokenPromise : public std::runtime_error {
  using runtime_error::runtime_error;
};

// Virtual time, and all chance.
class World {
 public:
  explicit World(Seed seed) : dice{seed}, timing{Seed{dice.bits()}} {}

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] double seconds() const {
    return std::chrono::duration<double>{now_ - beginning}.count();
  }
  void at(Instant when, std::function<void()> action) {
    agenda_.push_back({std::max(when, now_), ++sequence_, std::move(action)});
    std::ranges::push_heap(agenda_, is_later);
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  // Throws BrokenPromise after the step in which fail() was called.
  void advance(Duration span) {
    const Instant end = now_ + span;
    while (failure_.empty() && !agenda_.empty() && agenda_.front().when <= end) {
      std::ranges::pop_heap(agenda_, is_later);
      const Event event = std::move(agenda_.back());
      agenda_.pop_back();
      now_ = event.when;
      event.action();
    }
    if (!failure_.empty()) throw BrokenPromise{failure_};
    now_ = end;
  }
  // It does not throw, since its callers run inside the router.
  void fail(const std::string& what) {
    if (failure_.empty()) failure_ = "at " + std::to_string(seconds()) + " s, " + what;
  }

  Dice dice;    // for the exchange and its faults, which so do not depend on what routers send
  Dice timing;  // for the machines and the network
  bool is_narrated = false;

 private:
  struct Event {
    Instant when;
    std::uint64_t sequence = 0;
    std::function<void()> action;
  };

  static constexpr Instant beginning{std::chrono::hours{1}};
  static constexpr auto is_later = [](const Event& one, const Event& other) {
    return std::tie(one.when, one.sequence) > std::tie(other.when, other.sequence);
  };

  Instant now_ = beginning;
  std::uint64_t sequence_ = 0;
  std::vector<Event> agenda_;
  std::string failure_;
};

}  // namespace kestrel::sim
