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
  check_deadlines(session, prefix, found->second);
  if (is_needless_to_withdraw(session, prefix)) check_last_resort(session, prefix, found->second);
  told.erase(found);
}

// While the router catches up with a loss or a reload, either of two routes may be the reason.
bool Monitor::is_needless_to_withdraw(const LiveSession& session, const Prefix& prefix) const {
  const auto may_go = [&](const std::optional<Route>& route) {
    return route && exported(side_of(session), prefix, *route);
  };
  // The manual's exception: a sibling's path that can have grown three times.
  const auto may_be_hunted = [&] {
    const std::optional<Route> route = installed(prefix);
    return route && route->from != nullptr && route->from->relationship == Relationship::sibling &&
           route->attributes.path.size() > 3;
  };
  return session.plan->relationship != Relationship::internal && !may_be_hunted() &&
         may_go(installed_for(session, prefix)) &&
         may_go(expected_for(session, prefix, expected(prefix)));
}

void Monitor::check_last_resort(const LiveSession& session, const Prefix& prefix,
                                const Transcript::Told& told) {
  ++tally_.last_resorts;
  if (witness_.world.now() + time_for_a_last_resort < deadline_of(told)) {
    fail(fmt::format("withdrew {} from r{}, with time to spare, though it has installed {}",
                     to_string(prefix), session.plan->who.index, describe(installed(prefix))));
  }
  if (++last_resorts_ > router_.output().last_resort_withdrawals())
    fail("did not count a withdrawal of last resort");
}

// A route that is only beaten has none, and a suspicion that is lifted leaves none.
Instant Monitor::deadline_of(const Transcript::Told& told) const {
  Instant deadline = told.deadline;
  for (const auto& [index, session] : sessions_) {
    if (told.came_from(session.plan)) deadline = std::min(deadline, session.suspect_deadline);
  }
  return deadline;
}

// News that a suspect link delivers may be as old as its silence, so the router may count from
// that.
void Monitor::note_end_during_outage(const Socket& socket, const Prefix& prefix) {
  if (session_with(socket.cable->to) != &socket) return;
  const LiveSession& source = sessions_.at(socket.cable->to);
  if (source.outage_deadline == never) return;
  for (const auto& [index, session] : sessions_) {
    auto& all = session.socket->out.transcript.told;
    if (const auto found = all.find(prefix);
        found != all.end() && found->second.came_from(source.plan))
      found->second.deadline = std::min(found->second.deadline, source.outage_deadline);
  }
}

Instant Monitor::latest_time_for(const Transcript::Told& told) const {
  const Transcript::Claim claim = told.weakest_claim();
  Instant latest = std::min(claim.must_go_by, claim.due_by);
  for (const auto& [index, session] : sessions_) {
    if (told.from == session.plan) latest = std::min(latest, session.suspect_deadline);
  }
  return latest;
}

// Only those who hold that source's route get one.
void Monitor::set_deadlines(const Prefix& prefix, const NeighborPlan* from, bool is_lost) {
  const Instant from_now = witness_.world.now() + time_to_repair +
                           (from == nullptr ? hold_time_of_own_routes : Duration{from->hold_time});
  const Instant deadline =
      std::min(from_now, from == nullptr ? never : sessions_.at(from->who.index).suspect_deadline);
  for (const auto& [index, session] : sessions_) {
    auto& all = session.socket->out.transcript.told;
    const auto found = all.find(prefix);
    if (found == all.end() || !found->second.came_from(from)) continue;
    Transcript::Told& told = found->second;
    told.deadline = std::min(told.deadline, deadline);
    unreviewed_[prefix] = true;
    told.limit_earlier({from, is_lost ? from_now : never, deadline});
    if (is_lost) last_loss_due_ = std::max(last_loss_due_, from_now);
    if (told.from != from) continue;
    told.due_by = std::min(told.due_by, deadline);
    // Not even a busy kernel may then keep it at the neighbor.
    if (is_lost) told.must_go_by = std::min(told.must_go_by, from_now);
  }
}

// A route that its source offers again, just as the neighbor holds it, is at most beaten.
void Monitor::note_return(const Prefix& prefix, Slot source) {
  const UniformChoice choice = router_.selection().find(prefix).value();
  const kestrel::Route offer = choice.offered_by(source).value();
  for (const auto& [index, session] : sessions_) {
    auto& all = session.socket->out.transcript.told;
    const auto found = all.find(prefix);
    if (found == all.end() || found->second.from != plan_of(offer)) continue;
    if (exported(side_of(session), prefix, read(choice, offer)) == *found->second.attributes)
      found->second.credit_to(plan_of(offer));
  }
}

// It was withdrawn, rejected or replaced.
void Monitor::note_end_of_offer(const OfferChange& change) {
  const Selection selection = router_.selection();
  const Source& source = selection.sources()[change.source];
  if (source.state == SourceState::lost) {
    last_offers_.erase(change.source);
    return;
  }
  const NeighborPlan* from =
      change.source == local_slot ? nullptr : &blueprint_.neighbors.at(index_of(source.port));
  selection.for_each_choice(change.group, [&](const Choice& choice) {
    const auto offer = choice.offered_by(change.source);
    for (const unsigned place : SetBits{choice.group().prefixes}) {
      const Prefix prefix = selection.prefixes().prefix(prefix_id(choice.group().page, place));
      std::pair after{OfferId::none, Attributes{}};
      if (offer) {
        after.first = offer->id();
        const UniformChoice uniform = selection.find(prefix).value();
        uniform.unpack(uniform.offered_by(change.source).value(), after.second);
      }
      const auto before = std::exchange(last_offers_[change.source][prefix], after);
      if (before == after) continue;
      if (before.first != OfferId::none) {
        set_deadlines(prefix, from, !offer || !offer->is_accepted());
        note_equal_backup(prefix);
      }
      if (offer && offer->is_accepted()) note_return(prefix, change.source);
    }
  });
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
  // An own route that is left to a wider one does not wait for the last kernel route's removal.
  if (!route->is_served() && !(route->from == nullptr && has_met_a_cover_of(prefix)))
    check_kernel(prefix, route);
  if (route->is_served() && route != installed(prefix)) ++tally_.second_choices;
  if (route->is_request) ++tally_.blackholes;
  Transcript::Told& told = session.socket->out.transcript.told[prefix];
  check_deadlines(session, prefix, told);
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
    if (contract != witness_.relationships.end() && contract->second == Relationship::sibling) {
      receiver = sender;
      continue;
    }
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
