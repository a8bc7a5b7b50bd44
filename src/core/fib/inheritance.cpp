#include "core/fib/inheritance.hpp"

#include "core/policy/fingerprint.hpp"

namespace kestrel {
namespace {

RouteRequest removal_of(const Prefix& prefix, PathId way) {
  return {.prefix = prefix,
          .action = RouteRequest::Action::remove,
          .via = way == PathId::unreachable ? no_nexthop : inline_nexthop};
}

}  // namespace

LinkKey key_of_link(const std::string& name) {
  Fingerprint hash;
  hash.add_each(name);
  return LinkKey{static_cast<std::uint32_t>(hash.value() % link_keys)};
}

PathId Inheritance::add_way(NexthopPool::InheritedPath path) {
  for (const Gateway& gateway : path.gateways) listed_links_.insert(gateway.interface);
  paths_.push_back(std::move(path));
  return PathId{std::to_underlying(NexthopPool::first_inherited) +
                static_cast<std::uint32_t>(paths_.size() - 1)};
}

PathId Inheritance::way_through(const std::vector<Gateway>& gateways) {
  const auto [entry, is_new] = way_ids_.try_emplace(gateways);
  if (is_new) entry->second = add_way({gateways});
  return entry->second;
}

PathId Inheritance::add_group(NexthopId group, Members members, std::vector<Gateway> in_use) {
  for (const auto& [id, gateway] : members) listed_links_.insert(gateway.interface);
  return groups_.emplace_back(add_way({std::move(in_use), group}), std::move(members)).way;
}

void Inheritance::add_route(const Prefix& prefix, PathId way) {
  const PrefixId id = prefixes_.find_or_insert(prefix);
  if (id == PrefixIndex::absent) return;  // no run can have written so many
  has_blackhole_ |= way == PathId::discard;
  if (id >= ways_.size()) ways_.resize(id + 1);
  if (ways_[id] == PathId::none) {
    ++leftovers_;
  } else {
    hidden_.insert(prefix);  // the run ended between writing one kind and removing the other
    if (way == PathId::unreachable) return;
  }
  ways_[id] = way;
}

void Inheritance::add_auxiliary(const Prefix& prefix, bool is_for_callers) {
  auxiliaries_.emplace(prefix, is_for_callers);
}

// Both sets exist if the last run ended during its own adoption. One then goes on being used.
DeadEndIds Inheritance::pick_dead_ends(NexthopRange range) {
  const DeadEndIds second = range.dead_ends(true);
  const bool is_free =
      std::ranges::find_first_of(objects_, std::span{second}.subspan(1)) == objects_.end();
  const DeadEndIds ids = is_free ? second : range.dead_ends();
  for (const NexthopId id : ids) std::erase(objects_, id);
  return ids;
}

void Inheritance::enter_into(NexthopPool& pool) const { pool.inherit(paths_, objects_); }

bool Inheritance::is_leftover(const Prefix& prefix) const {
  const PrefixId id = prefixes_.find(prefix);
  return id != PrefixIndex::absent && ways_[id] != PathId::none;
}

PathId Inheritance::claim(const Prefix& prefix) {
  const PrefixId id = prefixes_.find(prefix);
  if (id == PrefixIndex::absent || ways_[id] == PathId::none) return PathId::none;
  --leftovers_;
  return std::exchange(ways_[id], PathId::none);
}

bool Inheritance::is_leftover_through(const Prefix& prefix, const Gateway& gateway) const {
  const PrefixId id = prefixes_.find(prefix);
  return id != PrefixIndex::absent && leads_through(ways_[id], gateway);
}

bool Inheritance::leads_through(PathId way, const Gateway& gateway) const {
  if (way < NexthopPool::first_inherited) return false;
  const auto index = std::to_underlying(way) - std::to_underlying(NexthopPool::first_inherited);
  return std::ranges::count(paths_[index].gateways, gateway) > 0;
}

void Inheritance::condemn(const Prefix& prefix) {
  if (const PathId way = claim(prefix); way != PathId::none)
    condemned_.push_back(removal_of(prefix, way));
}

void Inheritance::remove_condemned(KernelBatch& batch) {
  std::ranges::move(std::exchange(condemned_, {}), std::back_inserter(batch.routes));
}

void Inheritance::doubt(const Prefix& prefix) {
  const PrefixId id = prefixes_.find(prefix);
  if (id != PrefixIndex::absent && ways_[id] > PathId::unreachable) ways_[id] = way_through({});
}

void Inheritance::fail_over(const std::set<Gateway>& lost, NexthopPool& pool) {
  const auto is_lost = [&](const auto& member) { return lost.contains(member.second); };
  Members leaving;
  for (const Group& group : groups_)
    std::ranges::copy_if(group.members, std::inserter(leaving, leaving.end()), is_lost);
  // Linux drops a group with its last member, and the group's routes too.
  for (const Group& group : groups_) {
    if (!std::ranges::all_of(group.members, is_lost)) continue;
    for (const auto& [id, gateway] : group.members) leaving.erase(id);
  }
  remove_members(std::move(leaving), pool);
}

void Inheritance::lose_interface(unsigned interface, NexthopPool& pool) {
  Members leaving;
  for (const Group& group : groups_) {
    std::ranges::copy_if(group.members, std::inserter(leaving, leaving.end()),
                         [=](const auto& member) { return member.second.interface == interface; });
  }
  remove_members(std::move(leaving), pool);
}

void Inheritance::remove_members(Members leaving, NexthopPool& pool) {
  std::erase_if(leaving, [&](const auto& one) { return !pool.remove_inherited_member(one.first); });
  for (auto& [way, members] : groups_) {
    NexthopId leaver = no_nexthop;
    std::vector<Gateway> staying;
    for (const auto& [id, gateway] : members)
      leaving.contains(id) ? static_cast<void>(leaver = id) : staying.push_back(gateway);
    std::erase_if(members, [&](const auto& member) { return leaving.contains(member.first); });
    if (leaver != no_nexthop && !staying.empty()) pool.narrow_inherited(way, staying, leaver);
  }
}

void Inheritance::note_written(const KernelBatch& batch) {
  for (const RouteRequest& route : batch.routes) {
    if (route.is_auxiliary) {
      auxiliaries_.erase({route.prefix, route.is_for_callers});
    } else if (route.via == no_nexthop) {
      hidden_.erase(route.prefix);
    }
  }
  for (const CallersRule& rule : batch.new_rules) rules_.erase(rule);
}

void Inheritance::remove_leftovers(std::size_t most, KernelBatch& batch) {
  for (; most > 0 && leftovers_ > 0; ++next_to_remove_) {
    const PathId way = std::exchange(ways_[next_to_remove_], PathId::none);
    if (way == PathId::none) continue;
    batch.routes.push_back(removal_of(prefixes_.prefix(next_to_remove_), way));
    --leftovers_;
    --most;
  }
}

void Inheritance::remove_the_rest(NexthopPool& pool, KernelBatch& batch) const {
  for (const Prefix& prefix : hidden_)
    batch.routes.push_back(removal_of(prefix, PathId::unreachable));
  for (const auto& [prefix, is_for_callers] : auxiliaries_) {
    batch.routes.push_back(exemption_request(prefix, {}));
    batch.routes.back().is_for_callers = is_for_callers;
  }
  batch.old_rules.assign(rules_.begin(), rules_.end());
  batch.nexthops = pool.take_inherited_removals();
}

}  // namespace kestrel
