#include "lab/scenario/conditions.hpp"

#include <algorithm>

#include "lab/scenario/placement.hpp"

namespace kestrel::lab {
namespace {

bool separates(const std::vector<std::set<std::uint32_t>>& sides, std::uint32_t a,
               std::uint32_t b) {
  return std::ranges::any_of(
      sides, [&](const auto& side) { return side.contains(a) != side.contains(b); });
}

}  // namespace

Conditions::Conditions(const Scenario& scenario, std::size_t hosts)
    : scenario_{&scenario},
      host_of_{place_routers(scenario, hosts)},
      killed_(scenario.routers.size()),
      paused_(scenario.routers.size()),
      cut_members_(scenario.members.size()),
      cut_links_(scenario.sessions.size()),
      muted_(scenario.ways()),
      losses_(scenario.sessions.size()),
      withdrawn_(scenario.originations.size()) {}

void Conditions::apply(const Event& event) {
  switch (event.verb) {
    case Verb::cut_member:
    case Verb::reset_member:
    case Verb::restore_member:
      cut_members_[event.member] = event.verb != Verb::restore_member;
      break;
    case Verb::cut_link:
    case Verb::restore_link:
      cut_links_[event.session] = event.verb == Verb::cut_link;
      break;
    case Verb::mute:
    case Verb::unmute:
      muted_[scenario_->way_of(event.session, event.router)] = event.verb == Verb::mute;
      break;
    case Verb::lossy:
      losses_[event.session] = event.loss;
      break;
    case Verb::partition:
      partitions_.emplace_back(event.group.begin(), event.group.end());
      break;
    case Verb::heal:
      partitions_.clear();
      break;
    case Verb::kill:
    case Verb::start:
      killed_[event.router] = event.verb == Verb::kill;
      paused_[event.router] = false;
      break;
    case Verb::pause:
    case Verb::resume:
      paused_[event.router] = event.verb == Verb::pause;
      break;
    case Verb::slow:
      rate_limits_[{event.session, event.router}] = event.bytes_per_second;
      if (event.bytes_per_second == 0) rate_limits_.erase({event.session, event.router});
      break;
    case Verb::withdraw:
    case Verb::announce:
      for (const OriginationIndex origination : scenario_->originations_of(event)) {
        withdrawn_[origination] = event.verb == Verb::withdraw;
      }
      break;
    case Verb::lose_hosts:
      lost_hosts_.insert(event.group.begin(), event.group.end());
      break;
    case Verb::regain_hosts:
      for (const HostIndex host : event.group) lost_hosts_.erase(host);
      break;
    case Verb::split_hosts:
      host_splits_.emplace_back(event.group.begin(), event.group.end());
      break;
    case Verb::join_hosts:
      host_splits_.clear();
      break;
    case Verb::upgrade:
    case Verb::check:
    case Verb::check_routes:
      break;
  }
}

bool Conditions::is_silenced(WayIndex way) const {
  const SessionIndex session = session_of(way);
  if (cut_links_[session] || muted_[way] || losses_[session] == 1) return true;
  const MemberIndex a = scenario_->routers[scenario_->sessions[session].a].member;
  const MemberIndex b = scenario_->routers[scenario_->sessions[session].b].member;
  return a != b && (cut_members_[a] || cut_members_[b] || separates(partitions_, a, b));
}

bool Conditions::is_usable(SessionIndex session) const {
  const auto [a, b] = scenario_->sessions[session];
  const WayIndex way = scenario_->way_of(session, a);
  return is_present(a) && is_present(b) && !is_silenced(way) && !muted_[opposite(way)] &&
         !separates(host_splits_, host_of_[a], host_of_[b]);
}

bool Conditions::has_lossy_links() const {
  for (SessionIndex session = 0; session < losses_.size(); ++session) {
    if (is_lossy(session)) return true;
  }
  return false;
}

Conditions Conditions::without_lossy_links() const {
  Conditions rest = *this;
  for (double& loss : rest.losses_) loss = loss > 0 ? 1 : 0;
  return rest;
}

}  // namespace kestrel::lab
