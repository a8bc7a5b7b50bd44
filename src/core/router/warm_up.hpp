#pragma once

#include "core/router/first_tables.hpp"
#include "core/router/router.hpp"

namespace kestrel {

// Keeps a router that has just started from announcing anything, and so from drawing traffic, until
// its kernel can forward that traffic and the replies (journal/warm-up.md).
class WarmUp {
 public:
  WarmUp(const Router& router, KernelTable& kernel, Instant now);

  // Says when to call again, which is never once the router may announce.
  Instant advance(Instant now);

 private:
  KernelTable& kernel_;
  Instant started_;
  FirstTables tables_;
};

}  // namespace kestrel
