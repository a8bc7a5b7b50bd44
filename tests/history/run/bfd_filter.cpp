#include "run/bfd_filter.hpp"

#include <fmt/format.h>

namespace history {

BfdFilter::BfdFilter(const Scenario& scenario, const Network& network)
    : scenario_{scenario}, network_{network} {
  // libnftables uses select(), and each namespace takes two descriptors.
  if (network.namespace_count() > 500) {
    throw std::runtime_error("--fib takes 500 routers at most");
  }
  for (RouterId router = 0; router < network.namespace_count(); ++router) {
    network.enter(router);
    contexts_.emplace_back(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
    run(router, R"(table ip faults {
      set silenced { type ipv4_addr; }
      chain input { type filter hook input priority 0; ip protocol udp ip saddr @silenced drop; }
    })");
  }
}

void BfdFilter::set_cut(SessionId session, Side from, bool cut) {
  run(scenario_.sessions[session].routers.at(other(from)),
      fmt::format("{} element ip faults silenced {{ {} }}", cut ? "add" : "delete",
                  dotted(address_of(session, from))));
}

void BfdFilter::run(RouterId router, const std::string& commands) {
  network_.enter(router);
  if (nft_run_cmd_from_buffer(contexts_[router % contexts_.size()].get(), commands.c_str()) != 0) {
    throw std::runtime_error("nftables refused: " + commands);
  }
}

}  // namespace history
