#pragma once

#include <map>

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
  struct Progress {
    std::uint64_t messages = 0;
    Instant patience_ends;
  };

  bool awaits(const Neighbor& neighbor, Instant now);
  bool awaits_validation();

  const Router& router_;
  KernelTable& kernel_;
  Instant started_;
  bool lacked_records_ = false;
  std::map<Slot, Progress> progress_;
};

}  // namespace kestrel
