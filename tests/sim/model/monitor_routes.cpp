// The monitor's judgment of each route that a router announces or withdraws.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

// A last resort may come this long before promise 2's deadline, to be sure of meeting it.
constexpr Duration time_for_a_last_resort = Milliseconds{2500};
constexpr Duration hold_time_of_own_routes = Seconds{9};

}  // namespace

void Monitor::note_withdrawal(const LiveSession& session, const Prefix& prefix) {
  ++tally_.withdrawn;
  --tally_.held;
  unreviewed_[prefix] = true;
  auto& told = session.socket->out.transcript.told;
  const auto found = told.find(prefix);
  if (found == told.end()) {
    fail(fmt::format("withdrew {} from r{}, which did not have it", to_string(prefix),
                     session.plan->who.index));
    return;
  }
  if (is_needless_to_withdraw(session, prefix)) check_last_resort(session, prefix);
  told.erase(found);
}

// While the router catches up with a loss or a reload, either of two routes may be the reason.
bool Monitor::is_needless_to_withdraw(const LiveSession& session, const Prefix& prefix) const {
  const auto may_go = [&](const std::optional<Route>& route) {
    return route && exported(side_of(session), prefix, *route);
  };
  return session.plan->relationship != Relationship::internal &&
         may_go(installed_for(session, prefix)) &&
         may_go(expected_for(session, prefix, expected(prefix)));
}

void Monitor::check_last_resort(const LiveSession& session, const Prefix& prefix) {
  ++tally_.last_resorts;
  const bool is_counted = ++last_resorts_ <= router_.output().last_resort_withdrawals();
  const bool is_time = deadlines_.contains(prefix) &&
                       witness_.world.now() + time_for_a_last_resort >= deadlines_.at(prefix);
  if (is_counted && is_time) return;
  fail(fmt::format("withdrew {} from r{}, {}, though it has installed {}", to_string(prefix),
                   session.plan->who.index, is_time ? "uncounted" : "with time to spare",
                   describe(installed(prefix))));
}

// Promise 2 counts from the last word of a neighbor that is lost, and otherwise from the change.
Instant Monitor::deadline_for(const NeighborPlan* from) {
  if (from == nullptr) return witness_.world.now() + hold_time_of_own_routes + time_to_repair;
  const RouterIndex index = from->who.index;
  return (is_usable(index) ? witness_.world.now() : last_heard_[index]) + from->hold_time +
         time_to_repair;
}

void Monitor::set_deadlines(const Prefix& prefix, const NeighborPlan* lost) {
  for (const auto& [index, session] : sessions_) {
    const auto& told = session.socket->out.transcript.told;
    const auto found = told.find(prefix);
    if (found == told.end()) continue;
    Instant& deadline = deadlines_.try_emplace(prefix, never).first->second;
    deadline = std::min(deadline, deadline_for(lost == nullptr ? found->second.from : lost));
    // It may be gone again before the kernel has taken it.
    if (own_route(blueprint_, prefix)) deadline = std::min(deadline, deadline_for(nullptr));
  }
}

void Monitor::note_announcement(const LiveSession& session, const Prefix& prefix,
                                const Transcript::SharedAttributes& attributes) {
  ++tally_.announced;
  const std::optional<Route> route = installed_for(session, prefix);
  const bool is_dead = route && route->from != nullptr && !is_usable(route->from->who.index);
  if (!route || is_dead || exported(side_of(session), prefix, *route) != *attributes) {
    fail(fmt::format("promise 4: announced {} {} to r{}, having installed {}", to_string(prefix),
                     describe(attributes.get()), session.plan->who.index, describe(route)));
    return;
  }
  if (!route->is_served()) check_kernel(prefix, route);
  if (route->is_served() && route != installed(prefix)) ++tally_.second_choices;
  if (route->is_request) ++tally_.blackholes;
  Transcript::Told& told = session.socket->out.transcript.told[prefix];
  if (told.attributes && !told.is_owed_again && *told.attributes == *attributes) {
    ++tally_.repeated;
    const Instant since = witness_.repeats_forbidden_since;
    if (since != never && changed_at_[prefix] < since) {
      fail(fmt::format("repeated {} to r{}", to_string(prefix), session.plan->who.index));
    }
  }
  if (!told.attributes) ++tally_.held;
  told = {attributes, route->from};
}

// From the contracts between the members alone: once a route has gone to a peer or a customer, it
// only goes to customers.
void Monitor::check_valley_free(const LiveSession& session, const Attributes& attributes) const {
  Asn receiver = witness_.member_of(session.plan->who.asn);
  bool must_have_climbed = false;
  for (const Asn number : attributes.path) {
    const Asn sender = witness_.member_of(number);
    if (sender == receiver) continue;
    const auto contract = witness_.relationships.find({sender, receiver});
    const bool are_clients =
        witness_.clients.contains(sender) && witness_.clients.contains(receiver);
    if (contract == witness_.relationships.end() && are_clients && !must_have_climbed) {
      must_have_climbed = true;
      receiver = sender;
      continue;
    }
    if (contract == witness_.relationships.end() ||
        (must_have_climbed && contract->second != Relationship::provider)) {
      fail(fmt::format("promise 4: leaked {} to r{}", describe(&attributes),
                       session.plan->who.index));
      return;
    }
    must_have_climbed = contract->second != Relationship::customer;
    receiver = sender;
  }
}

}  // namespace kestrel::sim
