// The half of KernelTable that builds batches and takes in their outcomes.

#include <fmt/format.h>

#include <system_error>

#include "core/fib/forwardable.hpp"
#include "core/fib/kernel_table.hpp"
#include "core/fib/weights.hpp"

namespace kestrel {
namespace {

// Enough in flight to keep the kernel busy through a slice of other work, and little enough that
// a failover waits only milliseconds behind it.
constexpr std::size_t routes_in_a_batch = 512;
constexpr std::size_t batches_in_flight = 4;
constexpr std::size_t groups_in_a_slice = 256;

}  // namespace

std::array<Prefix, 2> KernelTable::halves_of(const Prefix& prefix) {
  std::array<std::uint8_t, address_size(Family::ipv6)> upper{};
  std::ranges::copy(prefix.address().bytes(), upper.begin());
  upper.at(prefix.length() / 8) |= 0x80 >> (prefix.length() % 8);
  return {Prefix{prefix.address(), prefix.length() + 1},
          Prefix{Address{prefix.family(), upper}, prefix.length() + 1}};
}

bool KernelTable::has_room() const { return flights_.size() < batches_in_flight; }

KernelBatch KernelTable::take_batch() {
  tip_latches();
  // A batch of their own, so that their outcome does not wait for the removal of routes.
  KernelBatch batch{.nexthops = pool_.take_failovers()};
  if (batch.empty() && can_end_adoption())
    std::exchange(inheritance_, nullptr)->remove_the_rest(pool_, batch);
  if (!batch.empty()) {
    flights_.push_back({.nexthops = batch.nexthops});
    return batch;
  }
  if (pool_.collect()) reassess_all();
  batch.source = source_;
  batch.dead_ends = dead_ends_;
  request_exemptions(batch.routes);
  callers_.add_requests(batch);
  if (inheritance_) inheritance_->remove_condemned(batch);
  if (can_remove_leftovers()) {
    inheritance_->remove_leftovers(routes_in_a_batch / 2, batch);
    must_review_exemptions_ = true;
  }
  Flight flight;
  for (std::size_t groups = 0;
       has_room() && groups < groups_in_a_slice && batch.routes.size() < routes_in_a_batch;
       ++groups) {
    const auto next = backlog_.take();
    if (!next || next->first == Chore::grooming) pool_.note_no_route_is_wrong();
    if (!next) break;
    auto [chore, group] = *next;
    Page& page = pages_[group.page];
    group.prefixes &= page.stale & ~page.in_flight;
    // What has become less pressing since is in a later queue too.
    if (chore == Chore::clearing) group.prefixes = blocking_in(group);
    if (chore == Chore::correction) {
      if (walks_owed_ > 0) assess(group);  // a failover may have moved them already
      group.prefixes &= page.behind;
    }
    page.stale &= ~group.prefixes;
    write_prefixes(group, batch, flight);
    if (pool_.has_unwritten_modeled_group()) break;
  }
  flight.nexthops = batch.nexthops = pool_.take_requests();
  if (inheritance_) inheritance_->note_written(batch);
  if (!batch.empty()) flights_.push_back(std::move(flight));
  return batch;
}

// Nothing if the installed route is about to be replaced, since its next hop is gone or in doubt.
// What the kernel holds, perhaps a working backup, is then best left alone.
std::optional<PathId> KernelTable::wanted_path(const Choice& choice, PathId before) {
  const std::optional<Route> best = choice.forwarded();
  if (!best) return PathId::none;
  if (const PathId dead_end = dead_end_of(*best); dead_end != PathId::none) return dead_end;
  const std::optional<Route> backup = forwardable_backup(choice, config_.multipath);
  if (best->source().state == SourceState::doubted && backup && backup->source().is_usable())
    return std::nullopt;
  const Bandwidths bandwidths =
      config_.weighs_by_bandwidth ? bandwidths_of(choice.ecmp_set(config_.multipath), &Route::offer)
                                  : Bandwidths{};
  const PathId path = pool_.path_for(wanted_hops(choice), backup.transform(next_hop_of),
                                     branches_.find(*best, backup), before, bandwidths);
  return path == PathId::none ? std::nullopt : std::optional{path};
}

void KernelTable::write_prefixes(PrefixGroup group, KernelBatch& batch, Flight& flight) {
  const auto write = [&](const Choice& choice) { write_choice(choice, batch, flight); };
  selection_.for_each_choice(group, [&](const Choice& choice) {
    if (config_.multipath > 1 && pool_.has_unwritten_modeled_group()) {
      assess(choice);  // which queues it for a later batch
      return;
    }
    is_originated(choice) ? for_each_forwarding(choice, write) : write(choice);
  });
}

void KernelTable::write_choice(const Choice& choice, KernelBatch& batch, Flight& flight) {
  const PrefixGroup group = choice.group();
  const Page& page = pages_[group.page];
  const PrefixMask places = group.prefixes & (~page.barred | page.kept_out) & ~page.unconfirmed;
  if (config_.multipath == 1) {
    write_places(choice, places, batch, flight);
    return;
  }
  for_each_path(page.paths, places, [&](PathId /*before*/, PrefixMask alike) {
    write_places(choice, alike, batch, flight);
  });
}

// With multipath they must be on one path, since their next group is modeled on it.
void KernelTable::write_places(const Choice& choice, PrefixMask places, KernelBatch& batch,
                               Flight& flight) {
  const PrefixGroup group{choice.group().page, places};
  Page& page = pages_[group.page];
  const PrefixMask left_out = page.resting | page.kept_out;
  const std::optional<PathId> wanted = (places & ~left_out) == 0
                                           ? PathId::none
                                           : wanted_path(choice, page.paths.at(lowest_bit(places)));
  if (!wanted) return;
  // The last run had the RPKI records, so what it left out stays out until we have them too.
  const bool may_add = !(defers_corrections_ && install_.awaits_records());
  for (const unsigned place : SetBits{group.prefixes}) {
    const PathId after = (left_out & bit(place)) != 0 ? PathId::none : *wanted;
    const PathId before = page.paths.at(place);
    if (before == PathId::none && !may_add) continue;
    const bool doubtful = (page.doubtful & bit(place)) != 0;
    const bool has_halves = (page.halved & bit(place)) != 0;
    const bool wants_halves = (page.shadowed & bit(place)) != 0 && after > PathId::unreachable;
    if (after == before && has_halves == wants_halves && (!doubtful || after == PathId::none))
      continue;
    if (!choice.forwarded() && !doubtful && latches_.postpones_removals(before)) continue;
    const PrefixId id = prefix_id(group.page, place);
    const Latches::Fate fate = latches_.begin_leaving(id);
    page.paths.at(place) = after;
    pool_.retain(after);
    if (after == PathId::none && !pool_.holds_routes(before) && !has_halves) {
      latches_.has_left(before, fate);
      pool_.release(before);
      continue;
    }
    page.in_flight |= bit(place);
    flight.writes.push_back({id, before, batch.routes.size(), fate});
    const Prefix prefix = selection_.prefixes().prefix(id);
    request(prefix, before, after, doubtful, batch.routes);
    if (after == PathId::unreachable) note_yielding(id, batch.routes[flight.writes.back().request]);
    if (has_halves || wants_halves) write_halves(wants_halves, flight.writes.back(), batch.routes);
  }
  page.doubtful &= ~group.prefixes;
}

void KernelTable::request(const Prefix& prefix, PathId before, PathId after, bool doubtful,
                          std::vector<RouteRequest>& requests) const {
  using enum RouteRequest::Action;
  // An unreachable route has a metric of its own, so it neither replaces nor is replaced.
  const bool same_kind = (before == PathId::unreachable) == (after == PathId::unreachable);
  // Linux's listing skips IPv6 routes while others are removed, so the last run may have one here.
  const bool may_be_unlisted = inheritance_ && before == PathId::none &&
                               after != PathId::unreachable && prefix.family() == Family::ipv6;
  const bool has_rival =
      (doubtful || may_be_unlisted || pool_.is_inherited(before)) && after != PathId::unreachable &&
      view_.has_route(prefix, config_.table, config_.metric_for(prefix.family()));
  const bool replaces =
      pool_.holds_routes(before) && after != PathId::none && same_kind && !has_rival;
  if (after != PathId::none) {
    const bool overwrites = replaces || (may_be_unlisted && !has_rival);
    requests.push_back(pool_.request_for(prefix, overwrites ? replace : add, after));
  }
  if (pool_.holds_routes(before) && !replaces)
    requests.push_back(pool_.request_for(prefix, remove, before));
}

void KernelTable::note_yielding(PrefixId id, RouteRequest& request) {
  request.yields = view_.has_route_behind_ours(request.prefix);
  PrefixMask& yielding = pages_[page_of(id)].yielding;
  yielding = (yielding & ~bit(place_of(id))) | (request.yields ? bit(place_of(id)) : 0);
  may_yield_ |= request.yields;
  if (own_links_.may_lead_out(request.prefix) && !asks_to_discard(id))
    warn_of_guess(request.prefix, true);
}

void KernelTable::write_halves(bool are_wanted, Write& write, std::vector<RouteRequest>& requests) {
  using enum RouteRequest::Action;
  Page& page = pages_[page_of(write.id)];
  const unsigned place = place_of(write.id);
  page.halved = (page.halved & ~bit(place)) | (are_wanted ? bit(place) : 0);
  if (are_wanted) write.halves = requests.size();
  const PathId path = are_wanted ? page.paths.at(place) : PathId::none;
  for (const Prefix& half : halves_of(selection_.prefixes().prefix(write.id))) {
    requests.push_back(pool_.request_for(half, are_wanted ? replace : remove, path));
    requests.back().is_auxiliary = true;
  }
}

void KernelTable::finish_batch(const KernelOutcome& outcome) {
  Flight flight = std::move(flights_.front());
  flights_.pop_front();
  bool must_resolve = false;
  for (std::size_t index = 0; index < flight.nexthops.size(); ++index) {
    const NexthopRequest& asked = flight.nexthops[index];
    const auto refusal = std::ranges::find(outcome.nexthops, index, &Refusal::index);
    const bool refused = refusal != outcome.nexthops.end();
    must_resolve |= judge_gateway(asked, refused ? refusal->error : 0);
    if (refused && pool_.is_whole_group(asked.id))
      log_refusal("a group of next hops", refusal->error);
    if (pool_.note_outcome(asked, refused)) reassess_broken();
  }
  if (must_resolve) follow_resolver();
  // The kernel's own report may come later, and the routes must not take the blame meanwhile.
  for (const NexthopId id : outcome.vanished) nexthop_removed(id);
  for (const Refusal& refusal : outcome.routes) take_refusal(refusal, flight);
  // A route or its next hop may have changed in flight, so compare afresh.
  PrefixGroup group;
  for (const Write& write : flight.writes) {
    if (page_of(write.id) != group.page) assess(std::exchange(group, {page_of(write.id), 0}));
    pages_[group.page].in_flight &= ~bit(place_of(write.id));
    if (!write.awaits_retry) group.prefixes |= bit(place_of(write.id));
    latches_.has_left(write.before, write.fate);
    pool_.release(write.before);
  }
  assess(group);
}

void KernelTable::take_refusal(const Refusal& refusal, Flight& flight) {
  const auto after = std::ranges::upper_bound(flight.writes, refusal.index, {}, &Write::request);
  if (after == flight.writes.begin()) return;
  Write& write = *std::prev(after);
  const PathId path = at(page_of(write.id)).paths.at(place_of(write.id));
  // At that metric, the other route is the same one from another daemon that originates the prefix.
  if (path == PathId::unreachable && refusal.error == EEXIST) return;
  if (write.request == refusal.index) {
    write.halves = 0;
    undo(write, refusal.error);
  } else if (write.halves != 0 && refusal.index >= write.halves) {
    if (!pool_.is_worth_replacing(path)) put_to_rest(write.id, refusal.error);
  }
}

// Returns whether next hops may now resolve differently.
bool KernelTable::judge_gateway(const NexthopRequest& asked, int error) {
  if (asked.action != NexthopRequest::Action::set_gateway) return false;
  if (error == 0) return resolver_.accept(asked.gateway);
  // The id is someone else's, or the object is gone. A new object will do.
  if (error == EEXIST || error == ENOENT) return false;
  log_refusal("the gateway " + to_string(asked.gateway.address), error);
  return resolver_.refuse(asked.gateway);
}

void KernelTable::undo(Write& write, int error) {
  Page& page = pages_[page_of(write.id)];
  const PathId asked = std::exchange(page.paths.at(place_of(write.id)), write.before);
  const bool is_paths_fault = pool_.is_worth_replacing(asked);
  latches_.has_left(asked, latches_.begin_leaving(write.id));
  pool_.retain(write.before);
  pool_.release(asked);
  const PrefixMask prefix = bit(place_of(write.id));
  page.doubtful |= prefix;
  if (is_paths_fault) return;
  write.awaits_retry = asked == PathId::none;  // a refused removal must not be repeated at once
  put_to_rest(write.id, error);
}

void KernelTable::put_to_rest(PrefixId id, int error) {
  log_refusal("the route for " + to_string(selection_.prefixes().prefix(id)), error);
  Page& page = pages_[page_of(id)];
  for (PrefixMask* mask : {&page.behind, &page.failing, &page.resting}) *mask |= bit(place_of(id));
  note_news(page_of(id));
}

bool KernelTable::note_refusal() {
  has_new_refusal_ = true;
  return std::exchange(may_log_, false);
}

void KernelTable::log_refusal(const std::string& what, int error) {
  if (!note_refusal()) return;
  const std::string why = error == EEXIST ? "another route has the same metric"
                                          : std::generic_category().message(error);
  events_.log(fmt::format("kernel: refused {}: {}", what, why));
}

}  // namespace kestrel
