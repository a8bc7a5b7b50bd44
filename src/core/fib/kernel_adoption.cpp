// The part of KernelTable that takes over the routes of an earlier run.

#include <fmt/format.h>

#include "core/fib/kernel_table.hpp"

namespace kestrel {

void KernelTable::adopt(std::unique_ptr<Inheritance> inheritance) {
  inheritance_ = std::move(inheritance);
  dead_ends_ = inheritance_->pick_dead_ends(NexthopRange::of(dead_ends_.front()));
  inheritance_->enter_into(pool_);
  if (leftovers() > 0)
    events_.log(fmt::format("kernel: {} routes of the last run go on forwarding", leftovers()));
}

void KernelTable::drop_leftovers() {
  if (!std::exchange(drops_leftovers_, true) && leftovers() > 0)
    events_.log(fmt::format("kernel: removing {} routes that nobody offers now", leftovers()));
}

void KernelTable::distrust_inherited_way_to(const Address& neighbor) {
  const Prefix host = Prefix::host(neighbor);
  const auto has_its_gateway = [&](const OtherRoute& route) {
    const std::optional<Gateway> gateway = view_.live_gateway(route);
    return gateway && inheritance_->is_leftover_through(host, *gateway);
  };
  if (!has_unproven_route(host, false) || std::ranges::any_of(view_.routes(), has_its_gateway))
    return;
  give_up_inherited(host);
}

void KernelTable::gateway_unreachable(const Gateway& gateway) {
  for (const Prefix& host : own_links_.distant() | std::views::keys) {
    if (host != Prefix::host(host.address()) || !has_unproven_route(host, false)) continue;
    const PrefixGroup group = find(host);
    const PathId claimed =
        group.prefixes == 0 ? PathId::none : at(group.page).paths.at(lowest_bit(group.prefixes));
    if (inheritance_->is_leftover_through(host, gateway) ||
        (pool_.is_inherited(claimed) && inheritance_->leads_through(claimed, gateway)))
      give_up_inherited(host);
  }
}

// An adjacent eBGP neighbor's next hops are on its link (RFC 4271 §6.3). Another's may be anywhere.
bool KernelTable::has_lost_routes_of(const NeighborConfig& neighbor) const {
  // With `install`, the kernel has no trace of some routes that neighbors hold.
  if (!inheritance_ || config_.install) return false;
  if (inheritance_->has_lost_all_links()) return true;
  const SessionConfig& session = neighbor.session;
  if (session.relationship == Relationship::internal) return false;
  if (!session.interface.empty())
    return inheritance_->has_lost(view_, view_.index_of(session.interface));
  const Prefix place = neighbor.range.value_or(Prefix::host(session.address));
  auto shared = view_.addresses() | std::views::filter([&](const LinkAddress& own) {
                  return own.subnet.contains(place);
                });
  return !shared.empty() && std::ranges::all_of(shared, [&](const LinkAddress& own) {
    return inheritance_->has_lost(view_, own.interface);
  });
}

void KernelTable::give_up_inherited(const Prefix& prefix) {
  inheritance_->condemn(prefix);
  must_review_exemptions_ = true;
  const PrefixGroup group = find(prefix);
  grow_to(group.page).unconfirmed &= ~group.prefixes;
  assess(group);
}

void KernelTable::defer_corrections(bool defers) {
  defers_corrections_ = defers;
  for (Page& page : pages_) page.unconfirmed = 0;
  reassess_all();
}

void KernelTable::claim_inherited(PrefixGroup group) {
  Page& page = pages_[group.page];
  for (const unsigned place : SetBits{group.prefixes}) {
    PathId& path = page.paths.at(place);
    if (path != PathId::none) continue;
    path = inheritance_->claim(selection_.prefixes().prefix(prefix_id(group.page, place)));
    if (path == PathId::none) continue;
    pool_.retain(path);
    if (defers_corrections_) page.unconfirmed |= bit(place);
    // A dead end's path is the same in every run, but its object may not be.
    if (!pool_.is_inherited(path)) page.doubtful |= bit(place);
  }
}

// One of the last run's, which no neighbor has confirmed. Its gateway may have died since.
bool KernelTable::has_unproven_route(const Prefix& prefix, bool until_corrected) const {
  if (!inheritance_) return false;
  if (inheritance_->is_leftover(prefix)) return true;
  const PrefixGroup group = find(prefix);
  if (group.prefixes == 0) return false;
  const Page& page = at(group.page);
  return (page.unconfirmed & group.prefixes) != 0 ||
         (until_corrected && (page.behind & group.prefixes) != 0 &&
          pool_.is_inherited(page.paths.at(lowest_bit(group.prefixes))));
}

bool KernelTable::can_remove_leftovers() const {
  return drops_leftovers_ && leftovers() > 0 && has_room();
}

bool KernelTable::can_end_adoption() const {
  return inheritance_ && drops_leftovers_ && leftovers() == 0 && backlog_.empty() && has_room() &&
         !must_review_exemptions_ && !callers_.has_requests() && !pool_.is_any_inherited_in_use();
}

}  // namespace kestrel
