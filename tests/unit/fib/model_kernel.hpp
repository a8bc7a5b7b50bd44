#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <map>
#include <ranges>
#include <set>

#include "core/fib/inheritance.hpp"
#include "core/fib/requests.hpp"

namespace kestrel {

// Routes and nexthop objects as Linux treats them.
class ModelKernel {
 public:
  KernelOutcome apply(const KernelBatch& batch) {
    KernelOutcome outcome;
    for (std::size_t i = 0; i < batch.nexthops.size(); ++i) {
      if (const int error = apply(batch.nexthops[i])) outcome.nexthops.push_back({i, error});
    }
    for (std::size_t i = 0; i < batch.routes.size(); ++i) {
      const RouteRequest& request = batch.routes[i];
      if (const int error = apply(request)) {
        outcome.routes.push_back({i, error});
      } else if (request.via != no_nexthop) {
        sources[request.prefix] = batch.source[request.prefix.family()];
      }
    }
    return outcome;
  }

  // The addresses of the gateways that get traffic, sorted and joined by "+"; "unreachable";
  // "blackhole"; or "none".
  [[nodiscard]] std::string forwarding(const Prefix& prefix) const {
    const auto route = routes.find(prefix);
    if (route == routes.end()) return unreachable.contains(prefix) ? "unreachable" : "none";
    if (route->second == discard_nexthop) return "blackhole";
    if (route->second == inline_nexthop) return to_string(inline_gateways_.at(prefix));
    const auto group = groups.find(route->second);
    if (group == groups.end()) return to_string(gateways.at(route->second));
    if (latched_.contains(group->first)) {
      // The backup outweighs either of the latch and the member, but not both.
      const std::vector<NexthopId>& left = group->second;
      return to_string(gateways.at(left.size() == 3 ? left[1] : left.back()));
    }
    std::multiset<std::string> used;
    for (const NexthopId member : group->second) {
      if (member != backups_.at(group->first) || group->second.size() == 1)
        used.insert(to_string(gateways.at(member)));
    }
    return fmt::format("{}", fmt::join(used, "+"));
  }

  // What a new run finds.
  [[nodiscard]] std::unique_ptr<Inheritance> inheritance() const {
    auto found = std::make_unique<Inheritance>(1);
    std::map<NexthopId, PathId> ways{{discard_nexthop, PathId::discard}};
    for (const auto& [prefix, object] : routes) {
      if (groups.contains(object) && !ways.contains(object)) {
        Inheritance::Members members;
        for (const NexthopId id : groups.at(object)) members[id] = last_named_.at(gateways.at(id));
        ways[object] = found->add_group(object, std::move(members), gateways_for(prefix));
      }
      found->add_route(
          prefix, ways.contains(object) ? ways[object] : found->way_through(gateways_for(prefix)));
    }
    for (const Prefix& own : unreachable) found->add_route(own, PathId::unreachable);
    for (const auto& [id, members] : groups) found->add_object(id);
    for (const auto& [id, gateway] : gateways) found->add_object(id);
    return found;
  }

  void remove_nexthop(NexthopId id) {
    std::set<NexthopId> gone{id};
    gateways.erase(id);
    for (auto& [group, members] : groups) {
      if (std::erase(members, id) > 0 && members.empty()) gone.insert(group);
    }
    std::erase_if(groups, [&](const auto& group) { return gone.contains(group.first); });
    if (std::erase_if(routes, [&](const auto& route) { return gone.contains(route.second); }) > 0)
      ++flushes;
  }

  std::map<NexthopId, Address> gateways;
  std::map<NexthopId, std::vector<NexthopId>> groups;
  std::map<Prefix, NexthopId> routes;
  std::map<Prefix, std::optional<Address>> sources;  // as last written
  std::set<Prefix> unreachable;
  std::set<Prefix> refused_prefixes;
  std::set<Address> refused_gateways;
  bool refuses_groups = false;
  // Each of these costs Linux a walk of its table.
  unsigned changed_gateways = 0;
  unsigned flushes = 0;
  std::size_t replacement_walks = 0;  // one for a replaced object, and each of its groups, in use

 private:
  [[nodiscard]] std::vector<Gateway> gateways_for(const Prefix& prefix) const {
    std::vector<Gateway> used;
    for (const auto text : std::views::split(forwarding(prefix), '+'))
      used.push_back(last_named_.at(Address::parse(std::string_view{text}).value()));
    return used;
  }

  void count_walks_for(NexthopId replaced) {
    if (!gateways.contains(replaced)) return;
    std::set<NexthopId> walked;
    for (const auto& [prefix, object] : routes) {
      const auto group = groups.find(object);
      if (object == replaced ||
          (group != groups.end() && std::ranges::count(group->second, replaced) > 0))
        walked.insert(object);
    }
    replacement_walks += walked.size();
  }

  int apply(const NexthopRequest& request) {
    if (request.action == NexthopRequest::Action::remove) {
      remove_nexthop(request.id);
    } else if (request.action == NexthopRequest::Action::set_gateway) {
      if (refused_gateways.contains(request.gateway.address)) return ENETDOWN;
      changed_gateways += gateways.count(request.id);
      count_walks_for(request.id);
      gateways[request.id] = request.gateway.address;
      last_named_[request.gateway.address] = request.gateway;
    } else {
      std::vector<NexthopId> members = request.ecmp_set;
      if (!groups.contains(request.id)) latched_.erase(request.id);  // a later run may reuse an id
      if (request.latch != no_nexthop) {
        members.push_back(request.latch);
        latched_.insert(request.id);
      }
      if (request.backup != no_nexthop) members.push_back(request.backup);
      if (!std::ranges::all_of(members, [&](NexthopId id) { return gateways.contains(id); }))
        return EINVAL;
      if (std::set(members.begin(), members.end()).size() < members.size()) return EINVAL;
      if (refuses_groups) return ENOMEM;
      groups[request.id] = members;
      backups_[request.id] = request.backup;
    }
    return 0;
  }

  int apply(const RouteRequest& request) {
    const bool is_own = request.via == no_nexthop;
    if (request.action == RouteRequest::Action::remove) {
      is_own ? unreachable.erase(request.prefix) : routes.erase(request.prefix);
      return 0;
    }
    if (refused_prefixes.contains(request.prefix)) return ENOMEM;
    const bool exists =
        is_own ? unreachable.contains(request.prefix) : routes.contains(request.prefix);
    if (exists && request.action == RouteRequest::Action::add) return EEXIST;
    if (is_own) {
      unreachable.insert(request.prefix);
      return 0;
    }
    if (request.via == inline_nexthop) {
      inline_gateways_[request.prefix] = request.gateway.address;
      last_named_[request.gateway.address] = request.gateway;
    } else if (request.via != discard_nexthop && !gateways.contains(request.via) &&
               !groups.contains(request.via)) {
      return EINVAL;
    }
    routes[request.prefix] = request.via;
    return 0;
  }

  std::map<NexthopId, NexthopId> backups_;  // by group
  std::set<NexthopId> latched_;
  std::map<Prefix, Address> inline_gateways_;
  std::map<Address, Gateway> last_named_;
};

}  // namespace kestrel
