#include "lab/run/verification.hpp"

#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

// Comparing route by route takes up to a second for a full table, and a late mesh has hundreds of
// wrong ones. In each round, it stops after this many routes.
constexpr std::size_t most_routes_compared = 2'000'000;

}  // namespace

Verification::Verification(Exchange& exchange, UnixTime since, bool awaits_expiry)
    : exchange_{exchange},
      monitor_{exchange.monitor()},
      scenario_{exchange.scenario()},
      since_{since},
      awaits_expiry_{awaits_expiry},
      rules_{exchange.conditions()},
      routers_{exchange.fleet().present()},
      results_(scenario_.routers.size()) {
  for (const Router& router : scenario_.routers) {
    usable_sessions_.push_back(std::ranges::count_if(router.links, [&](const Link& link) {
      return exchange.conditions().is_usable(link.session);
    }));
    lossy_sessions_.push_back(std::ranges::count_if(router.links, [&](const Link& link) {
      return exchange.conditions().is_lossy(link.session);
    }));
  }
  for (const auto& [router, feeder] : exchange.fleet().setup().feeders) ++usable_sessions_[router];
}

bool Verification::looks_final(RouterIndex router) const {
  if (exchange_.fleet().is_upgrading(router)) return false;
  const Monitor::View& view = monitor_.view(router);
  // Without a count of routes, only a longer silence suggests the end.
  const double silence = view.status.routes ? 0 : 1;
  const bool may_be_suspect = !awaits_expiry_ || !has_seen_right_tables_;
  const std::size_t in_use = view.status.established - view.status.suspect;
  const std::size_t lossy = lossy_sessions_[router];
  return view.has_settled && view.asked > std::max(since_, view.active) + silence &&
         in_use <= usable_sessions_[router] && in_use + lossy >= usable_sessions_[router] &&
         (may_be_suspect || view.status.suspect <= lossy) &&
         view.status.poor <= lossy + view.status.suspect &&
         (!oracle_ || latitude_ || !view.status.routes ||
          view.status.routes == oracle_->route_count(router));
}

bool Verification::looks_final() const {
  return std::ranges::all_of(routers_, [&](RouterIndex router) { return looks_final(router); });
}

std::string Verification::progress() const {
  std::size_t done = 0;
  std::size_t up = 0;
  std::size_t suspect = 0;
  std::size_t usable = 0;
  for (const RouterIndex router : routers_) {
    done += looks_final(router) ? 1 : 0;
    up += monitor_.view(router).status.established;
    suspect += monitor_.view(router).status.suspect;
    usable += usable_sessions_[router];
  }
  if (has_seen_right_tables_ && suspect > 0) {
    return fmt::format("every table is right; {} suspect session ends await their hold timers",
                       suspect);
  }
  return fmt::format("{} of {} routers look final; {} session ends are in use, and {} should be",
                     done, routers_.size(), up - suspect, usable);
}

UnixTime Verification::last_activity() const {
  UnixTime last = since_;
  for (const RouterIndex router : routers_) last = std::max(last, monitor_.view(router).active);
  return last;
}

UnixTime Verification::last_change() const {
  UnixTime last = since_;
  for (const RouterIndex router : routers_) {
    last = std::max(last, monitor_.view(router).status.last_change);
  }
  return last;
}

bool Verification::is_right(RouterIndex router) const {
  const Result& result = results_[router];
  return result.findings.empty() && result.changes == monitor_.view(router).status.changes;
}

void Verification::solve() {
  exchange_.meanwhile([&] {
    oracle_.emplace(exchange_.conditions(), exchange_.fleet().routers());
    digests_.emplace(*oracle_);
    if (exchange_.conditions().has_lossy_links()) latitude_.emplace(*oracle_);
  });
}

bool Verification::round(UnixTime deadline) {
  const UnixTime began = unix_now();
  std::vector<RouterIndex> doubtful = routers_;
  std::erase_if(doubtful, [&](RouterIndex router) { return is_right(router); });
  for (const RouterIndex router : doubtful) {
    results_[router] = {.changes = monitor_.view(router).status.changes};
  }
  routes_compared_ = 0;
  exchange_.inspect(doubtful, [&](RouterIndex router) { read_table(router, deadline); });
  for (const RouterIndex router : doubtful) {
    for (const auto& [flaw, entry] : results_[router].findings.entries) {
      if (flaw == Flaw::loop || flaw == Flaw::leak) forbidden_.entries.insert({flaw, entry});
    }
  }
  sessions_ = read_sessions(exchange_, routers_);
  constexpr double patience_seconds = 30;
  exchange_.refresh(patience_seconds);
  reading_seconds_ += unix_now() - began;
  forwarding_ = {};
  has_seen_right_tables_ =
      std::ranges::all_of(routers_, [&](RouterIndex router) { return is_right(router); });
  if (!has_seen_right_tables_ || !session_findings().empty()) return false;
  // While a link is lossy, a probe may rightly be lost or take another way.
  if (exchange_.network().forwards() && !latitude_) {
    std::vector<RouterIndex> kestrels = routers_;
    std::erase_if(kestrels,
                  [&](auto router) { return exchange_.fleet().make(router).name() == "bird"; });
    exchange_.meanwhile(
        [&] { forwarding_ = exchange_.network().check_forwarding(*oracle_, kestrels); });
  }
  return forwarding_.findings.empty();
}

void Verification::read_table(RouterIndex router, UnixTime deadline) {
  Result& result = results_[router];
  const Make& make = exchange_.fleet().make(router);
  try {
    if (unix_now() > deadline) refuse("the check's window left no time to read its table");
    std::uint64_t digest = 0;
    make.read_table(router, [&](const AlikeRoutes& routes) { digest += digests_->of(routes); });
    result.routes = oracle_->route_count(router);
    if (digest == digests_->expected(router)) return;

    // With a lossy link, a table that differs may still be right.
    if (!latitude_ &&
        routes_compared_.fetch_add(scenario_.prefixes.size()) >= most_routes_compared) {
      PathCheck check{rules_, scenario_, router};
      make.read_table(router, [&](const AlikeRoutes& routes) { check.add(routes); });
      result.findings = check.findings();
      result.findings.note(Flaw::wrong_table, scenario_.routers[router].name + "'s digest differs");
      return;
    }
    TableCheck check{*oracle_, rules_, router, latitude_ ? &*latitude_ : nullptr};
    make.read_table(router, [&](const AlikeRoutes& routes) { check.add(routes); });
    result.findings = check.finish();
    result.routes = check.routes_seen();
  } catch (const Refusal& failure) {
    result.findings.note(Flaw::unchecked,
                         fmt::format("{}: {}", scenario_.routers[router].name, failure.what()));
  }
}

Findings Verification::session_findings() const {
  Findings findings;
  for (const RouterIndex index : routers_) {
    const Router& router = scenario_.routers[index];
    if (sessions_[index].size() != router.links.size()) {
      findings.note(Flaw::unchecked, router.name + " did not list its sessions");
      continue;
    }
    for (std::size_t i = 0; i < router.links.size(); ++i) {
      const SessionStatus& status = sessions_[index][i];
      const std::string_view fault = fault_of(status, router.links[i], index);
      if (fault.empty()) continue;
      const std::string_view cause = status.suspect ? status.suspect_reason : status.last_error;
      findings.note(
          Flaw::wrong_session,
          fmt::format("{} {} at {}{}", scenario_.session_name(router.links[i].session), fault,
                      router.name, cause.empty() ? "" : fmt::format(", which says {:?}", cause)));
    }
  }
  return findings;
}

// Empty if the session is as it should be.
std::string_view Verification::fault_of(const SessionStatus& status, const Link& link,
                                        RouterIndex router) const {
  if (!exchange_.conditions().is_usable(link.session)) {
    return status.established && (awaits_expiry_ || !status.suspect) ? "is still up" : "";
  }
  if (exchange_.conditions().is_lossy(link.session)) return "";
  if (!status.established) return "is down";
  if (status.suspect) return "is suspect";
  const Fleet& fleet = exchange_.fleet();
  const bool needs_bfd = fleet.setup().bfd || (fleet.make(router).runs_bfd_unasked() &&
                                               fleet.make(link.neighbor).runs_bfd_unasked());
  return needs_bfd && status.lacks_bfd ? "has no BFD" : "";
}

Findings Verification::findings(const std::set<RouterIndex>& restarted) const {
  Findings findings = session_findings();
  for (const RouterIndex router : routers_) {
    const Findings& own = results_[router].findings;
    const std::string& name = scenario_.routers[router].name;
    findings.merge(own);
    if (own.empty() && !is_right(router)) {
      findings.note(Flaw::slow_convergence, name + " was still changing its routes");
    }
    if (!own.empty() && own.count(Flaw::unchecked) == 0 && restarted.contains(router)) {
      findings.note(Flaw::wrong_after_restart, own.entries.begin()->second.examples.front());
    }
  }
  findings.merge(forwarding_.findings);
  findings.entries.insert(forbidden_.entries.begin(), forbidden_.entries.end());
  return findings;
}

Check Verification::summary() const {
  Check check{.routers = routers_.size(),
              .convergence = last_change() - since_,
              .duration = reading_seconds_,
              .probes = forwarding_.probes,
              .delivered = forwarding_.delivered,
              .longest_outage = forwarding_.longest_outage};
  for (const RouterIndex router : routers_) check.routes += results_[router].routes;
  for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
    check.routers_expected += exchange_.conditions().is_present(router) ? 1 : 0;
  }
  return check;
}

}  // namespace kestrel::lab
