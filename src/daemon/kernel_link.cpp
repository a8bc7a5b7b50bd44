#include "daemon/kernel_link.hpp"

#include <fmt/format.h>

#include "io/log.hpp"

namespace kestrel {
namespace {

// Whether a session over IPv4 has lost the address that was our IPv6 next hop, or gained one.
bool has_other_ipv6_next_hop(const Neighbor& neighbor, const NetworkView& view) {
  const Connection* connection = neighbor.session().established();
  if (connection == nullptr || connection->link.local.address.family() == Family::ipv6 ||
      !neighbor.config().session.families.ipv6 || !connection->agreement.theirs.families.ipv6) {
    return false;
  }
  const Link& link = connection->link;
  const bool has_one = std::ranges::any_of(view.addresses(), [&](const LinkAddress& own) {
    if (link.ipv6) return own.local == link.ipv6;
    return own.local.family() == Family::ipv6 && !own.local.is_link_local() &&
           view.name_of(own.interface) == link.interface;
  });
  return has_one != link.ipv6.has_value();
}

}  // namespace

void clean_kernel(const kernel::Ownership& ownership) {
  if (const std::size_t routes = ownership.sweep(); routes > 0) {
    log_line(fmt::format("kernel: removed {} routes", routes));
  }
}

KernelLink::KernelLink(EventLoop& loop, Router& router, NetworkView& view)
    : loop_{loop}, router_{router}, view_{view} {
  if (const std::optional<FibConfig>& fib = router.config().fib) {
    clean_kernel(ownership_.emplace(*fib));
    table_ = &router.use_kernel_table(view, *fib);
    writer_ = std::make_unique<kernel::WriterThread>(
        loop, *fib, [this](const KernelOutcome& outcome) { table_->finish_batch(outcome); });
  }
  configure(router.config());
}

void KernelLink::configure(const Config& config) {
  const auto is_on_this_host = [](const NeighborConfig& neighbor) {
    return neighbor.session.address.is_loopback();
  };
  if (watcher_ || (!config.fib && std::ranges::all_of(config.neighbors, is_on_this_host))) return;
  watcher_ = std::make_unique<kernel::Watcher>(
      loop_, view_, config.fib, writer_ ? writer_->port() : 0,
      kernel::Watcher::Events{
          .carrier_lost = [this](unsigned interface) { carrier_lost(interface); },
          .changed = [this] { network_changed(); },
          .route_disturbed = [this](const Prefix& prefix) { table_->route_disturbed(prefix); },
          .nexthop_removed = [this](NexthopId id) { table_->nexthop_removed(id); },
          .missed_some = [this] { table_->doubt_everything(); }});
}

void KernelLink::network_changed() {
  table_->network_changed();
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    if (!has_other_ipv6_next_hop(*neighbor, view_)) continue;
    // Families are settled in the OPEN.
    neighbor->session().reset({ErrorCode::configuration_changed, "our IPv6 next hop came or went"},
                              router_.time());
  }
}

void KernelLink::carrier_lost(unsigned interface) {
  if (table_ != nullptr) table_->carrier_lost(interface);
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    const SessionConfig& session = neighbor->config().session;
    if (view_.link_of(session.address, session.interface) != interface) continue;
    neighbor->session().path_failed(view_.name_of(interface) + " lost its carrier", router_.time());
  }
}

void KernelLink::write() {
  if (table_ == nullptr) return;
  for (KernelBatch batch; !(batch = table_->take_batch()).empty();)
    writer_->submit(std::move(batch));
}

void KernelLink::stop() {
  watcher_.reset();
  writer_.reset();
  if (ownership_) clean_kernel(*ownership_);
}

}  // namespace kestrel
