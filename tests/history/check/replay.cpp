#include "check/replay.hpp"

#include <algorithm>

#include "check/attributes.hpp"
#include "check/sessions.hpp"
#include "check/suspicion.hpp"

namespace history {
namespace {

Nanos end_of(Millis time) { return (Nanos{time} * 1'000'000) + 999'999; }

bool says_wait(ByteView message) {
  return type_of(message) == MessageType::catalogs &&
         std::ranges::count(catalogs::read_records(message.subspan(header_size)),
                            catalogs::Kind::wait, &catalogs::Record::kind) != 0;
}

// From each checkpoint until a deadline after the next round, which is before its tables are taken.
Periods rounds_of(const Record& record) {
  Periods rounds;
  std::optional<Millis> began;
  for (const Event* event : record.general) {
    if (event->kind != Kind::checkpoint) continue;
    const auto stopped = static_cast<Millis>(event->value);
    if (began) rounds.add({*began, stopped + record.settings.deadline()});
    began = event->millis();
  }
  return rounds;
}

// A helper ranks a neighbor's new routes last while it has stale ones, which is at most until their
// deadline.
Periods with_restart(const Periods& doubts, const Record& record, const SessionLife& life,
                     const Link& link, const Connection& connection) {
  Periods stale;
  const Millis opened = connection.ends.at(link.side).opened;
  Millis until = opened;
  for (const auto& [number, earlier] : life.connections) {
    const ConnectionEnd& end = earlier.ends.at(link.side);
    if (end.established < opened && opened != forever)
      until = std::max(until, std::min(end.gone(), opened) + record.settings.deadline());
  }
  if (record.settings.features.graceful && link.side != 0 && until > opened)
    stale.add({opened, until});
  return Periods::join({&doubts, &stale});
}

}  // namespace

RouterReplay::RouterReplay(const Record& record, const Timeline& timeline, RouterId router)
    : record_{record},
      scenario_{record.scenario},
      timeline_{timeline},
      id_{router},
      self_{scenario_.routers[router]},
      is_client_{std::ranges::count(self_.links, Relation::route_server, &Link::relation) > 0},
      announcements_{trace_announcements(record, router, findings_)},
      feed_of_link_(self_.links.size()),
      withdrawn_originations_(scenario_.members[self_.member].originations.size()),
      offers_(scenario_.prefixes.size()),
      advertisements_(scenario_.prefixes.size() * self_.links.size()) {}

Findings RouterReplay::run() {
  if (changes_policy(scenario_, record_.settings.features, id_))
    findings_.set_policy_unknown(rounds_of(record_), self_.is_route_server);
  for (const Step& step : gather_steps()) {
    now_ = to_millis(step.time);
    if (now_ - horizon_moved_ > 1'000) move_horizon();
    try {
      take(step);
    } catch (const std::runtime_error& error) {
      findings_.broke(Rule::malformed, now_,
                      [&] { return fmt::format("at {}: {}", self_.name, error.what()); });
    }
  }
  now_ = record_.end;
  for (std::size_t link = 0; link < self_.links.size(); ++link) retire_all(link);
  return findings_;
}

std::vector<RouterReplay::Step> RouterReplay::gather_steps() {
  std::vector<Step> steps;
  for (const Events* events :
       {&record_.by_router[id_], &record_.by_member[self_.member], &record_.general}) {
    for (const Event* event : *events) {
      if (subject_of(event->kind) == Subject::host && event->subject != record_.host_of(id_))
        continue;
      steps.push_back({event->time, event});
    }
  }
  for (std::size_t index = 0; index < self_.links.size(); ++index) gather_link(index, steps);
  for (const Announcement& announcement : announcements_) {
    steps.push_back({announcement.asked_at, nullptr, 0, false, &announcement});
    if (announcement.until > record_.end) continue;
    const Nanos ended = announcement.ended_at.value_or(Nanos{announcement.until} * 1'000'000);
    steps.push_back({ended, nullptr, 0, true, &announcement});
  }
  std::ranges::stable_sort(steps, {},
                           [](const Step& step) { return std::pair{step.time, step.event}; });
  return steps;
}

void RouterReplay::gather_link(std::size_t index, std::vector<Step>& steps) {
  const Link& link = self_.links[index];
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> feed_of_connection;
  const SessionLife& life = timeline_.sessions[link.session];
  const Periods flapping = trace_penalties(life, link);
  for (const auto& [number, connection] : life.connections) {
    const ConnectionEnd& end = connection.ends.at(link.side);
    if (connection.ends[0].first_update == forever && connection.ends[1].first_update == forever) {
      continue;
    }
    const auto feed = feed_of_connection[number] = static_cast<std::uint32_t>(feeds_.size());
    const Periods doubts = trace_doubts(life, link, connection);
    // A suspect customer without BFD is poor too.
    const Periods penalties =
        link.relation == Relation::customer ? Periods::join({&flapping, &doubts}) : flapping;
    feeds_.push_back({index, &connection, &end,
                      surely_up_until(record_, timeline_, id_, link, connection),
                      with_restart(doubts, record_, life, link, connection), penalties});
    if (end.lost != forever) steps.push_back({end_of(end.lost), nullptr, feed, true});
    if (connection.ended() != forever) steps.push_back({end_of(connection.ended()), nullptr, feed});
  }
  for (const Event* event : record_.by_session[link.session]) {
    const auto feed = feed_of_connection.find(event->connection);
    if (feed == feed_of_connection.end()) continue;
    if (event->kind != Kind::sent && event->side == link.side) continue;
    // A neighbor's words count from their delivery, and must be at hand by then on any clock.
    const bool by_neighbor = event->side != link.side && event->kind != Kind::delivered;
    const Nanos lead = by_neighbor ? Nanos{record_.clock_error} * 1'000'000 : 0;
    steps.push_back({event->time - lead, event, feed->second});
  }
}

void RouterReplay::take(const Step& step) {
  Feed& feed = feeds_[step.feed];
  if (step.announcement != nullptr) {
    follow(*step.announcement, !step.is_loss);
  } else if (step.feed == 0) {
    take(*step.event);
  } else if (step.is_loss) {
    for (PrefixId prefix = 0; prefix < offers_.size(); ++prefix) end_offer(prefix, step.feed, true);
    feed.heard.reset();
  } else if (step.event == nullptr) {
    if (feed_of_link_[feed.link] == step.feed) retire_all(feed.link);
  } else if (step.event->side == self_.links[feed.link].side) {
    send(step.feed, *step.event);
  } else if (now_ > feed.end->lost || feed.end->opened < started_) {
    return;
  } else if (step.event->kind == Kind::delivered) {
    deliver(step.feed, step.event->value);
  } else if (step.event->size != 0 && step.event->value != never_delivered) {
    feed.in_transit.emplace_back(step.event->value, step.event->payload());
  }
}

void RouterReplay::take(const Event& event) {
  if (event.kind == Kind::started) start();
  if (event.kind == Kind::checkpoint) judge_convergence(event);
  if (event.kind == Kind::unsettled) {
    findings_.broke(Rule::never_settled, now_,
                    [&] { return self_.name + " says " + event.text(); });
  }
  if (event.kind == Kind::died) {
    findings_.broke(Rule::daemon_died, now_, [&] {
      return fmt::format("{} ended with wait status {}; see daemons/{}.log", self_.name,
                         event.value, id_);
    });
  }
  if (event.kind == Kind::originated || event.kind == Kind::withdrawn) {
    for (const std::uint32_t index : event.indexes())
      originate(index, event.kind == Kind::originated);
  }
  if (event.kind != Kind::table) return;
  if (TableKind{event.side} == TableKind::neighbors) {
    if (event.value > started_) {
      judge_own_account(record_, timeline_, event, started_, findings_);
    }
    return;
  }
  const auto table = decode_table(event.payload(), scenario_.prefixes);
  for (const TableGroup& group : table) findings_.count(Tally::table_routes, group.prefixes.size());
  const TableKind kind{event.side};
  if (kind != TableKind::kernel) judge_sample(table, static_cast<Millis>(event.value));
  if (kind == TableKind::sample) findings_.count(Tally::sampled_tables);
  if (kind == TableKind::final) judge_final(table);
  if (kind == TableKind::kernel) judge_kernel(table);
}

// Nothing that the router was offered before now can explain what it says from here on.
void RouterReplay::start() {
  if (started_ >= 0) findings_.count(Tally::restarts);
  for (std::size_t link = 0; link < self_.links.size(); ++link) retire_all(link);
  started_ = now_;
  offers_before_crash_ = std::exchange(offers_, std::vector<OfferList>(offers_.size()));
  for (std::uint32_t index = 0; index < withdrawn_originations_.size(); ++index) {
    originate(index, !withdrawn_originations_[index]);
  }
}

void RouterReplay::originate(std::uint32_t index, bool wanted) {
  const Origination& origination = scenario_.members[self_.member].originations.at(index);
  if (!scenario_.prefixes.is_judged(origination.prefix)) return;
  withdrawn_originations_[index] = !wanted;
  end_offer(origination.prefix, 0, false);
  if (wanted) begin_own_offer(origination.prefix, parse_communities(origination.communities));
}

void RouterReplay::begin_own_offer(PrefixId prefix, std::vector<Community> communities) {
  begin_offer(prefix,
              {route_of({}, std::move(communities), {}), 0, {Source::own_member, 0, 0}, now_});
}

void RouterReplay::deliver(std::uint32_t feed, std::int64_t offset) {
  for (auto& in_transit = feeds_[feed].in_transit; !in_transit.empty();) {
    auto& [start, stream] = in_transit.front();
    ByteView rest = stream;
    const ByteView message = take_message(rest);
    if (start + std::ssize(message) > offset) return;
    start += std::ssize(message);
    stream = rest;
    if (rest.empty() || message.empty()) in_transit.pop_front();
    if (message.empty()) continue;
    if (says_wait(message)) last_told_to_wait_ = now_;
    for (const Update& update : decode(feeds_[feed].heard, message)) receive(feed, update);
  }
}

void RouterReplay::receive(std::uint32_t feed, const Update& update) {
  last_update_ = now_;
  for (const PrefixId prefix : update.withdrawn) end_offer(prefix, feed, false);
  if (update.announced.empty()) return;
  const bool looped = is_looped(update.path);
  if (looped && std::ranges::count(update.path, self_.asn) == 0) {
    findings_.count(Tally::looped_by_second_number, update.announced.size());
  }
  if (looped) findings_.count(Tally::looped_offers, update.announced.size());
  const bool has_returned = update.originator == bgp_identifier(id_) ||
                            std::ranges::count(update.clusters, bgp_identifier(id_)) > 0;
  const Link& from = self_.links[feeds_[feed].link];
  Offer offer{admit(from, update), feed, rank_of(scenario_, self_, feeds_[feed].link, update),
              now_};
  if (from.relation == Relation::customer && !feeds_[feed].penalties.all().empty() &&
      !update.path.empty()) {
    Update prepended = update;
    prepended.path.insert(prepended.path.begin(), prepends_when_poor, update.path[0]);
    offer.route_when_poor = admit(from, prepended);
  }
  for (const PrefixId prefix : update.announced) {
    end_offer(prefix, feed, false);
    if (!looped && !has_returned) begin_offer(prefix, offer);
  }
}

void RouterReplay::begin_offer(PrefixId prefix, const Offer& offer) {
  std::erase_if(offers_[prefix], [&](const Offer& old) { return old.until < horizon_; });
  offers_[prefix].push_back(offer);
  adopt_advertisements(prefix, offer);
}

void RouterReplay::end_offer(PrefixId prefix, std::uint32_t feed, bool by_loss) {
  for (Offer& offer : offers_[prefix]) {
    if (offer.feed != feed || !offer.stands()) continue;
    offer.until = now_;
    orphan_advertisements(prefix, offer, by_loss);
    return;
  }
}

// Most of a replay is cache misses, so those of one message are started together.
std::vector<Update> RouterReplay::decode(std::optional<RouteDecoder>& decoder, ByteView message) {
  if (!decoder) decoder.emplace();
  auto updates = decoder->decode(message, scenario_.prefixes, record_.shelf).updates;
  for (const Update& update : updates) {
    for (const auto* prefixes : {&update.withdrawn, &update.announced}) {
      for (const PrefixId prefix : *prefixes) {
        __builtin_prefetch(offers_[prefix].data());
        __builtin_prefetch(&advertisement(prefix, 0));
      }
    }
  }
  return updates;
}

void RouterReplay::move_horizon() {
  const Millis deadline = record_.settings.deadline();
  horizon_moved_ = now_;
  horizon_ = timeline_.routers[id_].paused.rewind(now_ - longest_dump, deadline);
  for (Feed& feed : std::span{feeds_}.subspan(1)) {
    if (feed.end->last_sent < now_) feed.said.reset();
    if (feed.end->last_sent == forever || feed.end->last_sent < now_) continue;
    horizon_ = std::min(horizon_, feed.end->stalls.rewind(now_, deadline));
  }
}

// The marks that a router adds are no part of the route, and are judged with its attributes.
RouteId RouterReplay::route_of(const Path& path, std::vector<Community> communities,
                               std::optional<std::uint32_t> next_hop) {
  std::erase_if(communities, [&](const Community& mark) {
    return mark == member_tag(self_.asn) || mark == request_tag(self_.asn) || mark == no_export;
  });
  return routes_.route_id(path, std::move(communities),
                          self_.is_route_server ? next_hop.value_or(0) : 0);
}

bool RouterReplay::is_looped(const Path& path) const {
  return std::ranges::any_of(
      path, [&](Asn asn) { return scenario_.members[self_.member].has_number(asn); });
}

RouterReplay::Window RouterReplay::window_of(std::uint32_t feed, Millis sent) const {
  const Periods& stalls = feeds_[feed].end->stalls;
  return {stalls.rewind(sent, record_.settings.deadline()), stalls.rewind(sent, grace), now_};
}

// A route that its source makes worse may stay installed while the better one is confirmed.
bool RouterReplay::may_stay(PrefixId prefix, const Offer& offer, const Offer& better,
                            Window window) const {
  return !self_.is_route_server && std::ranges::any_of(offers_[prefix], [&](const Offer& earlier) {
    return earlier.feed == offer.feed && earlier.rank < better.rank &&
           earlier.until <= offer.from && earlier.until >= window.stays_since;
  });
}

bool RouterReplay::predates_crash(PrefixId prefix, PathId path) const {
  const auto has_path = [&](const Offer& offer) { return routes_.path_id_of(offer.route) == path; };
  return std::ranges::any_of(offers_before_crash_.at(prefix), has_path) &&
         std::ranges::none_of(offers_[prefix], has_path);
}

std::string RouterReplay::describe(const Offer* offer) const {
  if (offer == nullptr) return "nothing";
  return fmt::format("{} from {}, offered at {:.3f} s", routes_.describe(offer->route),
                     offer->rank.link == 0 ? "itself" : neighbor_name(offer->rank.link - 1),
                     to_seconds(offer->from));
}

std::string RouterReplay::neighbor_name(std::size_t link) const {
  return fmt::format("{} {}", name_of(self_.links[link].relation),
                     scenario_.routers[self_.links[link].neighbor].name);
}

}  // namespace history
