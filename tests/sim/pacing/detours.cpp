// Withdrawals that wait: "A mutual backup" in docs/output.md.

#include "sim/pacing/pacing_monitor.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration tick = Milliseconds{10};  // to which a hold's start is rounded up
constexpr Duration longest_timer = Milliseconds{900};
constexpr Duration longest_prompt_hold = Milliseconds{1700};
constexpr Duration longest_hold = Seconds{5};

bool is_internal(kestrel::Route route) {
  return route.source().relationship == Relationship::internal;
}

bool is_doubted(kestrel::Route route) { return route.source().state == SourceState::doubted; }

// To a router that has no clients of its own.
bool is_reflected(const Route& route, const auto& sessions) {
  const auto is_client = [](const auto& entry) { return entry.second.plan->reflector_client; };
  return route.attributes.originator && std::ranges::none_of(sessions, is_client);
}

// Of two that meet at a route server, the lower AS withdraws at once.
bool goes_first(const Blueprint& router, const Route& route) {
  return route.from != nullptr && route.from->relationship == Relationship::route_server &&
         router.self.asn < route.attributes.path.front();
}

// It reaches that AS through a further network.
bool is_roundabout(const Route& route, Asn asn) {
  const std::vector<Asn>& path = route.attributes.path;
  const auto found = std::ranges::find(path, asn);
  return route.from->relationship != Relationship::internal && found != path.end() &&
         std::any_of(path.begin(), found, [&](Asn one) { return one != path.front(); });
}

}  // namespace

// Whether the old route, as it was, would still have won.
bool PacingMonitor::has_become_worse(const Prefix& prefix, kestrel::Route before) const {
  const auto offers = monitor_.last_offers_.find(before.slot());
  if (before.is_own() || offers == monitor_.last_offers_.end() || !offers->second.contains(prefix))
    return false;
  const Route old{.from = monitor_.plan_of(before),
                  .preference = before.assessment().preference,
                  .attributes = offers->second.at(prefix).second,
                  .is_last_resort = is_doubted(before)};
  return best_of(blueprint_, {old, monitor_.installed(prefix).value()},
                 monitor_.compares_all_meds_) == old;
}

// The rows of the manual's table.
std::optional<DetourNote> PacingMonitor::detour_of(const Prefix& prefix, bool is_lost,
                                                   kestrel::Route before,
                                                   kestrel::Route after) const {
  const Socket* source =
      after.is_own() ? nullptr : monitor_.session_with(monitor_.plan_of(after)->who.index);
  if (source == nullptr || after.slot() == before.slot() ||
      !source->out.transcript.told.contains(prefix) ||
      goes_first(blueprint_, monitor_.installed(prefix).value())) {
    return std::nullopt;
  }
  DetourNote detour{.began = now()};
  if (!is_lost) {
    const auto is_third = [&](const auto& entry) {
      const LiveSession& other = entry.second;
      return other.socket != source && other.plan->relationship == Relationship::internal &&
             !other.plan->reflector_client && other.socket->out.transcript.told.contains(prefix);
    };
    const bool is_due =
        is_internal(after) && (has_become_worse(prefix, before) ||
                               (!after.source().reflector_client &&
                                !is_reflected(monitor_.installed(prefix).value(), sessions_) &&
                                std::ranges::any_of(sessions_, is_third)));
    return is_due ? std::optional{detour} : std::nullopt;
  }
  detour.doubted = before.source().asn;
  const bool shares_the_doubt =
      is_internal(after) ||
      monitor_.installed(prefix).value().attributes.path_contains(detour.doubted);
  if (!is_doubted(before) || !shares_the_doubt) return std::nullopt;
  return detour;
}

void PacingMonitor::note_detours(const RouteChange& change) {
  const Selection selection = router_.selection();
  const auto before = selection.route_before(change);
  if (!before) return;
  selection.for_each_choice(change.group, [&](const Choice& choice) {
    const auto after = choice.installed();
    // The backup's source has done the same, and this router returns to what it had.
    const bool has_crossed = after && (is_internal(*before) || is_doubted(*after));
    for (const unsigned place : SetBits{choice.group().prefixes}) {
      const Prefix prefix = selection.prefixes().prefix(prefix_id(change.group.page, place));
      const auto detour = after ? detour_of(prefix, change.lost, *before, *after) : std::nullopt;
      if (detour) {
        begin_detour(prefix, monitor_.plan_of(*before), *detour);
      } else if (change.lost && detours_.contains(prefix)) {
        lose_backup(prefix, has_crossed ? after : std::nullopt);
      } else if (after && after->offer().catalog() != no_catalog && detours_.contains(prefix)) {
        for_each_detour(prefix, [](auto& running) { running->may_be_over = true; });
      }
    }
  });
}

void PacingMonitor::begin_detour(const Prefix& prefix, const NeighborPlan* from,
                                 const DetourNote& detour) {
  for (const auto& [index, session] : sessions_) {
    const auto found = session.socket->out.transcript.told.find(prefix);
    if (found == session.socket->out.transcript.told.end()) continue;
    Transcript::Told& told = found->second;
    const bool was_right = told.from == from && told.stale_since == never;
    if (!was_right && told.pacing.detour && !told.pacing.detour->may_be_over &&
        detour.began < end_of(*told.pacing.detour, session)) {
      // A hold is never restarted.
      if (detour.doubted != Asn{}) told.pacing.detour->doubted = detour.doubted;
    } else if (told.came_from(from) || told.must_go_by == never) {
      told.pacing.detour = detour;
    }
  }
  detours_.try_emplace(prefix);
  next_detour_end_ = {};
}

// Once idle, the router has either ended the hold, which then excuses nothing, or kept it, and may
// not restart it.
void PacingMonitor::settle_detour(const Prefix& prefix, std::optional<DetourNote>& detour) const {
  if (!detour || !std::exchange(detour->may_be_over, false)) return;
  const std::optional<UniformChoice> choice = router_.selection().find(prefix);
  if (!choice || choice->held_for() != HeldFor::a_detour) detour.reset();
}

// The wait ends, unless the routers have crossed. Then it is that for the next route.
void PacingMonitor::lose_backup(const Prefix& prefix, const std::optional<kestrel::Route>& next) {
  for_each_detour(prefix, [&](auto& detour) {
    if (!next) detour.reset();
    if (detour) detour->may_ask |= next->offer().catalog() != no_catalog;
  });
}

void PacingMonitor::for_each_detour(const Prefix& prefix,
                                    const std::function<void(std::optional<DetourNote>&)>& visit) {
  for (const auto& [index, session] : sessions_) {
    auto& told = session.socket->out.transcript.told;
    if (const auto found = told.find(prefix); found != told.end() && found->second.pacing.detour)
      visit(found->second.pacing.detour);
  }
}

Instant PacingMonitor::end_of(const DetourNote& detour, const LiveSession& session) {
  const Instant began = detour.began + tick;
  if (!detour.may_ask) return began + longest_timer;
  return std::min(
      std::max(began, session.socket->out.transcript.pacing.late_at) + longest_prompt_hold,
      began + longest_hold);
}

// It must have asked to run again by the end of the hold.
bool PacingMonitor::may_withdraw_late(const LiveSession& session, const Transcript::Told& told,
                                      const Route& best) const {
  // That a replacement is too long for the neighbor shows only when it is encoded.
  if (is_bulky(best.attributes)) return true;
  if (!told.pacing.detour) return false;
  const bool is_relayed =
      (session.plan->relationship == Relationship::route_server && !goes_first(blueprint_, best)) ||
      is_reflected(best, sessions_);
  // The doubt may have come since the detour began. The route over a cut link is lost instead.
  const bool is_in_doubt = told.from != nullptr && monitor_.is_suspect(told.from->who.index) &&
                           monitor_.is_usable(told.from->who.index);
  const Asn doubted = is_in_doubt ? told.from->who.asn : told.pacing.detour->doubted;
  // Or each would forward to the other.
  if (best.from == session.plan && !is_relayed &&
      !is_roundabout(best, told.pacing.detour->doubted) && !is_roundabout(best, doubted))
    return false;
  return sleeps_until_ <= end_of(*told.pacing.detour, session);
}

void PacingMonitor::review_detours() {
  if (sleeps_until_ <= next_detour_end_) return;
  next_detour_end_ = never;
  boost::unordered::erase_if(detours_, [&](const auto& entry) {
    monitor_.check_prefix(entry.first, {});
    Instant end = never;
    for (const auto& [index, session] : sessions_) {
      const auto& told = session.socket->out.transcript.told;
      const auto found = told.find(entry.first);
      if (found == told.end() || !found->second.pacing.detour) continue;
      if (const Instant its = end_of(*found->second.pacing.detour, session); its >= sleeps_until_)
        end = std::min(end, its);
    }
    next_detour_end_ = std::min(next_detour_end_, end);
    return end == never;
  });
}

}  // namespace kestrel::sim
