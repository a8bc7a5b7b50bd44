#include "shell/kestreld/kernel_link.hpp"

#include <fmt/format.h>
#include <linux/rtnetlink.h>

#include <fstream>
#include <future>

#include "shell/io/log.hpp"
#include "shell/io/secret_seed.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/name_tag.hpp"
#include "shell/netlink/vrf.hpp"

namespace kestrel {
namespace {

// Linux tells nobody when it is set.
bool is_in_nexthop_compat_mode() {
  return std::ifstream{"/proc/sys/net/ipv4/nexthop_compat_mode"}.get() != '0';
}

bool has_install_rules(const Config& config) { return config.fib && config.fib->install; }

std::vector<Prefix> ranges_of(const Config& config) {
  std::vector<Prefix> ranges;
  for (const NeighborConfig& neighbor : config.neighbors) {
    if (neighbor.range && neighbor.enabled) ranges.push_back(*neighbor.range);
  }
  return ranges;
}

void clean_former_places(const Config& config) {
  for (const FibConfig& place : kernel::former_places(config)) {
    try {
      clean_kernel(kernel::Ownership{place});
    } catch (const std::runtime_error& error) {  // a daemon without [fib] may lack the privilege
      log_line(fmt::format("kernel: the last run's routes stay in table {}: {}", place.table,
                           error.what()));
    }
  }
}

}  // namespace

void clean_kernel(const kernel::Ownership& ownership) {
  if (const std::size_t routes = ownership.sweep(); routes > 0) {
    log_line(fmt::format("kernel: removed {} routes", routes));
  }
}

KernelLink::KernelLink(EventLoop& loop, Router& router, NetworkView& view, LinkLookup& links,
                       Events events, const Handover& handover)
    : loop_{loop}, router_{router}, view_{view}, links_{links}, events_{std::move(events)} {
  const Config& config = router.config();
  if (!handover) clean_former_places(config);
  // A route server, or a reflector without [fib], carries no traffic that could have been lost.
  bool has_forwarded = !config.fib || config.server;
  if (config.fib) {
    const bool was_blank = kernel::has_blank_tag(*config.fib);
    if (was_blank) earlier_routes_expire_ = Clock::now();
    take_over_kernel(*config.fib, handover);
    const Found found = handover ? Found::routes : adopt_routes();
    has_forwarded |= found == Found::routes || (found == Found::nothing && was_blank);
  }
  if (!handover && config.restarts_gracefully && has_forwarded) {
    router.begin_recovery(Clock::now());
    if (table_ != nullptr) watch_gateways();
    if (config.fib) used_links_ = kernel::tagged_links(*config.fib);
  } else if (!handover && table_ != nullptr) {
    warm_up_.emplace(router, *table_, Clock::now());
    warm_up_timer_.set(Clock::now());
  }
  if (!handover && !router.is_recovering())
    router.conditional_routes().await_first_tables(router, Clock::now());
  router.add_observer(*this);
  configure(router.config());
  if (table_ != nullptr) table_->follow_source_addresses();
}

void KernelLink::take_over_kernel(const FibConfig& fib, const Handover& handover) {
  const kernel::Ownership& ownership = ownership_.emplace(fib);
  if (handover && !router_.config().restarts_gracefully) kernel::remove_name_tags(fib);
  table_ = &router_.use_kernel_table(view_, fib);
  table_->take_ids_from(ownership.range());
  next_hop_search_.emplace(loop_, *table_);
  writer_ = std::make_unique<kernel::WriterThread>(
      loop_, fib, [this](const KernelOutcome& outcome) { table_->finish_batch(outcome); });
  if (!handover && !router_.config().restarts_gracefully) return;
  // Listing a full table takes a second, in which the watcher starts and a handover is loaded.
  using enum kernel::Ownership::Strays;
  listing_ =
      std::async(&kernel::Ownership::list, &ownership, secret_seed(), handover ? ignored : refused);
  configure(router_.config(), handover.value_or(kernel::RouteProtocols{}));
}

void KernelLink::watch_gateways() {
  const auto notice = [this](const nlmsghdr& message) {
    if (const auto gateway = kernel::read_unreachable_gateway(message))
      table_->gateway_unreachable(*gateway);
  };
  gateway_news_.emplace(loop_, Milliseconds{10}, notice, [](bool /*is_complete*/) {})
      .netlink()
      .subscribe(RTNLGRP_NEIGH);
}

void KernelLink::tag_routes() const {
  if (ownership_) kernel::put_name_tag(router_.config());
}

KernelLink::Found KernelLink::adopt_routes() {
  if (!ownership_) return Found::nothing;
  auto inheritance = listing_.valid() ? listing_.get() : nullptr;
  if (inheritance && inheritance->leftovers() > 0) {
    table_->adopt(std::move(inheritance));
    earlier_routes_expire_ = never;
    return Found::routes;
  }
  watcher_.reset();  // or it would take our removals for someone else's
  clean_kernel(*ownership_);
  configure(router_.config());
  return inheritance ? Found::nothing : Found::unusable;
}

void KernelLink::configure(const Config& config, const kernel::RouteProtocols& expected) {
  must_renew_next_hops_ = true;  // it may name another address as ours
  must_review_link_tags_ = true;
  const auto is_on_this_host = [](const NeighborConfig& neighbor) {
    return neighbor.session.address.is_loopback();
  };
  if (ownership_ && config.restarts_gracefully) kernel::put_name_tag(config);
  // A link without routes then says nothing to the next run, whatever rules that has.
  if (config.restarts_gracefully && has_install_rules(config)) {
    kernel::remove_link_tags(config.fib.value());
    used_links_.clear();
    untagged_links_.clear();
  }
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
      loop_, view_, needs_routes ? std::optional{kernel::fib_for_reading(config)} : std::nullopt,
      writer_.get(),
      kernel::Watcher::Events{
          .carrier_lost = [this](unsigned interface) { carrier_lost(interface); },
          .carrier_found = [this](unsigned interface) { carrier_found(interface); },
          .addresses_changed =
              [this] {
                renew_next_hops();
                events_.addresses_changed();
              },
          .ways_changed = [this] { follow_sessions(); },
          .changed = [this] { host_changed(); },
          .address_removed = for_table(&KernelTable::address_removed),
          .route_disturbed = for_table(&KernelTable::route_disturbed),
          .nexthop_removed = for_table(&KernelTable::nexthop_removed),
          .dead_ends_lost = for_table(&KernelTable::dead_ends_lost),
          .missed_some = for_table(&KernelTable::doubt_everything),
          .removals_missed = for_table(&KernelTable::removals_missed),
          .callers_way_lost = for_table(&KernelTable::callers_way_lost)},
      expected);
  router_.follow_host(view_);
}

// Its link is as it was when TCP connected, and the host may have changed since.
void KernelLink::neighbor_up(const Neighbor& neighbor) {
  Connection& connection = *neighbor.session().established();
  for (const Slot slot : neighbor.slots()) {
    if (table_ != nullptr) table_->source_moved(slot, connection.link.direct_link);
  }
  if (!watcher_) return;
  Neighbor& same = *router_.neighbor_at(neighbor.slot());
  follow_session(same, connection);
  renew_next_hops(same, connection);
}

void KernelLink::host_changed() {
  must_review_link_tags_ = true;
  if (table_ != nullptr) {
    table_->set_replacements_walk(is_in_nexthop_compat_mode());
    table_->network_changed();
  }
  router_.follow_host(view_);
}

void KernelLink::carrier_lost(unsigned interface) {
  if (table_ != nullptr) table_->carrier_lost(interface);
  if (watcher_->has_carrier_now(interface)) return;  // a session may even be newer than the loss
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    if (!is_lost_with(interface, *neighbor)) continue;
    neighbor->session().path_failed(view_.name_of(interface) + " lost its carrier", router_.time());
  }
}

void KernelLink::carrier_found(unsigned interface) {
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    if (!neighbor->is_established() && is_lost_with(interface, *neighbor))
      neighbor->session().path_returned(router_.time());
  }
}

void KernelLink::end_sessions_without_carrier() {
  for (const auto& neighbor : router_.neighbors()) {
    const Connection* connection = neighbor->session().established();
    const unsigned link = watcher_ && connection != nullptr ? connection->link.direct_link : 0;
    if (link != 0 && !view_.has_carrier(link)) carrier_lost(link);
  }
}

bool KernelLink::is_lost_with(unsigned interface, Neighbor& neighbor) {
  if (Connection* connection = neighbor.session().established()) {
    if (connection->link.direct_link != interface) return false;
    const bool is_tied_to_it = !neighbor.config().session.interface.empty();
    if (is_tied_to_it || !links_.leave_dead_link(connection->link)) return true;
    note_move(neighbor, *connection);
    return false;
  }
  const SessionConfig& session = neighbor.config().session;
  if (const unsigned link = links_.direct_link_to(session)) return link == interface;
  // Its route may have gone with the link. An attempt that is ended in error is soon made again.
  return std::ranges::any_of(view_.addresses(), [&](const LinkAddress& own) {
    return own.interface == interface && own.subnet.contains(Prefix::host(session.address)) &&
           !session.address.is_link_local();
  });
}

void KernelLink::follow_sessions() {
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    Connection* connection = neighbor->session().established();
    if (connection != nullptr) follow_session(*neighbor, *connection);
  }
}

void KernelLink::follow_session(Neighbor& neighbor, Connection& connection) {
  const unsigned before = connection.link.direct_link;
  links_.follow_routes(connection.link);
  if (connection.link.direct_link != before) note_move(neighbor, connection);
}

void KernelLink::note_move(Neighbor& neighbor, Connection& connection) {
  for (const Slot slot : neighbor.slots()) {
    if (table_ != nullptr) table_->source_moved(slot, connection.link.direct_link);
  }
  events_.sessions_moved();
  renew_next_hops(neighbor, connection);
}

void KernelLink::renew_next_hops() {
  router_.set_time(Clock::now());
  for (const auto& neighbor : router_.neighbors()) {
    Connection* connection = neighbor->session().established();
    if (connection != nullptr) renew_next_hops(*neighbor, *connection);
  }
}

void KernelLink::renew_next_hops(Neighbor& neighbor, Connection& connection) {
  links_.follow_addresses(connection.link, router_);
  neighbor.update_profiles();
}

void KernelLink::warm_up() {
  router_.decide();  // a table that has just been read is not yet in the kernel's backlog
  const Instant again = warm_up_->advance(Clock::now());
  warm_up_timer_.set(again);
  if (again != never) return;
  warm_up_.reset();
  log_line("kernel: ready to forward, so announcements begin");
}

void KernelLink::drop_leftovers() {
  if (table_ != nullptr) table_->drop_leftovers();
}

void KernelLink::follow_roster() {
  const std::uint64_t revision = router_.roster().revision();
  if (table_ == nullptr || std::exchange(roster_revision_, revision) == revision) return;
  const Config& config = router_.config();
  table_->set_neighbors(router_.roster().wanted_under(config), ranges_of(config), config.listen);
}

void KernelLink::write() {
  const std::uint64_t leases = router_.originator().live().leases_begun();
  must_renew_next_hops_ |= std::exchange(leases_begun_, leases) != leases;
  if (std::exchange(must_renew_next_hops_, false) && watcher_) renew_next_hops();
  if (table_ == nullptr) return;
  if (gateway_news_ && !router_.is_recovering()) gateway_news_.reset();
  follow_roster();
  if (next_hop_search_) next_hop_search_->follow_table();
  for (KernelBatch batch; !(batch = table_->take_batch()).empty();) {
    if (!has_had_routes_ && !std::ranges::all_of(batch.routes, &RouteRequest::is_auxiliary)) {
      has_had_routes_ = true;
      batch.nexthops.push_back({.action = NexthopRequest::Action::remove,
                                .id = kernel::blank_tag_of(router_.config().fib.value()),
                                .is_inherited = true});
    }
    for (const NexthopRequest& request : batch.nexthops) {
      if (request.gateway.interface == 0) continue;
      gateway_links_.insert(request.gateway.interface);
      if (has_install_rules(router_.config())) continue;
      const LinkKey link = key_of_link(view_.name_of(request.gateway.interface));
      if (used_links_.insert(link).second) untagged_links_.push_back(link);
    }
    tag_links(batch);
    writer_->submit(std::move(batch));
  }
  if (std::exchange(must_review_link_tags_, false)) review_link_tags();
  tag_if_blank();
}

// A link may have been renamed, or `install` removed. No batch need follow that could take a tag.
void KernelLink::review_link_tags() {
  std::erase_if(gateway_links_, [this](unsigned link) { return !view_.links().contains(link); });
  const Config& config = router_.config();
  if (!config.restarts_gracefully || has_install_rules(config)) return;
  for (const unsigned index : gateway_links_) {
    const LinkKey link = key_of_link(view_.name_of(index));
    if (used_links_.insert(link).second) kernel::put_link_tag(config.fib.value(), link);
  }
}

// By the writer, since a request may wait long for Linux's routing lock.
void KernelLink::tag_links(KernelBatch& batch) {
  const Config& config = router_.config();
  if (!config.restarts_gracefully || untagged_links_.empty()) return;
  // Links may come and go for ever, as those of containers do.
  std::set<LinkKey> present;
  for (const Interface& link : view_.links() | std::views::values)
    present.insert(key_of_link(link.name));
  const auto request = [&](NexthopRequest::Action action, LinkKey link) {
    batch.nexthops.push_back({.action = action,
                              .id = kernel::link_tag_of(config.fib.value(), link),
                              .is_inherited = action == NexthopRequest::Action::remove});
  };
  std::erase_if(used_links_, [&](LinkKey link) {
    if (present.contains(link)) return false;
    request(NexthopRequest::Action::remove, link);
    return true;
  });
  for (const LinkKey link : std::exchange(untagged_links_, {})) {
    if (!present.contains(link)) continue;
    // The writer brings back no object that went behind its back, as tags do for `install`.
    request(NexthopRequest::Action::remove, link);
    request(NexthopRequest::Action::set_gateway, link);
  }
}

// A neighbor that has not heard from this run may still hold the routes of an earlier one.
void KernelLink::tag_if_blank() {
  if (has_had_routes_ || has_blank_tag_ || earlier_routes_expire_ == never ||
      !router_.config().restarts_gracefully)
    return;
  const auto may_hold_routes = [](const auto& neighbor) {
    return neighbor->config().session.graceful_restart == GracefulRestart::on &&
           !neighbor->is_established();
  };
  const auto may_hide_one = [](const NeighborConfig& entry) {
    return entry.range && entry.session.graceful_restart == GracefulRestart::on;
  };
  if (Clock::now() < earlier_routes_expire_ &&
      (std::ranges::any_of(router_.neighbors(), may_hold_routes) ||
       std::ranges::any_of(router_.config().neighbors, may_hide_one)))
    return;
  kernel::put_blank_tag(router_.config().fib.value());
  has_blank_tag_ = true;
}

void KernelLink::stop(bool keeps_forwarding) {
  watcher_.reset();
  writer_.reset();
  if (ownership_ && !keeps_forwarding) clean_kernel(*ownership_);
}

}  // namespace kestrel
