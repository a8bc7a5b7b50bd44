// The monitor's checks of the kernel's table, the prefix limits and the history.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {

std::string Monitor::gateway_of(const Address& hop) const {
  return to_string(blueprint_.host.costs.contains(hop) ? gateway_to(hop) : hop);
}

void Monitor::check_kernel(const Prefix& prefix, const std::optional<Route>& route) const {
  if (kernel_ == nullptr) return;
  std::string right = route ? "unreachable" : "none";
  if (route && route->from != nullptr) {
    right = route->discards ? "blackhole" : gateway_of(route->attributes.next_hop);
  }
  const std::string actual = kernel_->model().forwarding(prefix);
  if (actual == right) return;
  if (actual == "none" && right == "unreachable" && has_met_a_cover_of(prefix)) return;
  // An equal route will do until the kernel has them all.
  if (const auto choice = router_.selection().find(prefix); choice && kernels_multipath_ > 1) {
    for (const kestrel::Route member : choice->ecmp_set(kernels_multipath_)) {
      if (("+" + actual + "+").contains("+" + gateway_of(member.next_hop().address) + "+")) return;
    }
  }
  fail(fmt::format("promise 3 or 4: its kernel has {} for {} instead of {}", actual,
                   to_string(prefix), right));
}

void Monitor::check_sharing(const Prefix& prefix) const {
  if (kernel_ == nullptr) return;
  std::set<std::string> gateways;
  for (const Address& hop : ecmp_set_of(blueprint_, eligible(prefix), removes_meds_)) {
    gateways.insert(gateway_of(hop));
  }
  if (gateways.size() > 1) ++tally_.shared;
  const std::string right = fmt::format("{}", fmt::join(gateways, "+"));
  if (const std::string actual = kernel_->model().forwarding(prefix); actual != right) {
    fail(fmt::format("its kernel shares {} among {} instead of {}", to_string(prefix), actual,
                     right));
  }
  if (kernel_->model().sources.at(prefix) != fib_of(blueprint_).source[prefix.family()]) {
    fail(fmt::format("its kernel has the wrong source address for {}", to_string(prefix)));
  }
}

// One that has been lifted stays so, until the neighbor passes a limit again.
void Monitor::check_quarantine(LiveSession& session) {
  constexpr int most_looks = 15;
  const RouterIndex index = session.plan->who.index;
  if (!session.neighbor->has_quarantined_routes()) {
    session.quarantined_since = never;
    if (!session.socket->in().transcript.heard.empty()) closed_at_a_limit_.erase(index);
    return;
  }
  const auto is_unfinished = [&](Family family) {
    const auto& in = session.socket->in();
    return (session.plan->families[family] && in.transcript.ends_of_rib[family] == 0) ||
           in.read < in.transcript.last_end_of_rib;
  };
  if (!closed_at_a_limit_.contains(index) || std::ranges::none_of(all_families, is_unfinished))
    fail(fmt::format("holds back the routes of r{} without cause", index));
  const Instant now = witness_.world.now();
  session.quarantined_since = std::max(std::min(session.quarantined_since, now), running_since_);
  if (now - session.quarantined_since > most_looks * (Milliseconds{2001} + worst_lag_))
    fail(fmt::format("holds back the routes of r{} for over 30 s", index));
}

void Monitor::check_limits(const LiveSession& session) const {
  const auto& heard = session.socket->in().transcript.heard;
  for (const Family family : all_families) {
    const std::optional<std::uint32_t> limit = session.plan->max_prefixes_of[family];
    if (!limit || heard.size() <= *limit) continue;
    const auto is_of_it = [&](const auto& offer) { return offer.first.family() == family; };
    if (const auto count = std::ranges::count_if(heard, is_of_it); count > *limit) {
      fail(fmt::format("keeps r{} with {} prefixes of a family, over its limit of {}",
                       session.plan->who.index, count, *limit));
    }
  }
}

void Monitor::check_history(const Prefix& prefix, const std::optional<Route>& route) const {
  const PrefixId id = router_.selection().prefixes().find(prefix);
  const auto [events, unknown_until, last_skip] = router_.change_log().past_of(prefix, id);
  const Instant changed = installed_at_.contains(prefix) ? installed_at_.at(prefix) : Instant{};
  if (unknown_until && changed <= *unknown_until) return;
  if (events.empty()
          ? changed != Instant{}
          : changed < events.back()->time || changed > events.back()->time + Seconds{1}) {
    fail(fmt::format("has the wrong time for the last change of {}", to_string(prefix)));
  }
  // Unless some are missing, a route comes only while there is none.
  for (bool has_route = false; const Event* event : events) {
    if (!unknown_until && has_route == (event->kind == Event::Kind::came)) {
      fail(fmt::format("has a gap in the history of {}", to_string(prefix)));
    }
    has_route = event->kind != Event::Kind::went;
  }
  if (events.empty()) return;
  const Event& last = *events.back();
  const auto number = [](Asn asn) { return std::to_underlying(asn); };
  const bool names_another =
      route && route->from != nullptr &&
      ((last.has_one_successor && last.successor != route->from->who.address) ||
       (last.path && !std::ranges::equal(*last.path, route->attributes.path, {}, {}, number)));
  if ((last.kind != Event::Kind::went) != route.has_value() || names_another) {
    fail(fmt::format("has a history of {} that ends with path {} from {}, having {}",
                     to_string(prefix), fmt::join(last.path.value_or(Event::Path{}), " "),
                     to_string(last.successor.value_or(Address{})), describe(route)));
  }
}

}  // namespace kestrel::sim
