#include "sim/model/monitor.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

// Each takes a pass over the whole history.
constexpr std::size_t most_histories = 1000;

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  for (const auto counter :
       {&Tally::messages,      &Tally::announced, &Tally::withdrawn,         &Tally::repeated,
        &Tally::sessions_lost, &Tally::held,      &Tally::announced_by_name, &Tally::bodies,
        &Tally::refusals,      &Tally::forgotten, &Tally::last_resorts,      &Tally::suspicions,
        &Tally::blackholes,    &Tally::shared,    &Tally::leases_ended,      &Tally::second_choices,
        &Tally::questions,     &Tally::waves,     &Tally::unordered,         &Tally::losses,
        &Tally::hidden,        &Tally::lies}) {
    this->*counter += other.*counter;
  }
  return *this;
}

Monitor::Monitor(Witness& witness, const Blueprint& blueprint, Router& router,
                 const SlowKernel* kernel, Tally& tally)
    : witness_{witness}, blueprint_{blueprint}, router_{router}, kernel_{kernel}, tally_{tally} {
  router.add_observer(*this);
  router.add_table_observer(*this);
}

void Monitor::after_reconfiguring() {
  reconfigured_at_ = witness_.world.now();
  review_meds();
  has_all_changed_ = true;
  kernels_multipath_ = std::max(kernels_multipath_, blueprint_.multipath);
}

void Monitor::neighbor_up(const Neighbor& neighbor) {
  const RouterIndex index = index_of(neighbor.config().session.port);
  Socket& socket = witness_.network.socket(neighbor.session().established()->id);
  if (socket.cable->to != index) fail(fmt::format("took r{} for r{}", socket.cable->to, index));
  // The other end closed before there was a session, and a cut hid that. So the cut is to blame.
  if (socket.missed_the_close) socket.ended_without_excuse = false;
  // Or it kept a collision's winner, and has since lost that to a fault.
  const Socket* winner = socket.peer->closed_in_favor_of;
  if (winner != nullptr && winner->is_gone() &&
      witness_.world.now() <= socket.cable->excused_until) {
    socket.ended_without_excuse = false;
  }
  sessions_[index] = {&socket, &neighbor, &blueprint_.neighbors.at(index)};
  sessions_[index].hides = std::bind_front(&Monitor::hides, this, std::cref(sessions_[index]));
  --fruitless_opens_[index];
  if (!socket.out.transcript.is_true_about_reflecting && !may_have_guessed(socket))
    fail(fmt::format("does not tell r{} truly whether it reflects", index));
  review_meds();
}

void Monitor::neighbor_down(const Neighbor& neighbor) {
  // A reload may already have given it a range's port.
  const auto is_it = [&](const auto& entry) { return entry.second.neighbor == &neighbor; };
  const RouterIndex index = std::ranges::find_if(sessions_, is_it)->first;
  if (neighbor.session().last_error().starts_with("sent prefix limit"))
    closed_at_a_limit_.insert(index);
  Socket& socket = *sessions_.at(index).socket;
  const Instant suspect_deadline = sessions_.at(index).suspect_deadline;
  sessions_.erase(index);
  review_meds();
  ++tally_.sessions_lost;
  tally_.held -= socket.out.transcript.told.size();
  const Instant now = witness_.world.now();
  const bool is_first = !socket.peer->is_gone() && !socket.is_reset;
  if (is_first ? now > socket.cable->excused_until : socket.ended_without_excuse) {
    fail(fmt::format("lost its healthy session with r{}: {}", index,
                     neighbor.session().last_error()));
  }
  reconsider_offers(socket);
  std::vector<Prefix>& just_ended = socket.in().transcript.just_ended;
  std::ranges::sort(just_ended);
  const NeighborPlan& plan = blueprint_.neighbors.at(index);
  const Instant deadline =
      std::max(last_heard_[index] + plan.hold_time + time_to_repair, now + time_to_send);
  last_loss_due_ = std::max(last_loss_due_, deadline);
  const Instant earliest =
      std::min(suspect_deadline, last_heard_[index] + plan.hold_time + time_to_repair);
  for (const auto& [other, session] : sessions_) {
    for (auto& [prefix, told] : session.socket->out.transcript.told) {
      if (told.from == &plan) {
        // One that the neighbor withdrew or replaced in its last words counts from then.
        const bool is_just_ended =
            told.due_by == never && std::ranges::binary_search(just_ended, prefix);
        told.must_go_by = std::min(
            told.must_go_by, is_just_ended ? now + plan.hold_time + time_to_repair : deadline);
        last_loss_due_ = std::max(last_loss_due_, told.must_go_by);
      }
      told.limit_earlier({&plan, deadline});
      if (told.came_from(&plan)) told.deadline = std::min(told.deadline, earliest);
    }
  }
}

void Monitor::reconsider_offers(const Socket& socket) {
  for (const auto& [prefix, attributes] : socket.in().transcript.heard) touched_[prefix] = true;
  audit_at_ = std::min(audit_at_, witness_.world.now() + time_to_send);
}

void Monitor::route_changed(const RouteChange& change) {
  const Selection selection = router_.selection();
  const auto is_ours = [&](std::uint32_t asn) {
    return witness_.member_of(Asn{asn}) == blueprint_.self.asn;
  };
  selection.for_each_choice(change.group, [&](const auto& choice) {
    const auto route = choice.installed();
    if (route && std::ranges::any_of(route->path(), is_ours)) {
      fail("promise 1: installed a path with its own AS");
    }
  });
  for (const unsigned place : SetBits{change.group.prefixes}) {
    const Prefix prefix = selection.prefixes().prefix(prefix_id(change.group.page, place));
    note_installation(prefix);
  }
  note_change(change.group);
  if (witness_.on_route_change) witness_.on_route_change(blueprint_.self.index);
}

void Monitor::offer_changed(const OfferChange& change) {
  const Source& source = router_.selection().sources()[change.source];
  if (source.relationship == Relationship::route_server_client) note_change(change.group);
  note_end_of_offer(change);
}

void Monitor::note_change(PrefixGroup group) {
  for (const unsigned place : SetBits{group.prefixes}) {
    const Prefix prefix = router_.selection().prefixes().prefix(prefix_id(group.page, place));
    touched_[prefix] = true;
    unreviewed_[prefix] = true;
    changed_at_[prefix] = witness_.world.now();
    note_equal_backup(prefix);
  }
}

// A route that reads just like the last has replaced it, with no message. The router may change it
// again before it is next idle.
void Monitor::note_equal_backup(const Prefix& prefix) {
  for (const auto& [index, session] : sessions_) {
    auto& told = session.socket->out.transcript.told;
    const auto found = told.find(prefix);
    if (found == told.end()) continue;
    const std::optional<Route> route = installed_for(session, prefix);
    if (!route || (route->from != nullptr && !is_usable(route->from->who.index))) continue;
    if (exported(side_of(session), prefix, *route) == *found->second.attributes)
      found->second.credit_to(route->from);
  }
}

const NeighborPlan* Monitor::plan_of(kestrel::Route route) const {
  return route.is_own() ? nullptr : &blueprint_.neighbors.at(index_of(route.source().port));
}

std::optional<Route> Monitor::installed(const Prefix& prefix) const {
  const std::optional<UniformChoice> choice = router_.selection().find(prefix);
  const auto best = choice ? choice->installed() : std::nullopt;
  if (!best) return std::nullopt;
  return read(*choice, *best);
}

Route Monitor::read(const UniformChoice& choice, kestrel::Route offer) const {
  Route route{.from = plan_of(offer),
              .preference = offer.assessment().preference,
              .is_request = offer.assessment().is_blackhole_request,
              .discards = offer.discards(),
              .stays_at_server = offer.is_served() && offer.assessment().reach == Reach::nobody};
  route.is_last_resort = route.from != nullptr && is_suspect(route.from->who.index);
  choice.unpack(offer, route.attributes);
  if (route.from == nullptr) route.attributes.next_hop = {};
  return route;
}

std::optional<Route> Monitor::installed_for(const LiveSession& session,
                                            const Prefix& prefix) const {
  const std::optional<UniformChoice> choice = router_.selection().find(prefix);
  if (!choice || session.plan->relationship != Relationship::route_server_client)
    return installed(prefix);
  std::vector<Route> offers;
  choice->for_each_offer([&](kestrel::Route offer) {
    if (offer.is_served() && offer.is_accepted() && is_usable(index_of(offer.source().port)))
      offers.push_back(read(*choice, offer));
  });
  return best_for_client(side_of(session), prefix, installed(prefix), std::move(offers));
}

std::optional<Route> Monitor::expected_for(const LiveSession& session, const Prefix& prefix,
                                           std::optional<Route> best) const {
  if (session.plan->relationship != Relationship::route_server_client) return best;
  return best_for_client(side_of(session), prefix, std::move(best), eligible(prefix));
}

std::optional<Route> Monitor::expected(const Prefix& prefix) const {
  if (auto own = own_route(blueprint_, prefix)) return own;
  if (auto aggregate = expected_aggregate(prefix)) return aggregate;
  return best_of(blueprint_, eligible(prefix), removes_meds_);
}

std::vector<Route> Monitor::eligible(const Prefix& prefix) const {
  std::vector<Route> routes;
  for (const auto& [index, session] : sessions_) {
    const auto& heard = session.socket->in().transcript.heard;
    const auto offer = heard.find(prefix);
    if (offer == heard.end() || !is_usable(index)) continue;
    if (session.neighbor->has_quarantined_routes()) continue;  // check_limits() says when it may
    if (auto route = imported(side_of(session), prefix, *offer->second)) {
      route->is_last_resort = is_suspect(index);
      routes.push_back(std::move(*route));
    }
  }
  return routes;
}

void Monitor::check_converged() {
  std::size_t routes = 0;
  for (const auto& [prefix, changed] : changed_at_) {
    check_prefix(prefix, converged);
    const std::optional<Route> route = expected(prefix);
    const std::optional<Route> forwarded = route && route->is_served() ? std::nullopt : route;
    check_kernel(prefix, forwarded);
    if (forwarded && route->from != nullptr && !route->discards) check_sharing(prefix);
    if (changed_at_.size() <= most_histories) check_history(prefix, route);
    for (const auto& [index, session] : sessions_) check_hiding(session, prefix);
    if (route) ++routes;
    if (changed + time_to_send > witness_.world.now()) {
      fail(fmt::format("promise 3: still changes its mind about {}", to_string(prefix)));
    }
  }
  if (routes != router_.route_count()) fail("miscounts its routes");
  if (!router_.is_table_settled() || router_.conditional_routes().has_leaving_routes())
    fail("promise 3: still has work to do");
  for (const auto& [index, session] : sessions_) check_counters(session);
}

void Monitor::check_counters(const LiveSession& session) const {
  const Transcript& in = session.socket->in().transcript;
  const Transcript& out = session.socket->out.transcript;
  const auto compare = [&](const char* what, std::size_t counted, std::size_t right) {
    if (counted == right) return;
    fail(fmt::format("has {} {} for r{} instead of {}", counted, what, session.plan->who.index,
                     right));
  };
  compare("suspicions", session.neighbor->is_suspect() ? 1 : 0, 0);
  compare("messages under way",
          std::ranges::count(out.under_way, false, &Transcript::Statement::only_forgets), 0);
  compare("names without an answer", out.catalogs ? out.catalogs->turns.unanswered() : 0, 0);
  compare("questions without an answer", out.unanswered.size(), 0);
  compare("received", session.neighbor->received(), in.heard.size());
  compare("accepted", session.neighbor->accepted(),
          std::ranges::count_if(in.heard, [&](const auto& offer) {
            return imported(side_of(session), offer.first, *offer.second).has_value();
          }));
  compare("advertised", session.neighbor->advertised(), out.told.size());
  for (const Family family : all_families) {
    compare("End-of-RIBs", out.ends_of_rib[family], session.plan->families[family] ? 1 : 0);
  }
}

void Monitor::check_empty() const {
  constexpr std::size_t ids_kept_for_their_return = 4096;
  const Selection selection = router_.selection();
  if (const std::size_t offers = selection.distinct_offers(); offers > 0) {
    fail(fmt::format("leaks {} offers", offers));
  }
  if (ids_in_use() > ids_kept_for_their_return) {
    fail(fmt::format("leaks {} prefixes", ids_in_use()));
  }
  for (PageId id = 0; id < selection.page_count(); ++id) {
    if (selection.choice_count(id) > 0) fail(fmt::format("leaks rows in page {}", id));
  }
}

const Socket* Monitor::session_with(RouterIndex neighbor) const {
  const auto found = sessions_.find(neighbor);
  return found == sessions_.end() ? nullptr : found->second.socket;
}

std::vector<Prefix> Monitor::known_prefixes() const {
  std::vector<Prefix> prefixes;
  prefixes.reserve(changed_at_.size());
  for (const auto& [prefix, changed] : changed_at_) prefixes.push_back(prefix);
  return prefixes;
}

bool Monitor::is_usable(RouterIndex neighbor) const {
  const auto found = sessions_.find(neighbor);
  return found != sessions_.end() && !found->second.neighbor->judge().is_cut();
}

bool Monitor::is_suspect(RouterIndex neighbor) const {
  const auto found = sessions_.find(neighbor);
  return found != sessions_.end() && found->second.neighbor->is_suspect();
}

Side Monitor::side_of(const LiveSession& session) const {
  Side side{blueprint_, *session.plan, session.neighbor->is_draining(),
            session.socket->cable->traits.is_antique, removes_meds_};
  if (std::ranges::any_of(router_.config().originations, &Origination::hides_specifics))
    side.hides = &session.hides;
  side.is_poor = session.neighbor->is_poor();
  return side;
}

void Monitor::fail(const std::string& what) const {
  witness_.world.fail(fmt::format("r{} {}", blueprint_.self.index, what));
}

}  // namespace kestrel::sim
