#include "shell/kestreld/kernel_link.hpp"

#include <fmt/format.h>

#include "shell/io/log.hpp"

namespace kestrel {
namespace {

// A session dies with its own address, but would go on naming the other family's as a next hop.
bool has_lost_next_hop(const Connection& connection, const NetworkView& view) {
  const Link& link = connection.link;
  return std::ranges::any_of(all_families, [&](Family family) {
    const std::optional<Address>& hop = family == Family::ipv4 ? link.ipv4 : link.ipv6;
    return connection.agreement.families[family] && hop && hop != link.local.address &&
           !view.has_address(*hop);
  });
}

bool has_gained_ipv6(const Link& link, const NetworkView& view) {
  return !link.can_forward.ipv6 &&
         std::ranges::any_of(view.addresses(), [&](const LinkAddress& own) {
           return own.local.family() == Family::ipv6 && !own.local.is_link_local() &&
                  view.name_of(own.interface) == link.interface;
         });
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
          .addresses_changed = [this] { renew_next_hops(); },
          .changed = [this] { table_->network_changed(); },
          .route_disturbed = [this](const Prefix& prefix) { table_->route_disturbed(prefix); },
          .nexthop_removed = [this](NexthopId id) { table_->nexthop_removed(id); },
          .missed_some = [this] { table_->doubt_everything(); }});
}

void KernelLink::carrier_lost(unsigned interface) {
  if (table_ != nullptr) table_->carrier_lost(interface);
  if (watcher_->has_carrier_now(interface)) return;  // a session may even be newer than the loss
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    const SessionConfig& session = neighbor->config().session;
    if (view_.link_of(session.address, session.interface) != interface) continue;
    neighbor->session().path_failed(view_.name_of(interface) + " lost its carrier", router_.time());
  }
}

// Families are settled in the OPEN, and next hops with them.
void KernelLink::renew_next_hops() {
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    const Connection* connection = neighbor->session().established();
    if (connection == nullptr) continue;
    const bool wants_ipv6 =
        neighbor->config().session.families.ipv6 && connection->agreement.theirs.families.ipv6;
    if (has_lost_next_hop(*connection, view_) ||
        (wants_ipv6 && has_gained_ipv6(connection->link, view_))) {
      neighbor->session().reset({ErrorCode::configuration_changed, "our next hop came or went"},
                                router_.time());
    }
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
