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
  losses_.push_back({.at = effect.at,
                     .sessions = {effect.lost.begin(), effect.lost.end()},
                     .alone = losses_.empty()});
  for (Loss& loss : losses_) {
    for (const SessionIndex session : effect.regained) loss.sessions.erase(session);
  }
}

UnixTime WithdrawalWatch::next_deadline() const {
  return losses_.empty() ? std::numeric_limits<UnixTime>::infinity()
                         : losses_.front().at + allowance_;
}

Findings WithdrawalWatch::search() {
  const Loss loss = losses_.front();
  losses_.pop_front();
  const Bans bans = bans_after(loss);
  std::vector<RouterIndex> routers = exchange_.fleet().present();
  std::erase_if(routers, [&](RouterIndex router) {
    const bool is_starting = exchange_.monitor().view(router).asked == 0;
    return !bans.contains(router) || is_starting ||
           (resumed_.contains(router) && resumed_[router] > loss.at);
  });

  const Scenario& scenario = exchange_.scenario();
  Findings findings;
  std::mutex mutex;
  const auto search_table = [&](RouterIndex router) {
    const auto look = [&](const RouteGroup& routes) {
      const bool banned = std::ranges::any_of(bans.at(router), [&](const Ban& ban) {
        return routes.neighbor == ban.sender &&
               std::ranges::mismatch(ban.path, routes.path).in1 == ban.path.end();
      });
      if (!banned) return;
      const std::scoped_lock lock{mutex};
      for_each_prefix(routes.family, routes.prefixes, [&](unsigned length, Bytes address) {
        findings.add(Flaw::late_withdrawal, [&] {
          return fmt::format(
              "{} still has {} for {}, {:.1f} s after the loss", scenario.routers[router].name,
              describe_route(scenario, routes.neighbor, routes.path),
              to_string(Prefix{Address{routes.family, address}, length}), unix_now() - loss.at);
        });
      });
    };
    exchange_.fleet().make(router).read_table(router, look);
  };
  // All at once: a starved router answers slowly, and the others' late routes would go meanwhile.
  exchange_.inspect(routers, search_table, routers.size());
  if (!routers.empty())
    longest_search_ = std::max(longest_search_, unix_now() - loss.at - allowance_);
  return findings;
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
      // What a slow link still holds keeps the session alive.
      if (conditions.rate_limits().contains({session, other})) continue;
      bans[end].push_back({router_id(other)});
      const Asn lost = routers[other].asn;
      if (loss.alone && conditions.rate_limits().empty() && lost != routers[end].asn &&
          !rules.are_connected(routers[end].asn, lost)) {
        ban_at_neighbors(end, lost, bans);
      }
    }
  }
  return bans;
}

void WithdrawalWatch::ban_at_neighbors(RouterIndex end, Asn lost, Bans& bans) const {
  const Router& router = exchange_.scenario().routers[end];
  for (const Link& link : router.links) {
    bans[link.neighbor].push_back({router_id(end), link.relationship == Relationship::internal
                                                       ? std::vector{lost}
                                                       : std::vector{router.asn, lost}});
  }
}

}  // namespace kestrel::lab
