#pragma once

#include <array>

#include "core/router/change_log.hpp"
#include "core/router/neighbor.hpp"

namespace kestrel {

class Router;

// Notes each change to the installed routes, with its cause. While changes are few, each has an
// event of its own. In a rush, those of one second with the same cause, neighbor and successor
// share one.
class Historian : private TableObserver, private NeighborObserver {
 public:
  // For as long as the router lives.
  explicit Historian(Router& router);
  Historian(const Historian&) = delete;
  Historian& operator=(const Historian&) = delete;
  Historian(Historian&&) = delete;
  Historian& operator=(Historian&&) = delete;
  ~Historian() override = default;

  [[nodiscard]] const ChangeLog& log() const { return log_; }
  void start_afresh(Instant now) { log_.clear(now); }
  void give_back_memory();

 private:
  struct Key {
    Slot slot = 0;
    Cause cause{};
    Event::Kind kind{};
    std::optional<Slot> successor;  // nothing once the log has no room to tell them apart

    bool operator==(const Key&) const = default;
  };
  struct OpenEvent {
    Key key;
    EventId id = 0;
    Event* event = nullptr;
    Slot successor = local_slot;
    Instant until;
  };

  void routes_changed(const RouteChange& change, std::span<const PrefixGroup> groups) override;
  void ids_freed(PrefixGroup group);
  void neighbor_up(const Neighbor& neighbor) override { close_events_of(neighbor); }
  void neighbor_down(const Neighbor& neighbor) override { close_events_of(neighbor); }
  void link_judged(const Neighbor& neighbor) override { close_events_of(neighbor); }
  void neighbors_changed() override;

  [[nodiscard]] bool is_open(const OpenEvent& open) const;
  [[nodiscard]] Slot source_of(OfferId offer) const;
  [[nodiscard]] std::optional<Event::Path> path_of(OfferId offer) const;
  [[nodiscard]] bool differs(const std::optional<Event::Path>& path, OfferId offer) const;
  [[nodiscard]] std::optional<Address> address_of(Slot slot) const;
  void begin(OpenEvent& open, Key key, const RouteChange& change);
  [[nodiscard]] Key key_of(const RouteChange& change) const;
  [[nodiscard]] Event describe(Key key, const RouteChange& change) const;
  void close_events_of(const Neighbor& neighbor);

  Router& router_;
  const Rib& rib_;
  ChangeLog log_;
  std::array<OpenEvent, 64> open_;         // by a hash of the key
  std::span<const PrefixGroup> changing_;  // while it hears of them
  OpenEvent freeing_;
  std::uint64_t changes_at_freeing_ = 0;
  RateLimit details_{32, Milliseconds{20}};
};

}  // namespace kestrel
