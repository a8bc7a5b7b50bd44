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
    if (!choice) return false;
    bool differs = false;
    choice->for_each_offer([&](Route route) {
      const auto refuses = [&](const OwnLinks& each) {
        return each.overlap(prefix, address_of(route)) == OwnLinks::Overlap::hijack;
      };
      differs |= !route.is_own() && !route.is_served() && refuses(links) != refuses(own_links_);
    });
    return differs;
  });
}

std::shared_ptr<const GuardedPrefixes> KernelTable::guarded_prefixes(Slot source) const {
  const auto found = guarded_.find(source);
  return found == guarded_.end() ? nullptr : found->second;
}

bool KernelTable::takes_a_neighbor(const Prefix& prefix, const Attributes& route,
                                   bool discards) const {
  const Address next_hop = discards ? Address{} : address_of(OfferedHop::of({}, route));
  return own_links_.overlap(prefix, next_hop) == OwnLinks::Overlap::hijack;
}

void KernelTable::bar(PrefixId id, Slot source) {
  const auto guarded = guarded_.find(source);
  if (guarded == guarded_.end()) return;  // its routes are on their way out
  const Prefix prefix = selection_.prefixes().prefix(id);
  guarded->second->add(prefix);
  events_.resolution_changed(source);
  log_left_out(prefix, "it would take a neighbor's traffic off its link");
}

// Import may now accept an offer for it that it rejected, or the reverse.
void KernelTable::review_guarded(const Prefix& prefix) {
  for (const auto& [source, guarded] : guarded_) {
    if (guarded->number_of(prefix) != 0) events_.resolution_changed(source);
  }
}

void KernelTable::survey_callers() {
  for (const Prefix& area : callers_.survey(view_)) {
    // A container's route must not cost a walk of the table.
    if (area != Prefix::host(area.address())) {
      for (Page& page : pages_) page.located = 0;
      reassess_all();
      return;
    }
    for (unsigned length = 0; length <= area.length(); ++length)
      locate_anew({area.address(), length});
  }
}

void KernelTable::tell_callers(PrefixGroup group, const std::optional<Route>& best) {
  using enum CallerRoutes::Ours::Kind;
  Page& page = pages_[group.page];
  const PrefixMask written = best ? group.prefixes & page.on_link & ~page.kept_out : 0;
  for (const unsigned place : SetBits{written | (group.prefixes & page.near_callers)}) {
    const Prefix prefix = selection_.prefixes().prefix(prefix_id(group.page, place));
    CallerRoutes::Ours ours;
    if (best && (written & bit(place)) != 0 && callers_.concern(prefix)) {
      if (best->is_own()) {
        ours = {unreachable};
      } else if (best->discards()) {
        ours = {blackhole};
      } else {
        ours = {forwarding, resolver_.gateway(next_hop_of(*best)).value_or(Gateway{}).interface};
      }
    }
    const bool is_near = ours.kind != nothing;
    if (is_near || (page.near_callers & bit(place)) != 0) callers_.note(view_, prefix, ours);
    page.near_callers = (page.near_callers & ~bit(place)) | (is_near ? bit(place) : 0);
  }
}

// Our longest route for it decides. A learned one may also beat the host's for the same prefix.
bool KernelTable::would_take(const Prefix& target, const OwnLinks::DistantWay& way) const {
  const auto leads_elsewhere = [&](Route path) {
    const Address next_hop = address_of(path);
    return next_hop != target.address() && next_hop != way.exemption.gateway.address;
  };
  const auto diverts = [&](const Choice& choice, Route best) {
    return leads_elsewhere(best) ||
           std::ranges::any_of(choice.ecmp_set(config_.multipath), leads_elsewhere);
  };
  for (unsigned length = target.length() + 1; length-- > way.length;) {
    const Prefix prefix{target.address(), length};
    if (has_unproven_route(prefix, exempted_.contains(target))) return prefix != target;
    const PrefixGroup group = find(prefix);
    if (group.prefixes == 0) continue;
    const Page& page = at(group.page);
    const std::optional<UniformChoice> choice = selection_.find(prefix);
    const std::optional<Route> route = choice ? choice->forwarded() : std::nullopt;
    if (route && (page.kept_out & group.prefixes) == 0) {
      if (prefix == target) return false;
      if (route->is_own()) return length > way.length;
      return diverts(*choice, *route) ? way.outranks_learned : way.exemption.has_options();
    }
    const bool is_leaving = page.paths.at(lowest_bit(group.prefixes)) != PathId::none ||
                            (page.in_flight & group.prefixes) != 0;
    if (is_leaving && exempted_.contains(target)) return true;
  }
  return false;
}

void KernelTable::request_exemptions(std::vector<RouteRequest>& requests) {
  const bool are_doubtful = std::exchange(must_exempt_, false);
  if (are_doubtful) callers_.doubt();
  if (!std::exchange(must_review_exemptions_, false) && !are_doubtful) return;
  OwnLinks::Exemptions wanted = own_links_.exemptions();
  for (const auto& [target, way] : own_links_.distant()) {
    // A route for just the target may be left out for the host's options. No wider one must win
    // then.
    const PrefixGroup exact = find(target);
    const Page& page = at(exact.page);
    const bool replaces_ours = way.exemption.has_options() &&
                               (exact.prefixes & page.kept_out & ~page.declined & ~page.own) != 0;
    if (replaces_ours || would_take(target, way)) wanted.emplace(target, way.exemption);
  }
  OwnLinks::Exemptions before = std::exchange(exempted_, std::move(wanted));
  for (const auto& [prefix, exemption] : exempted_) {
    const auto old = before.extract(prefix);
    if (old && old.mapped() == exemption && !are_doubtful) continue;
    requests.push_back(exemption_request(prefix, exemption));
  }
  for (const Prefix& prefix : before | std::views::keys)
    requests.push_back(exemption_request(prefix, {}));
}

}  // namespace kestrel
