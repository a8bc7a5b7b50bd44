#pragma once

#include "core/router/router.hpp"

namespace kestrel {

// The first part of a planned stop: the router goes on routing while its neighbors, asked by
// graceful shutdown (RFC 8326), move their traffic elsewhere.
class Departure {
 public:
  Departure(Router& router, Instant now);

  // False if no neighbor would lose a route of ours.
  [[nodiscard]] bool is_needed() const { return is_needed_; }
  // Says when to call again, or `never` once the sessions may close.
  Instant advance(Instant now);

 private:
  Router& router_;
  bool is_needed_;
  Instant sent_by_;
  Instant moved_at_ = never;
};

}  // namespace kestrel
