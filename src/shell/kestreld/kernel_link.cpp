#include "shell/kestreld/kernel_link.hpp"

#include <fmt/format.h>

#include "shell/io/log.hpp"
#include "shell/kestreld/link_lookup.hpp"

namespace kestrel {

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
    table_->take_ids_from(ownership_->range());
    warm_up_.emplace(router, *table_, Clock::now());
    warm_up_timer_.set(Clock::now());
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

void KernelLink::renew_next_hops() {
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    Connection* connection = neighbor->session().established();
    if (connection != nullptr) renew_next_hops(*neighbor, *connection);
  }
}

void KernelLink::renew_next_hops(Neighbor& neighbor, Connection& connection) {
  connection.link = refreshed(connection.link, view_, table_ != nullptr);
  const Agreement& agreement = connection.agreement;
  const bool wants_ipv6 = neighbor.config().session.families.ipv6 && agreement.theirs.families.ipv6;
  // Families are settled in the OPEN.
  if (wants_ipv6 && !agreement.ours.families.ipv6 && connection.link.can_forward.ipv6) {
    neighbor.session().reset({ErrorCode::configuration_changed, "the link can now carry IPv6"},
                             router_.time());
  } else {
    neighbor.update_profiles();
  }
}

void KernelLink::warm_up() {
  const Instant again = warm_up_->advance(Clock::now());
  warm_up_timer_.set(again);
  if (again != never) return;
  warm_up_.reset();
  log_line("kernel: ready to forward, so announcements begin");
}

void KernelLink::write() {
  if (table_ == nullptr) return;
  if (config_ != router_.settings().config) {
    config_ = router_.settings().config;
    table_->set_neighbors(config_->neighbors);
  }
  for (KernelBatch batch; !(batch = table_->take_batch()).empty();)
    writer_->submit(std::move(batch));
}

void KernelLink::stop() {
  watcher_.reset();
  writer_.reset();
  if (ownership_) clean_kernel(*ownership_);
}

}  // namespace kestrel
