#include "lab/run/withdrawal_watch.hpp"

#include <mutex>

#include "lab/check/nlri.hpp"

namespace kestrel::lab {

void WithdrawalWatch::note(const Step& step, const Effect& effect) {
  if (step.kind != Step::Kind::fault) return;
  for (const Event& event : step.events) {
    if (event.verb == Verb::resume) resumed_[event.router] = effect.at;
  }
  for (Loss& loss : losses_) loss.alone = false;
  add({.at = effect.at,
       .sessions = {effect.lost.begin(), effect.lost.end()},
       .alone = std::ranges::all_of(losses_, &Loss::is_repaired)});
  for (Loss& loss : losses_) {
    for (const SessionIndex session : effect.regained) loss.sessions.erase(session);
  }
}

// What a stopped router has left in a slow link still arrives. For that end, the loss counts from
// when all of it must have.
void WithdrawalWatch::add(Loss latest) {
  constexpr double most_bytes_held = 320 << 10;  // by the sender's socket and the relay
  const Conditions& conditions = exchange_.conditions();
  for (const auto& [direction, rate] : conditions.rate_limits()) {
    const auto [session, sender] = direction;
    if (!latest.sessions.contains(session) || conditions.is_present(sender)) continue;
    latest.draining.insert(direction);
    losses_.push_back({.at = latest.at + most_bytes_held / static_cast<double>(rate),
                       .sessions = {session},
                       .alone = false});
  }
  losses_.push_back(std::move(latest));
  std::ranges::stable_sort(losses_, {}, &Loss::at);
}

void WithdrawalWatch::look_ahead(std::span<const Step> steps) {
  const auto next = std::ranges::find_if_not(steps, [](const Step& step) {
    return std::ranges::all_of(step.events, &Event::changes_originations);
  });
  const Fleet& fleet = exchange_.fleet();
  waits_for_check_ = next != steps.end() && next->kind == Step::Kind::check &&
                     std::ranges::all_of(fleet.routers(), [&](RouterIndex router) {
                       return fleet.make(router).keeps_history();
                     });
}

UnixTime WithdrawalWatch::next_deadline() const {
  return losses_.empty() || waits_for_check_ ? std::numeric_limits<UnixTime>::infinity()
                                             : losses_.front().at + allowance_;
}

Findings WithdrawalWatch::all_is_right(bool sessions_have_ended) {
  Findings findings = search_overdue(false);
  if (sessions_have_ended) losses_.clear();
  for (Loss& loss : losses_) loss.is_repaired = true;
  return findings;
}

Findings WithdrawalWatch::search_overdue(bool reads_tables) {
  Findings findings;
  for (; !losses_.empty() && losses_.front().at + allowance_ <= unix_now(); losses_.pop_front()) {
    findings.merge(search(losses_.front(), reads_tables));
  }
  return findings;
}

Findings WithdrawalWatch::search(const Loss& loss, bool reads_tables) {
  const Bans bans = bans_after(loss);
  const Fleet& fleet = exchange_.fleet();
  const Monitor& monitor = exchange_.monitor();
  std::vector<RouterIndex> routers = fleet.present();
  std::erase_if(routers, [&](RouterIndex router) {
    const bool is_starting = monitor.view(router).asked == 0;
    return !bans.contains(router) || is_starting ||
           (resumed_.contains(router) && resumed_[router] > loss.at);
  });
  const auto keeps_history = [&](RouterIndex router) { return fleet.make(router).keeps_history(); };

  // The monitor goes on writing its views while other threads search.
  std::map<RouterIndex, UnixTime> last_changes;
  for (const RouterIndex router : routers)
    last_changes[router] = monitor.view(router).status.last_change;

  Findings findings;
  std::mutex mutex;
  const auto search_router = [&](RouterIndex router) {
    // In this order, a route that goes while the table is read shows in the history.
    Findings found = reads_tables ? search_table(router, bans.at(router), loss) : Findings{};
    if (keeps_history(router)) found.merge(search_history(router, bans.at(router), loss));
    const std::scoped_lock lock{mutex};
    findings.merge(found);
    if (keeps_history(router)) return;
    const UnixTime blind_until = reads_tables ? unix_now() : last_changes.at(router);
    longest_search_ = std::max(longest_search_, blind_until - loss.at - allowance_);
  };
  // Without a history, all at once: a starved router answers slowly, and the others' late routes
  // would go meanwhile.
  const bool can_wait = std::ranges::all_of(routers, keeps_history);
  exchange_.inspect(routers, search_router, can_wait ? usable_cores() : routers.size());
  return findings;
}

Findings WithdrawalWatch::search_table(RouterIndex router, const std::vector<Ban>& bans,
                                       const Loss& loss) const {
  const Scenario& scenario = exchange_.scenario();
  Findings findings;
  exchange_.fleet().make(router).read_table(router, [&](const AlikeRoutes& routes) {
    if (!is_banned(bans, routes.neighbor, routes.path)) return;
    for_each_prefix(routes.family, routes.prefixes, [&](unsigned length, Bytes address) {
      findings.add(Flaw::late_withdrawal, [&] {
        return fmt::format(
            "{} still has {} for {}, {:.1f} s after the loss", scenario.routers[router].name,
            describe_route(scenario, routes.neighbor, routes.path),
            to_string(Prefix{Address{routes.family, address}, length}), unix_now() - loss.at);
      });
    });
  });
  return findings;
}

Findings WithdrawalWatch::search_history(RouterIndex router, const std::vector<Ban>& bans,
                                         const Loss& loss) const {
  const Scenario& scenario = exchange_.scenario();
  Findings findings;
  for (const Departure& departure :
       exchange_.fleet().make(router).read_departures(router, loss.at + allowance_)) {
    if (!is_banned(bans, departure.neighbor, departure.path)) continue;
    findings.note(Flaw::late_withdrawal,
                  fmt::format("{} kept routes that start as {} until {:.3f} s after the loss",
                              scenario.routers[router].name,
                              describe_route(scenario, departure.neighbor, departure.path),
                              departure.at - loss.at));
  }
  return findings;
}

bool WithdrawalWatch::is_banned(const std::vector<Ban>& bans, RouterId sender,
                                std::span<const Asn> path) {
  return std::ranges::any_of(bans, [&](const Ban& ban) {
    if (sender != ban.sender) return false;
    auto next = path.begin();
    return std::ranges::all_of(ban.path, [&](Asn asn) {
      const auto first = next;
      next = std::find_if(first, path.end(), [&](Asn other) { return other != asn; });
      return next != first;
    });
  });
}

WithdrawalWatch::Bans WithdrawalWatch::bans_after(const Loss& loss) const {
  Bans bans;
  if (loss.sessions.empty()) return bans;
  const Conditions& conditions = exchange_.conditions();
  const auto& routers = exchange_.scenario().routers;
  const PathRules rules{conditions};
  for (const SessionIndex session : loss.sessions) {
    const auto [a, b] = exchange_.scenario().sessions[session];
    for (const auto& [end, other] : {std::pair{a, b}, std::pair{b, a}}) {
      if (loss.draining.contains({session, other})) continue;
      bans[end].push_back({router_id(other)});
      const Asn lost = routers[other].asn;
      if (loss.alone && lost != routers[end].asn && !rules.are_connected(routers[end].asn, lost)) {
        ban_at_neighbors(end, lost, bans);
      }
    }
  }
  return bans;
}

void WithdrawalWatch::ban_at_neighbors(RouterIndex end, Asn lost, Bans& bans) const {
  const Router& router = exchange_.scenario().routers[end];
  for (const Link& link : router.links) {
    // The withdrawal may be under way.
    const Conditions& conditions = exchange_.conditions();
    if (conditions.rate_limits().contains({link.session, end}) || conditions.is_lossy(link.session))
      continue;
    bans[link.neighbor].push_back({router_id(end), link.relationship == Relationship::internal
                                                       ? std::vector{lost}
                                                       : std::vector{router.asn, lost}});
  }
}

}  // namespace kestrel::lab
