#pragma once

#include <map>

#include "core/router/router.hpp"

namespace kestrel::control {

// Remembers the last few times that each session has failed. That counts for a minute.
class SessionFailures : private NeighborObserver {
 public:
  struct Last {
    std::string error;
    std::string advice;
  };

  SessionFailures(Router& router, Host& host);
  SessionFailures(const SessionFailures&) = delete;
  SessionFailures& operator=(const SessionFailures&) = delete;
  SessionFailures(SessionFailures&&) = delete;
  SessionFailures& operator=(SessionFailures&&) = delete;
  ~SessionFailures() override { router_.remove_observer(*this); }

  // Of a session that is down: since when it has surely been tried with its present settings.
  [[nodiscard]] Instant tried_since(const Neighbor& neighbor) const {
    return std::max(last_configured_, neighbor.history().last_down.value_or(last_configured_));
  }
  // Null unless it has failed three times in five minutes.
  [[nodiscard]] const Last* if_repeated(const Neighbor& neighbor, Instant now) const;
  // The last two failures both point to that. It needs no help from the neighbor, unlike probes.
  [[nodiscard]] bool stalls_on_large_packets(const Neighbor& neighbor, Instant now) const;

 private:
  struct Failures {
    std::string name;
    std::array<Instant, 3> times{Instant::min(), Instant::min(), Instant::min()};  // oldest first
    Last last;
    unsigned stalls_in_a_row = 0;
  };

  void neighbor_up(const Neighbor& /*neighbor*/) override {}
  void neighbor_down(const Neighbor& neighbor) override;
  void neighbors_changed() override { last_configured_ = router_.time(); }
  [[nodiscard]] const Failures* recent_ones(const Neighbor& neighbor, Instant now) const;

  Router& router_;
  Host& host_;
  Instant last_configured_ = Clock::now();
  std::map<Slot, Failures> by_slot_;
};

}  // namespace kestrel::control
