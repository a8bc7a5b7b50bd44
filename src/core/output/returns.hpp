#pragma once

#include <array>
#include <boost/unordered/unordered_map.hpp>

#include "core/base/time.hpp"
#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// How often each prefix has lately fallen back on one route that stayed meanwhile, or lost one and
// the same route and had no other. A repair tries each route once, and a dead backup does not stay.
// Routers that keep leaving their routes for each other's come back to them without end, by
// whichever others they pass.
class Returns {
 public:
  // A route's source may flap once or twice for reasons of its own.
  static constexpr unsigned in_lockstep = 3;

  // Takes a loss. Returns how many times its outcome has come about, or 0 if another is being
  // counted. It wraps around.
  unsigned count(const Table& table, const RouteChange& change, Instant now);
  void expire(Instant now);

 private:
  // Small, since a repair may need one for each prefix. A false match only changes a hold's length.
  struct Outcome {
    Slot source = local_slot;
    std::uint8_t path = 0;   // a hash
    bool has_route = false;  // otherwise this is the one that was lost

    bool operator==(const Outcome&) const = default;
  };
  struct Run {
    Outcome outcome;
    std::uint8_t second = 0;  // of the latest
    std::uint8_t length = 0;
  };

  boost::unordered_map<PageId, std::array<Run, page_size>> runs_;
  Instant latest_;
};

}  // namespace kestrel
