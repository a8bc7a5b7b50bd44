#pragma once

#include "core/router/first_tables.hpp"

namespace kestrel {

struct NeighborConfig;

// Takes a router through the start after a graceful restart of its own (RFC 4724 §4.1).
//
// Its neighbors and its kernel still have its old routes, which are better than any that it could
// choose from half its input. So it *defers* changing them until the tables are in.
class Recovery {
 public:
  Recovery(Router& router, Instant now);

  // Says when to call again, which is never once it is over.
  Instant advance(Instant now);

 private:
  void set_deferring(bool is_deferring);
  void clear_the_way_to_the_distant();
  [[nodiscard]] bool may_expect_callers() const;
  [[nodiscard]] bool is_awaited(const NeighborConfig& absent) const;
  bool holds_up_output(const Neighbor& neighbor);

  Router& router_;
  FirstTables tables_;
  Instant started_;
};

}  // namespace kestrel
