#include "sim/model/monitor.hpp"

#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

// A little longer than the holds of docs/output.md: a prompt router's, and a late one's.
constexpr Duration announcement_deadline = Seconds{2};
constexpr Duration deadline_when_late = Milliseconds{5300};
// "A router that is behind", in the same page.
constexpr Duration long_round_of_reads = Milliseconds{150};
constexpr Duration memory_of_being_behind = Seconds{3};
constexpr Duration longest_catching_up = Seconds{4};
constexpr Duration time_to_make_way = Seconds{6};
constexpr std::size_t routes_lost_in_a_storm = 4096;
constexpr Duration review_interval = Milliseconds{500};
// Each takes a pass over the whole history.
constexpr std::size_t most_histories = 1000;

// A router that has asked the route's source counts its wait from when it last ran late.
Duration less_lateness(Duration wait, const Socket* source, Instant now) {
  if (source == nullptr) return wait;
  const Transcript& sent = source->out.transcript;
  if (std::max(wait, now - sent.asked_at) >= deadline_when_late) return wait;
  return std::min(wait, now - sent.late_at);
}

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  for (const auto counter :
       {&Tally::messages, &Tally::announced, &Tally::withdrawn, &Tally::repeated,
        &Tally::sessions_lost, &Tally::held, &Tally::announced_by_name, &Tally::bodies,
        &Tally::refusals, &Tally::forgotten, &Tally::last_resorts, &Tally::suspicions,
        &Tally::blackholes, &Tally::shared, &Tally::leases_ended, &Tally::second_choices,
        &Tally::questions, &Tally::swamped_turns, &Tally::lies}) {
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
  has_all_changed_ = true;
  reconsidered_at_ = witness_.world.now();
  kernels_multipath_ = std::max(kernels_multipath_, blueprint_.multipath);
}

void Monitor::after_running(Duration reading, bool is_crowded) {
  const Instant now = witness_.world.now();
  if (reading >= long_round_of_reads) behind_until_ = now + memory_of_being_behind;
  if (!router_.output().is_swamped()) return;
  const bool is_behind = now < behind_until_ && now < troubled_until_;
  const bool makes_way = is_crowded && now < blamed_at_ + time_to_make_way &&
                         latest_losses_.size() == routes_lost_in_a_storm &&
                         now < latest_losses_.front() + time_to_make_way;
  if (makes_way) made_way_at_ = now;
  if (!is_behind && !makes_way) fail("puts off announcements without cause");
  ++tally_.swamped_turns;
  swamped_at_ = now;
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
}

void Monitor::neighbor_down(const Neighbor& neighbor) {
  // A reload may already have given it a range's port.
  const auto is_it = [&](const auto& entry) { return entry.second.neighbor == &neighbor; };
  const RouterIndex index = std::ranges::find_if(sessions_, is_it)->first;
  Socket& socket = *sessions_.at(index).socket;
  const Instant suspect_deadline = sessions_.at(index).suspect_deadline;
  sessions_.erase(index);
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
  const Instant deadline = std::max(last_heard_[index] + plan.hold_time, now) + time_to_repair;
  last_loss_due_ = std::max(last_loss_due_, deadline);
  const Instant earliest =
      std::min(suspect_deadline, last_heard_[index] + plan.hold_time + time_to_repair);
  for (const auto& [other, session] : sessions_) {
    for (auto& [prefix, told] : session.socket->out.transcript.told) {
      if (told.from == &plan) {
        told.is_cut_off = told.stale_since == never && told.due_by == never;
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
  audit_at_ = std::min(audit_at_, witness_.world.now() + announcement_deadline);
}

void Monitor::route_changed(const RouteChange& change) {
  const Selection selection = router_.selection();
  const auto is_ours = [&](std::uint32_t asn) {
    return witness_.member_of(Asn{asn}) == blueprint_.self.asn;
  };
  const auto before = selection.route_before(change);
  if (change.lost && before && !before->source().is_usable()) {
    blamed_at_ = witness_.world.now();
    troubled_until_ = std::max(troubled_until_,
                               witness_.world.now() + plan_of(*before)->hold_time + time_to_repair);
  }
  bool is_named_backup = false;
  selection.for_each_choice(change.group, [&](const auto& choice) {
    const auto route = choice.installed();
    is_named_backup |= route && before && route->slot() != before->slot() &&
                       route->offer().catalog() != no_catalog;
    if (route && std::ranges::any_of(route->path(), is_ours)) {
      fail("promise 1: installed a path with its own AS");
    }
  });
  for (const unsigned place : SetBits{change.group.prefixes}) {
    const Prefix prefix = selection.prefixes().prefix(prefix_id(change.group.page, place));
    installed_at_[prefix] = witness_.world.now();
    if (is_named_backup && (change.lost || has_become_worse(prefix, *before))) {
      backup_since_[prefix] = witness_.world.now();
    } else {
      backup_since_.erase(prefix);
    }
    if (change.lost) latest_losses_.push_back(witness_.world.now());
    if (latest_losses_.size() > routes_lost_in_a_storm) latest_losses_.pop_front();
  }
  note_detours(change);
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
  return best_of(blueprint_, eligible(prefix));
}

std::vector<Route> Monitor::eligible(const Prefix& prefix) const {
  std::vector<Route> routes;
  for (const auto& [index, session] : sessions_) {
    const auto& heard = session.socket->in().transcript.heard;
    const auto offer = heard.find(prefix);
    if (offer == heard.end() || !is_usable(index)) continue;
    if (auto route = imported(side_of(session), prefix, *offer->second)) {
      route->is_last_resort = is_suspect(index);
      routes.push_back(std::move(*route));
    }
  }
  return routes;
}

void Monitor::when_idle(Instant until) {
  sleeps_until_ = until;
  const Instant now = witness_.world.now();
  const bool is_audit = now >= audit_at_;
  const bool has_reloaded = std::exchange(has_all_changed_, false);
  if (has_reloaded || is_audit) {
    for (const auto& [prefix, tags] : blueprint_.originated) changed_at_.try_emplace(prefix);
    for (const Prefix& prefix : live_prefixes(blueprint_)) changed_at_.try_emplace(prefix);
    for (const auto& [prefix, changed] : changed_at_) {
      check_prefix(prefix, is_audit ? now - changed : Duration{});
    }
  } else {
    for (const auto& [prefix, is_touched] : touched_) check_prefix(prefix, {});
  }
  review_detours();
  for (const auto& [index, session] : sessions_) check_limits(session);
  if (kernel_ != nullptr && kernel_->next_outcome() == never)
    kernels_multipath_ = blueprint_.multipath;
  if (!touched_.empty()) touched_ = {};
  if (is_audit) audit_at_ = never;
  if (now >= review_at_) review_changes();
}

void Monitor::review_changes() {
  const Instant now = witness_.world.now();
  review_at_ = now + review_interval;
  boost::unordered::erase_if(unreviewed_, [&](const auto& entry) {
    const Duration age = now - changed_at_.at(entry.first);
    return age >= announcement_deadline && check_prefix(entry.first, age);
  });
}

// `age` is the time since the route changed, or less. Returns false if a neighbor is still waiting.
bool Monitor::check_prefix(const Prefix& prefix, Duration age) {
  const std::optional<Route> route = expected(prefix);
  if (const std::optional<Route> actual = installed(prefix); actual != route) {
    fail(fmt::format("promise 3: for {} installed {} instead of {}", to_string(prefix),
                     describe(actual), describe(route)));
  }
  bool is_done = true;
  for (const auto& [index, session] : sessions_) {
    is_done = check_neighbor(session, prefix, route, age) && is_done;
  }
  return is_done;
}

// The neighbor holds the very route that it should. Once the router has had time to know that, its
// earlier sources no longer count. Returns false until then.
bool Monitor::confirm(Transcript::Told& told, const Route& route, Duration age) const {
  told.credit_to(route.from);
  if (kernel_ != nullptr) age = std::min(age, kernel_->idle_for());
  if (age >= announcement_deadline) {
    told.deadline = never;
    told.earlier.clear();
  }
  return told.deadline == never && told.earlier.empty();
}

// A swamped router holds a backup as if it had asked about it.
Duration Monitor::less_unasked_hold(Duration wait, const LiveSession& session,
                                    const Prefix& prefix) const {
  const auto since = backup_since_.find(prefix);
  if (!swamped_at_ || since == backup_since_.end() || *swamped_at_ < since->second) return wait;
  const Instant late_at = std::min(session.socket->out.transcript.late_at,
                                   since->second + deadline_when_late - announcement_deadline);
  return std::min(wait, witness_.world.now() - late_at);
}

// The replacements for its own failed links leave at once even then.
Duration Monitor::less_catching_up(Duration wait, const LiveSession& session,
                                   const Transcript::Told& told, bool is_announcement) const {
  const Instant now = witness_.world.now();
  if (!swamped_at_ || !is_announcement || told.is_cut_off || now >= latest_time_for(told) ||
      router_.config().server) {
    return wait;
  }
  // The route may have become due, or found room, just after its turn.
  Instant since = std::max(
      {session.socket->out.blocked_at, *session.neighbor->history().last_up, reconsidered_at_});
  if (told.is_owed_again && told.stale_since == never) since = std::max(since, told.asked_again_at);
  const bool has_made_way =
      made_way_at_ && now - *made_way_at_ < longest_catching_up + announcement_deadline;
  const Duration pause = longest_catching_up + (has_made_way ? time_to_make_way : Duration{});
  return std::max(std::min(wait, now - since) - pause, std::min(wait, now - *swamped_at_));
}

Duration Monitor::less_excuses(Duration wait, const LiveSession& session, const Prefix& prefix,
                               const Transcript::Told& told, const std::optional<Route>& route,
                               bool is_announcement) const {
  const Instant now = witness_.world.now();
  // Routes wait for the kernel, but only for as long as promise 2 allows.
  if (kernel_ != nullptr && now < told.weakest_claim().must_go_by)
    wait = std::min(wait, kernel_->idle_for());
  // So they do for the neighbor's own reply to a name, also after a withdrawal.
  if (now < latest_time_for(told))
    wait = std::min(wait, session.socket->out.transcript.awaited.free_for(prefix, now));
  if (!told.is_cut_off && now < latest_time_for(told))
    wait = less_unasked_hold(wait, session, prefix);
  wait = less_catching_up(wait, session, told, is_announcement);
  if (route && route->from != nullptr && !told.is_cut_off)
    wait = less_lateness(wait, session_with(route->from->who.index), now);
  return wait;
}

// A neighbor without room in its socket is left out: it is told as fast as it reads.
bool Monitor::check_neighbor(const LiveSession& session, const Prefix& prefix,
                             const std::optional<Route>& best, Duration age) {
  Stream& stream = session.socket->out;
  const auto found = stream.transcript.told.find(prefix);
  Transcript::Told nothing;
  Transcript::Told& told = found == stream.transcript.told.end() ? nothing : found->second;
  const Attributes* held = told.attributes.get();
  const Instant now = witness_.world.now();
  const Instant stale_since = std::min(std::exchange(told.stale_since, never), now);
  settle_detour(prefix, told.detour);
  if (stream.is_blocked || (held == nullptr && age < announcement_deadline)) return false;

  const std::optional<Route> route = expected_for(session, prefix, best);
  const auto due = route ? exported(side_of(session), prefix, *route) : std::nullopt;
  const bool is_stale = held != nullptr && due != *held;
  if (held != nullptr && !is_stale && !confirm(told, *route, age)) return false;
  if (!is_stale && (!due || (held != nullptr && !told.is_owed_again))) return true;
  if (is_stale) told.stale_since = stale_since;
  // A route that keeps changing must not keep a stale one at the neighbor.
  Duration wait = std::max(age, is_stale ? now - stale_since : Duration{});
  // A detour has a limit of its own, and may follow a replacement that was put off.
  wait = less_excuses(wait, session, prefix, told, route, due || told.detour);
  const bool may_wait = due || (best && may_withdraw_late(session, told, *best));
  if (!may_wait || wait >= announcement_deadline) {
    fail(fmt::format("promise 2 or 3: for {} left r{} with {} instead of sending {}, having {}",
                     to_string(prefix), session.plan->who.index, describe(held),
                     describe(due ? &*due : nullptr), describe(route)));
  }
  return false;
}

void Monitor::check_lost_routes() const {
  check_bodies();
  const Instant now = witness_.world.now();
  if (now > last_loss_due_ + Seconds{1}) return;
  for (const auto& [index, session] : sessions_) {
    const Stream& stream = session.socket->out;
    if (stream.is_blocked || now - stream.blocked_at < announcement_deadline) continue;
    for (const auto& [prefix, told] : stream.transcript.told) {
      if (told.weakest_claim().must_go_by > now) continue;
      const std::optional<Route> route = expected_for(session, prefix, expected(prefix));
      if (route && exported(side_of(session), prefix, *route) == *told.attributes) continue;
      fail(fmt::format("promise 2: left r{} with the lost route to {}", index, to_string(prefix)));
    }
  }
}

void Monitor::check_converged() {
  std::size_t routes = 0;
  for (const auto& [prefix, changed] : changed_at_) {
    check_prefix(prefix, Duration::max());
    const std::optional<Route> route = expected(prefix);
    const std::optional<Route> forwarded = route && route->is_served() ? std::nullopt : route;
    check_kernel(prefix, forwarded);
    if (forwarded && route->from != nullptr && !route->discards) check_sharing(prefix);
    if (changed_at_.size() <= most_histories) check_history(prefix, route);
    if (route) ++routes;
    if (changed + announcement_deadline > witness_.world.now()) {
      fail(fmt::format("promise 3: still changes its mind about {}", to_string(prefix)));
    }
  }
  if (routes != router_.route_count()) fail("miscounts its routes");
  if (!router_.is_table_settled()) fail("promise 3: still has work to do");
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
  compare("messages under way", out.under_way.size(), 0);
  compare("names without an answer", out.catalogs ? out.catalogs->turns.unanswered() : 0, 0);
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
  return {blueprint_, *session.plan, session.neighbor->is_draining(),
          session.socket->cable->traits.is_antique};
}

void Monitor::fail(const std::string& what) const {
  witness_.world.fail(fmt::format("r{} {}", blueprint_.self.index, what));
}

}  // namespace kestrel::sim
