// The monitor's checks of aggregates. When the routes inside one are hidden is the router's choice,
// so the monitor reads that from it, and checks the order and the outcome.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

bool is_inside(const Prefix& part, const Prefix& whole) {
  return part != whole && whole.contains(part);
}

}  // namespace

bool Monitor::hides(const LiveSession& session, const Prefix& prefix) const {
  const ExportProfile* profile = router_.output().profile(session.neighbor->slot());
  if (profile == nullptr || !profile->filter) return false;
  Attributes route;
  return profile->filter->apply(route, profile->classify(prefix, route)).code == "hidden_specific";
}

bool Monitor::has_witness(const Prefix& prefix) const {
  const auto aggregate = blueprint_.aggregates.find(prefix);
  if (aggregate == blueprint_.aggregates.end()) return false;
  for (const auto& [index, session] : sessions_) {
    for (const auto& [heard, attributes] : session.socket->in().transcript.heard) {
      if (heard != prefix && aggregate->second.range.contains(heard) && !eligible(heard).empty())
        return true;
    }
  }
  return false;
}

std::optional<Route> Monitor::expected_aggregate(const Prefix& prefix) const {
  if (has_witness(prefix)) return Route{.preference = std::numeric_limits<std::uint32_t>::max()};
  if (!router_.conditional_routes().has_leaving_routes()) return std::nullopt;
  const std::optional<Route> leaving = installed(prefix);
  return leaving && leaving->from == nullptr && once_hiding_.contains(prefix) ? leaving
                                                                              : std::nullopt;
}

// The packets of an own prefix may follow a customer's aggregate, which the system tests check.
bool Monitor::has_met_a_cover_of(const Prefix& prefix) const {
  return std::ranges::any_of(witness_.aggregates, [&](const Prefix& wider) {
    return is_inside(prefix, wider) && changed_at_.contains(wider);
  });
}

// A change of what is hidden is like a reload.
void Monitor::review_aggregates() {
  for (const auto& [prefix, aggregate] : blueprint_.aggregates) {
    if (aggregate.hides_specifics) once_hiding_.insert(prefix);
    touched_[prefix] = true;
    changed_at_.try_emplace(prefix);
  }
  if (once_hiding_.empty()) return;
  for (auto& [index, session] : sessions_) {
    const auto& filter = router_.output().profile(session.neighbor->slot())->filter;
    const std::uint64_t rules = filter ? filter->fingerprint() : 0;
    if (std::exchange(session.export_rules, rules) == rules) continue;
    after_reconfiguring();
    for (auto& [prefix, changed] : changed_at_) unreviewed_[prefix] = true;
  }
}

void Monitor::check_hiding(const LiveSession& session, const Prefix& prefix) const {
  if (once_hiding_.empty() || !expected(prefix)) return;
  const bool should_hide = std::ranges::any_of(blueprint_.aggregates, [&](const auto& entry) {
    const auto& [whole, aggregate] = entry;
    return aggregate.hides_specifics && is_inside(prefix, whole) && has_witness(whole) &&
           is_provider_or_peer(session.plan->relationship) &&
           session.socket->out.transcript.told.contains(whole);
  });
  if (should_hide) ++tally_.hidden;
  if (hides(session, prefix) == should_hide) return;
  fail(fmt::format("{} {} from r{}", should_hide ? "does not hide" : "hides", to_string(prefix),
                   session.plan->who.index));
}

}  // namespace kestrel::sim
