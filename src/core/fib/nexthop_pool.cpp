#include "core/fib/nexthop_pool.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/fib/weights.hpp"

namespace kestrel {

using enum NexthopRequest::Action;

namespace {

constexpr std::size_t worth_of_a_path = 4096;  // in changed routes, towards the next review

constexpr auto is_alive = [](const auto& hop) { return hop->alive; };

bool is_among(const OfferedHops& hops, const OfferedHop& hop) {
  return std::ranges::find(hops, hop) != hops.end();
}

}  // namespace

PathId NexthopPool::path_for(const OfferedHops& ecmp_set, const std::optional<OfferedHop>& backup,
                             Branch branch, PathId before, std::span<const float> bandwidths) {
  const std::shared_ptr<Hop> best = hop_for(ecmp_set.front());
  if (!best) return PathId::none;
  const Slot payer = payer_among(ecmp_set, backup);
  const bool may_add_group = has_room(spending_[payer].groups, most_groups);
  Team hops = team_for(best, ecmp_set, backup, bandwidths, may_add_group);
  limit_weights(hops);
  const bool is_as_wanted = !hops.is_inline && hops.all.size() == (backup ? 2 : 1);
  hops.branch = is_as_wanted && ecmp_set.size() == 1 ? branch : Branch::none;
  const Descent descent = hops.ecmp_size > 1 ? choose_layout(hops, before, payer) : Descent{};
  const auto is_new = [&] { return !path_ids_.contains(hops); };
  if (hops.branch != Branch::none && is_new() && !has_room(latched_.size(), most_latches))
    hops.branch = Branch::none;
  if (hops.is_group() && !may_add_group && is_new()) hops = {{best}, 1};
  const auto found = path_ids_.find(hops);
  return found == path_ids_.end() ? add_path(hops, payer, descent) : found->second;
}

NexthopPool::Team NexthopPool::team_for(const std::shared_ptr<Hop>& best,
                                        const OfferedHops& ecmp_set,
                                        const std::optional<OfferedHop>& backup,
                                        std::span<const float> bandwidths, bool may_add_hops) {
  Team hops{{best}, 1, Branch::none, best->alone == no_nexthop};
  if (hops.is_inline) return hops;
  const auto enlist = [&](const OfferedHop& name) {
    const auto known = hops_.find(name);
    const bool has_objects = known != hops_.end() && known->second->alone != no_nexthop;
    if (!has_objects && !(may_add_hops && has_room(spending_[name.source].hops, most_hops))) return;
    if (auto hop = refused_.contains(name) ? nullptr : hop_for(name))
      hops.all.push_back(std::move(hop));
  };
  std::for_each(ecmp_set.begin() + 1, ecmp_set.end(), enlist);
  std::ranges::sort(hops.all, {}, &Hop::name);
  hops.ecmp_size = hops.all.size();
  if (!bandwidths.empty()) {
    Bandwidths enlisted;
    for (const std::shared_ptr<Hop>& hop : hops.all)
      enlisted.push_back(bandwidths[std::ranges::find(ecmp_set, hop->name) - ecmp_set.begin()]);
    hops.weights = weights_from(enlisted);
  }
  // Beside a light member whose heavy one has gone, Linux would give a backup some of the traffic.
  if (backup && hops.weights.empty()) enlist(*backup);
  if (best->is_minor && hops.hangs_on_one_link()) return {{best}, 1, Branch::none, true};
  return hops;
}

// The neighbor with the most next hops, since it is the one that multiplies the groups.
Slot NexthopPool::payer_among(const OfferedHops& ecmp_set,
                              const std::optional<OfferedHop>& backup) {
  const auto hops_of = [this](const OfferedHop& hop) { return spending_[hop.source].hops; };
  const OfferedHop& most = *std::ranges::max_element(ecmp_set, {}, hops_of);
  return backup && hops_of(*backup) > hops_of(most) ? backup->source : most.source;
}

PathId NexthopPool::add_path(const Team& hops, Slot payer, Descent descent) {
  if (free_paths_.empty()) {
    free_paths_.push_back(PathId{static_cast<std::uint32_t>(paths_.size())});
    paths_.emplace_back();
  }
  const PathId id = path_ids_[hops] = free_paths_.back();
  free_paths_.pop_back();
  Path& path = at(id) = {.hops = hops, .payer = payer, .descent = descent};
  path.object = hops.is_inline ? inline_nexthop : hops.all.front()->alone;
  if (hops.branch != Branch::none) {
    path.object = path.latch = ids_.take();
    latched_.insert(id);
    unwritten_latches_.push_back(id);
  }
  if (hops.is_group()) {
    path.object = ids_.take();
    groups_[path.object] = id;
    ++spending_[payer].groups;
    unwritten_groups_.push_back(id);
  }
  for (const std::shared_ptr<Hop>& hop : hops.all) ++hop->paths;
  maybe_unused_.push_back(id);
  changes_since_review_ += worth_of_a_path;
  return id;
}

std::shared_ptr<NexthopPool::Hop> NexthopPool::hop_for(const OfferedHop& name) {
  auto found = hops_.find(name);
  if (found == hops_.end()) {
    const std::optional<Gateway> gateway = resolver_.gateway(name);
    if (!gateway || suspects_.contains(name.source)) return nullptr;
    found = hops_.emplace(name, std::make_shared<Hop>(name, *gateway)).first;
    found->second->is_minor = crowded_.contains(gateway->interface);
  }
  Hop& hop = *found->second;
  if (hop.alone == no_nexthop && has_room(spending_[name.source].hops, most_hops)) {
    ++spending_[name.source].hops;
    hop.alone = ids_.take();
    hop.member = ids_.take();
    unwritten_hops_.push_back(found->second);
  }
  return found->second;
}

bool NexthopPool::has_room(std::size_t used, std::size_t most) {
  has_denied_ |= used >= most;
  return used < most;
}

// Routes that a budget held back are retried only once it is half free, or each change would cost a
// walk of the table.
void NexthopPool::note_room(std::size_t used, std::size_t most) {
  if (used == most / 2) has_room_again_ |= std::exchange(has_denied_, false);
}

void NexthopPool::release(const std::shared_ptr<Hop>& hop) {
  if (--hop->paths > 0) return;
  if (hop->member_lingers) removals_.push_back(hop->member);
  if (hop->alone_lingers) removals_.push_back(hop->alone);
  if (!std::exchange(hop->alive, false)) return;
  if (hop->alone != no_nexthop) {
    removals_.insert(removals_.end(), {hop->member, hop->alone});
    note_room(--spending_[hop->name.source].hops, most_hops);
  }
  hops_.erase(hop->name);
}

RouteRequest NexthopPool::request_for(const Prefix& prefix, RouteRequest::Action action,
                                      PathId id) const {
  const Team& hops = at(id).hops;
  return {prefix, action, at(id).object, hops.is_inline ? hops.all.front()->gateway : Gateway{}};
}

void NexthopPool::release(PathId id) {
  if (--at(id).users == 0 && id > PathId::unreachable) maybe_unused_.push_back(id);
}

bool NexthopPool::holds_routes(PathId id) const {
  if (id <= PathId::unreachable) return id != PathId::none;
  if (at(id).hops.is_inline || is_latched_without_backup(id) || is_inherited(id)) return true;
  const Team& hops = at(id).hops;
  return at(id).alive && std::ranges::any_of(hops.all, [&](const std::shared_ptr<Hop>& hop) {
           return hop->alive || (hops.is_group() ? hop->member_lingers : hop->alone_lingers);
         });
}

bool NexthopPool::is_whole(PathId id) const {
  return at(id).is_open && std::ranges::all_of(at(id).hops.all, is_alive);
}

bool NexthopPool::leads_to(PathId id, const OfferedHops& wanted) const {
  if (is_inherited(id)) return inherited_leads_to(id, wanted);
  const auto is_wanted = [&](const auto& hop) { return hop->alive && is_among(wanted, hop->name); };
  return id > PathId::unreachable && at(id).alive && at(id).tip == Tip::none &&
         std::ranges::all_of(at(id).hops.ecmp_set(), is_wanted);
}

bool NexthopPool::fell_back_to(PathId id, const OfferedHops& wanted) const {
  const Team& hops = at(id).hops;
  const Hop* backup = hops.backup();
  const bool wants_backup = backup != nullptr && backup->alive && is_among(wanted, backup->name);
  if (at(id).alive && at(id).tip == Tip::done) return wants_backup;
  if (!at(id).alive || std::ranges::all_of(hops.ecmp_set(), is_alive)) return false;
  const auto is_wanted_or_gone = [&](const auto& hop) {
    return hop->alive ? is_among(wanted, hop->name)
                      : !hop->member_lingers && !leaving_.contains(hop->member);
  };
  return std::ranges::all_of(hops.ecmp_set(), is_wanted_or_gone) &&
         (wants_backup || std::ranges::any_of(hops.ecmp_set(), is_alive));
}

bool NexthopPool::is_worth_replacing(PathId id) const {
  return id > PathId::unreachable &&
         !(at(id).alive && std::ranges::all_of(at(id).hops.ecmp_set(), is_alive));
}

void NexthopPool::lose_source(Slot source) {
  lose_hops([&](const Hop& hop) { return hop.name.source == source; }, Objects::intact,
            Stranded::kept);
  std::erase_if(refused_, [&](const OfferedHop& hop) { return hop.source == source; });
  suspects_.erase(source);
}

void NexthopPool::step_around(Slot source) {
  std::map<OfferedHop, std::vector<PathId>> groups_of;
  std::set<OfferedHop> needed;  // by a group that Linux would drop without them, with its routes
  for (const auto& [object, id] : groups_) {
    const auto& team = at(id).hops.all;
    for (const std::shared_ptr<Hop>& hop : team) {
      if (!hop->alive || hop->name.source != source) continue;
      groups_of[hop->name].push_back(id);
      if (std::ranges::count_if(team, is_alive) == 1) needed.insert(hop->name);
    }
  }
  for (const auto& [name, groups] : groups_of) {
    if (!needed.contains(name)) leave_groups(std::shared_ptr{hops_.at(name)}, groups);
  }
  follow_lost_primaries(Stranded::kept);
}

// To these groups the next hop is lost for good. It lives on with a new object for later ones.
void NexthopPool::leave_groups(const std::shared_ptr<Hop>& hop, std::span<const PathId> groups) {
  failovers_.push_back({remove, hop->member});
  leaving_.insert(hop->member);
  split_off(hop, &Hop::member, groups);
  unwritten_members_.push_back(hop);
}

// These paths keep the object, as a lost next hop's, which is returned. `hop` gets a new one.
NexthopPool::Hop& NexthopPool::split_off(const std::shared_ptr<Hop>& hop, NexthopId Hop::* object,
                                         std::span<const PathId> paths) {
  const auto lost = std::make_shared<Hop>(*hop);
  lost->alive = false;
  lost->paths = paths.size();
  (*hop).*object = ids_.take();
  for (const PathId id : paths) {
    close(id);
    std::ranges::replace(at(id).hops.all, hop, lost);
    release(hop);
  }
  return *lost;
}

void NexthopPool::set_suspect(Slot source, bool is_suspect) {
  suspects_.erase(source);
  if (!is_suspect) return;
  lose_hops([&](const Hop& hop) { return hop.name.source == source; }, Objects::intact,
            Stranded::kept);
  suspects_.insert(source);
}

bool NexthopPool::lose_interface(unsigned interface) {
  return lose_hops([&](const Hop& hop) { return hop.gateway.interface == interface; },
                   Objects::doubtful);
}

bool NexthopPool::lose_object(NexthopId id) {
  if (std::erase(inherited_objects_, id) > 0) return doubt_inherited();
  if (const PathId latched = path_with_latch(id); latched != PathId::none) {
    lose_latch(latched);
    return true;
  }
  if (const PathId group = group_with(id); group != PathId::none) {
    drop_path(group);
    return true;
  }
  return lose_hops([&](const Hop& hop) { return hop.alone == id || hop.member == id; },
                   Objects::doubtful);
}

bool NexthopPool::lose_inline_gateways(const std::function<bool(unsigned)>& is_affected) {
  bool has_any = false;
  for (const auto& [name, hop] : hops_) {
    if (is_affected(hop->gateway.interface)) has_any |= drop_inline_path(hop);
  }
  return has_any;
}

bool NexthopPool::drop_inline_path(const std::shared_ptr<Hop>& hop) {
  const auto found = path_ids_.find({{hop}, 1, Branch::none, true});
  if (found == path_ids_.end()) return false;
  drop_path(found->second);
  return true;
}

bool NexthopPool::follow_resolver() {
  bool has_dropped = false;
  std::vector<std::shared_ptr<Hop>> moved;
  for (const auto& [name, hop] : hops_) {
    const Gateway gateway = resolver_.gateway(name).value_or(hop->gateway);
    if (std::exchange(hop->gateway, gateway) == gateway) continue;
    unwritten_hops_.push_back(hop);
    moved.push_back(hop);
    has_dropped |= drop_inline_path(hop);
    std::ranges::copy_if(latched_, std::back_inserter(unwritten_latches_),
                         [&](PathId id) { return at(id).hops.all.front() == hop; });
  }
  has_dropped |=
      lose_hops([&](const Hop& hop) { return !resolver_.gateway(hop.name); }, Objects::intact);
  return (replacements_walk_ && !moved.empty() && retire_small_objects(moved)) || has_dropped;
}

bool NexthopPool::retire_small_objects(const std::vector<std::shared_ptr<Hop>>& moved) {
  struct Use {
    std::vector<PathId> paths;
    std::size_t routes = 0;
    bool is_beside_its_latch = false;  // which would tip without it
  };
  std::map<const Hop*, Use> alone;
  std::map<const Hop*, Use> member;
  std::size_t routes = 0;
  for (std::uint32_t index = 0; index < paths_.size(); ++index) {
    const Path& path = paths_[index];
    if (path.hops.all.empty()) continue;
    routes += path.users;
    if (!path.alive) continue;
    const auto count = [&](Use& use) {
      use.paths.push_back(PathId{index});
      use.routes += path.users;
    };
    const Hop* primary = path.hops.all.front().get();
    if (path.object == primary->alone) count(alone[primary]);
    if (!path.hops.is_group()) continue;
    for (const std::shared_ptr<Hop>& hop : path.hops.all) count(member[hop.get()]);
    member[primary].is_beside_its_latch |= is_latched(PathId{index});
  }
  const auto is_small = [&](const Use& use) {
    return use.routes > 0 && !use.is_beside_its_latch &&
           !is_worth_a_walk(use.routes, routes * use.paths.size());
  };
  bool has_retired = false;
  for (const std::shared_ptr<Hop>& hop : moved) {
    if (const Use& use = alone[hop.get()]; is_small(use))
      has_retired = split_off(hop, &Hop::alone, use.paths).alone_lingers = true;
    if (const Use& use = member[hop.get()]; is_small(use))
      has_retired = split_off(hop, &Hop::member, use.paths).member_lingers = true;
  }
  return has_retired;
}

bool NexthopPool::note_outcome(const NexthopRequest& request, bool refused) {
  if (request.action == remove) return leaving_.erase(request.id) > 0 || confirm_tip(request);
  if (!refused) return confirm_tip(request);
  if (is_whole_group(request.id)) {
    const Team& hops = at(group_with(request.id)).hops;
    const std::size_t blameless = hops.ecmp_size == 1 ? 1 : 0;
    for (const auto& hop : hops.all | std::views::drop(blameless)) refused_.insert(hop->name);
  }
  return lose_object(request.id);
}

bool NexthopPool::is_whole_group(NexthopId object) const {
  const PathId group = group_with(object);
  return group != PathId::none && is_whole(group);
}

// Replacing a group walks the table. A latched one's routes can as well be written to a new one.
void NexthopPool::doubt_all() {
  for (const PathId id : latched_) close(id);
  for (const auto& [name, hop] : hops_) unwritten_hops_.push_back(hop);
  for (const auto& [hops, id] : path_ids_) unwritten_groups_.push_back(id);
}

bool NexthopPool::lose_hops(const std::function<bool(const Hop&)>& is_lost, Objects objects,
                            Stranded stranded) {
  std::vector<std::shared_ptr<Hop>> lost;
  std::erase_if(hops_, [&](const auto& entry) {
    if (!is_lost(*entry.second)) return false;
    lost.emplace_back(entry.second)->alive = false;
    return true;
  });
  if (lost.empty()) return false;
  if (objects == Objects::intact) let_small_objects_linger(lost);
  for (const std::shared_ptr<Hop>& hop : lost) {
    if (hop->alone == no_nexthop) continue;
    if (!hop->member_lingers) {
      failovers_.push_back({remove, hop->member});
      leaving_.insert(hop->member);
    }
    if (!hop->alone_lingers) removals_.push_back(hop->alone);
    note_room(--spending_[hop->name.source].hops, most_hops);
  }
  follow_lost_primaries(stranded);
  return true;
}

void NexthopPool::let_small_objects_linger(const std::vector<std::shared_ptr<Hop>>& lost) {
  struct Use {
    std::size_t alone = 0;
    std::size_t in_dead_groups = 0;
    bool holds_up_failover = false;
  };
  std::map<const Hop*, Use> uses;
  std::size_t routes = 0;
  for (const Path& path : paths_) {
    if (path.hops.all.empty()) continue;
    routes += path.users;
    if (!path.alive) continue;
    const bool has_survivor = std::ranges::any_of(path.hops.all, is_alive);
    for (const std::shared_ptr<Hop>& hop : path.hops.all) {
      if (hop->alive) continue;
      Use& use = uses[hop.get()];
      if (path.object == hop->alone) use.alone += path.users;
      if (path.hops.is_group()) use.in_dead_groups += path.users;
      use.holds_up_failover |= has_survivor;
    }
  }
  const auto are_few = [&](std::size_t count) {
    return count > 0 && !is_worth_a_walk(count, routes);
  };
  for (const std::shared_ptr<Hop>& hop : lost) {
    const Use& use = uses[hop.get()];
    hop->alone_lingers = are_few(use.alone);
    hop->member_lingers = are_few(use.in_dead_groups) && !use.holds_up_failover;
  }
}

void NexthopPool::close(PathId id) {
  if (std::exchange(at(id).is_open, false)) path_ids_.erase(at(id).hops);
}

void NexthopPool::drop_path(PathId id) {
  Path& path = at(id);
  if (!std::exchange(path.alive, false)) return;
  if (path.is_open && !path.hops.weights.empty())
    has_room_again_ |= std::exchange(has_denied_weights_, false);
  close(id);
  if (path.hops.is_group()) {
    removals_.push_back(path.object);
    groups_.erase(path.object);
    note_room(--spending_[path.payer].groups, most_groups);
  }
  remove_latch(id);
}

PathId NexthopPool::group_with(NexthopId object) const {
  const auto found = groups_.find(object);
  return found == groups_.end() ? PathId::none : found->second;
}

bool NexthopPool::has_requests() const {
  return !maybe_unused_.empty() || !failovers_.empty() || !removals_.empty() ||
         !unwritten_hops_.empty() || !unwritten_latches_.empty() || !unwritten_groups_.empty() ||
         !unwritten_members_.empty() || !probes_.empty();
}

bool NexthopPool::collect() {
  for (const PathId id : std::exchange(maybe_unused_, {})) {
    if (at(id).users > 0 || at(id).hops.all.empty()) continue;
    drop_path(id);
    const Team hops = std::exchange(at(id), {}).hops;
    free_paths_.push_back(id);
    for (const std::shared_ptr<Hop>& hop : hops.all) release(hop);
  }
  const bool must_move = review_crowding();
  return std::exchange(has_room_again_, false) || must_move;
}

// Returns whether routes must move: a next hop has become minor or ceased to be, or weights go.
bool NexthopPool::review_crowding() {
  if (changes_since_review_ < std::max(worth_of_a_path, routes_at_review_ / 32)) return false;
  changes_since_review_ = 0;
  std::size_t& routes = routes_at_review_ = 0;
  std::map<const Hop*, std::size_t> routes_by_hop;
  for (const Path& path : paths_) {
    if (path.hops.all.empty()) continue;
    routes += path.users;
    routes_by_hop[path.hops.all.front().get()] += path.users;
  }
  // A next hop may shrink to half, since a change rewrites all its routes.
  const auto is_small = [&](const Hop& hop) {
    return !is_worth_a_walk(routes_by_hop[&hop] * (hop.is_minor ? 1 : 2), routes);
  };
  std::erase_if(crowded_, [&](const auto& link) { return 2 * routes < link.second; });
  std::map<unsigned, std::size_t> walks;
  for (const auto& [team, id] : path_ids_) {
    const Hop& hop = *team.all.front();
    if (!hop.alive || !team.hangs_on_one_link() || !is_small(hop)) continue;
    if (++walks[hop.gateway.interface] * routes > most_routes_walked)
      crowded_.try_emplace(hop.gateway.interface, routes);
  }
  bool has_changed = close_surplus_weighings();
  for (const auto& [name, hop] : hops_) {
    const bool is_minor = crowded_.contains(hop->gateway.interface) && is_small(*hop);
    has_changed |= std::exchange(hop->is_minor, is_minor) != is_minor;
  }
  return has_changed;
}

std::vector<NexthopRequest> NexthopPool::take_failovers() {
  for (const NexthopRequest& request : failovers_) {
    if (request.action == remove && !request.is_inherited) ids_.give_back(request.id);
  }
  return std::exchange(failovers_, {});
}

std::vector<NexthopRequest> NexthopPool::take_requests() {
  std::vector<NexthopRequest> requests;
  for (const NexthopId id : std::exchange(removals_, {})) request_removal(id, requests);
  for (const std::shared_ptr<Hop>& hop : std::exchange(unwritten_hops_, {})) {
    if (!hop->alive || hop->alone == no_nexthop) continue;
    // With the carrier, the kernel drops a link's objects newest first. So the groups move before
    // the walk there too.
    requests.push_back({set_gateway, hop->alone, hop->gateway});
    requests.push_back({set_gateway, hop->member, hop->gateway});
  }
  for (const std::shared_ptr<Hop>& hop : std::exchange(unwritten_members_, {})) {
    if (hop->alive) requests.push_back({set_gateway, hop->member, hop->gateway});
  }
  for (const PathId id : std::exchange(unwritten_latches_, {})) {
    const Path& path = at(id);
    if (!is_latched(id) || !path.hops.all.front()->alive) continue;
    if (path.tip == Tip::none || !path.hops.is_group())
      requests.push_back({set_gateway, path.latch, path.hops.all.front()->gateway});
  }
  for (const PathId id : std::exchange(unwritten_groups_, {})) {
    if (at(id).hops.is_group() && is_whole(id)) requests.push_back(group_request(at(id)));
  }
  for (const Gateway& gateway : std::exchange(probes_, {})) {
    requests.push_back({set_gateway, ids_.take(), gateway});
    request_removal(requests.back().id, requests);
  }
  return requests;
}

NexthopRequest NexthopPool::group_request(const Path& path) {
  NexthopRequest request{.action = set_group, .id = path.object, .latch = path.latch};
  for (const std::shared_ptr<Hop>& hop : path.hops.ecmp_set())
    request.ecmp_set.push_back(hop->member);
  if (const Hop* backup = path.hops.backup()) request.backup = backup->member;
  request.weights = path.hops.weights;
  request.is_reweighed = path.descent.is_reweighed;
  request.model = path.descent.model;
  request.filler = path.hops.all.front()->alone;
  return request;
}

void NexthopPool::request_removal(NexthopId id, std::vector<NexthopRequest>& requests) {
  requests.push_back({remove, id});
  ids_.give_back(id);
}

}  // namespace kestrel
