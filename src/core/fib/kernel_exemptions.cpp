// The part of KernelTable that keeps our routes from taking the host's way to a neighbor.

#include "core/fib/exits.hpp"
#include "core/fib/kernel_table.hpp"

namespace kestrel {

void KernelTable::note_session(Slot source, const SessionConfig* neighbor) {
  const auto note_change = [this](const Address& address) {
    must_survey_ |= own_links_.distant().contains(Prefix::host(address));
  };
  if (const auto before = outward_sessions_.extract(source)) {
    neighbors_.established.erase(neighbors_.established.find(before.mapped()));
    note_change(before.mapped());
  }
  if (neighbor == nullptr || !is_outward(neighbor->relationship)) return;
  outward_sessions_.emplace(source, neighbor->address);
  neighbors_.established.insert(neighbor->address);
  neighbors_.usual_ways.erase(neighbor->address);
  neighbors_.note_way(view_, neighbor->address);
  note_change(neighbor->address);
}

bool KernelTable::would_refuse_others(const std::vector<NeighborConfig>& neighbors) const {
  OwnLinks::Neighbors future = neighbors_;
  future.set_known(neighbors);
  const OwnLinks links{view_, future, config_};
  return std::ranges::any_of(links.changes_since(own_links_), [&](const Prefix& prefix) {
    const std::optional<UniformChoice> choice = selection_.find(prefix);
    const std::optional<Route> route = choice ? choice->forwarded() : std::nullopt;
    if (!route || route->is_own()) return false;
    const auto refuses = [&](const OwnLinks& each) {
      return each.overlap(prefix, address_of(*route)) == OwnLinks::Overlap::hijack;
    };
    return refuses(links) != refuses(own_links_);
  });
}

// Our longest route for it decides. A learned one may also beat the host's for the same prefix.
bool KernelTable::would_take(const Prefix& target, const OwnLinks::DistantWay& way) const {
  for (unsigned length = target.length() + 1; length-- > way.length;) {
    const Prefix prefix{target.address(), length};
    const PrefixGroup group = find(prefix);
    if (group.prefixes == 0) continue;
    const Page& page = at(group.page);
    const std::optional<UniformChoice> choice = selection_.find(prefix);
    const std::optional<Route> route = choice ? choice->forwarded() : std::nullopt;
    if (route && (page.kept_out & group.prefixes) == 0) {
      if (prefix == target) return false;
      if (route->is_own()) return length > way.length;
      const auto leads_elsewhere = [&](Route path) {
        const Address next_hop = address_of(path);
        return next_hop != target.address() && next_hop != way.exemption.gateway.address;
      };
      return way.outranks_learned &&
             (leads_elsewhere(*route) ||
              std::ranges::any_of(choice->ecmp_set(config_.multipath), leads_elsewhere));
    }
    const bool is_leaving = page.paths.at(lowest_bit(group.prefixes)) != PathId::none ||
                            (page.in_flight & group.prefixes) != 0;
    if (is_leaving && exempted_.contains(target)) return true;
  }
  return false;
}

void KernelTable::request_exemptions(std::vector<RouteRequest>& requests) {
  using enum RouteRequest::Action;
  const bool are_doubtful = std::exchange(must_exempt_, false);
  if (!std::exchange(must_review_exemptions_, false) && !are_doubtful) return;
  OwnLinks::Exemptions wanted = own_links_.exemptions();
  for (const auto& [target, way] : own_links_.distant()) {
    if (would_take(target, way)) wanted.emplace(target, way.exemption);
  }
  OwnLinks::Exemptions before = std::exchange(exempted_, std::move(wanted));
  for (const auto& [prefix, exemption] : exempted_) {
    const auto old = before.extract(prefix);
    if (old && old.mapped() == exemption && !are_doubtful) continue;
    const bool throws = exemption.gateway.interface == 0;
    requests.push_back({.prefix = prefix,
                        .action = replace,
                        .via = throws ? no_nexthop : inline_nexthop,
                        .gateway = exemption.gateway,
                        .yields = throws,
                        .is_auxiliary = true,
                        .is_exemption = true,
                        .source = exemption.source});
  }
  for (const Prefix& prefix : before | std::views::keys)
    requests.push_back({.prefix = prefix, .action = remove, .is_auxiliary = true});
}

}  // namespace kestrel
