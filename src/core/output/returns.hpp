#pragma once

#include <array>
#include <boost/unordered/unordered_map.hpp>

#include "core/base/time.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// How often each prefix has lately fallen back on one and the same route, or lost it and had no
// other. A repair tries each route once. Routers that keep leaving their routes for each other's
// come back to them without end.
class Returns {
 public:
  // Returns how many times in a row that has now happened. It wraps around.
  unsigned count(PrefixId id, Offer route, Instant now);
  void expire(Instant now);

 private:
  // Small, since a repair may need one for each prefix. A false match only changes a hold's length.
  struct Run {
    std::uint16_t route = 0;  // a hash
    std::uint8_t second = 0;  // of the latest
    std::uint8_t length = 0;
  };

  boost::unordered_map<PageId, std::array<Run, page_size>> runs_;
  Instant latest_;
};

}  // namespace kestrel
