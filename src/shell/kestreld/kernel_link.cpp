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
  if (table_ != nullptr) table_->follow_source_addresses();
}

void KernelLink::configure(const Config& config) {
  const auto is_on_this_host = [](const NeighborConfig& neighbor) {
    return neighbor.session.address.is_loopback();
  };
  const bool needs_routes = config.fib || !config.originations.empty();
  if (needs_routes ? watcher_ && watcher_->follows_routes()
                   : watcher_ || std::ranges::all_of(config.neighbors, is_on_this_host)) {
    return;
  }
  const auto for_table = [this](auto member) {
    return [this, member](const auto&... arguments) {
      if (table_ != nullptr) (table_->*member)(arguments...);
    };
  };
  watcher_ = std::make_unique<kernel::Watcher>(
      loop_, view_, needs_routes ? std::optional{config.fib.value_or(FibConfig{})} : std::nullopt,
      writer_ ? std::optional{writer_->port()} : std::nullopt,
      kernel::Watcher::Events{
          .carrier_lost = [this](unsigned interface) { carrier_lost(interface); },
          .addresses_changed = [this] { renew_next_hops(); },
          .changed = [this] { host_changed(); },
          .address_removed = for_table(&KernelTable::address_removed),
          .route_disturbed = for_table(&KernelTable::route_disturbed),
          .nexthop_removed = for_table(&KernelTable::nexthop_removed),
          .dead_ends_lost = for_table(&KernelTable::dead_ends_lost),
          .missed_some = for_table(&KernelTable::doubt_everything)});
  router_.follow_host(view_);
}

void KernelLink::host_changed() {
  if (table_ != nullptr) table_->network_changed();
  router_.follow_host(view_);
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
  if (const Roster& roster = router_.roster(); roster_revision_ != roster.revision()) {
    roster_revision_ = roster.revision();
    table_->set_neighbors(roster.wanted_under(router_.config()));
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
