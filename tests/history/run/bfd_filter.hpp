#pragma once

#include <nftables/libnftables.h>

#include <memory>

#include "run/network.hpp"

namespace history {

// Drops a cut session's BFD packets in the kernel. They do not pass through the relay, whose
// delays on a busy machine would look like cuts.
class BfdFilter {
 public:
  BfdFilter(const Scenario& scenario, const Network& network);
  void set_cut(SessionId session, Side from, bool cut);

 private:
  void run(RouterId router, const std::string& commands);

  const Scenario& scenario_;
  const Network& network_;
  std::vector<std::unique_ptr<nft_ctx, decltype(&nft_ctx_free)>> contexts_;  // one a namespace
};

}  // namespace history
