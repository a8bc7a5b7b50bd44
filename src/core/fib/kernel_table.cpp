// Tracks where each prefix stands. kernel_batches.cpp has the other half: what is written.

#include "core/fib/kernel_table.hpp"

#include <fmt/format.h>

namespace kestrel {
namespace {

constexpr Duration shortest_retry_interval = Seconds{1};
constexpr Duration longest_retry_interval = Seconds{8};
constexpr std::size_t rows_in_a_slice = 1024;

bool forwards_its_routes(Relationship relationship) {
  return relationship != Relationship::internal && relationship != Relationship::route_server &&
         relationship != Relationship::route_server_client &&
         !has_trait(relationship, trait::only_observes);
}

void judge_guarded_again(const auto& guarded_by_source, auto& events) {
  for (const auto& [source, guarded] : guarded_by_source) {
    if (!guarded->empty()) events.resolution_changed(source);
  }
}

}  // namespace

KernelTable::KernelTable(const Table& table, const NetworkView& view, FibConfig config,
                         Events events)
    : selection_{table},
      view_{view},
      config_{std::move(config)},
      events_{std::move(events)},
      resolver_{view},
      pool_{resolver_} {}

void KernelTable::take_ids_from(NexthopRange range) {
  pool_.take_ids_from(range);
  dead_ends_ = range.dead_ends();
}

void KernelTable::reconfigure(const FibConfig& config) {
  const FibConfig before = std::exchange(config_, config);
  install_ = {config.install, roas_};
  if (before.discard_unused != config.discard_unused) survey_own_links();
  if (!installs_alike(before, config)) judge_guarded_again(guarded_, events_);
  if (!installs_alike(before, config) || before.discard_unused != config.discard_unused)
    reassess_all();
  if (before.weighs_by_bandwidth != config.weighs_by_bandwidth) reassess_all();
  if (before.multipath != config.multipath) {
    branches_.note_changes(selection_.prefixes().size());
    reassess_all();
  }
  follow_source_addresses();
}

void KernelTable::set_roas(std::shared_ptr<const RoaTable> roas) {
  roas_ = std::move(roas);
  install_ = {config_.install, roas_};
  if (!config_.install || !config_.install->uses_rpki()) return;
  judge_guarded_again(guarded_, events_);
  reassess_all();
}

// `install` takes no route out of the kernel on a guess.
PrefixMask KernelTable::spared_in(const Page& page) const {
  return install_.awaits_records() ? ~places_with(PathId::none, page.paths, ~PrefixMask{0}) : 0;
}

std::optional<std::string_view> KernelTable::rule_against(PrefixId id) const {
  if ((spared_in(at(page_of(id))) & bit(place_of(id))) != 0) return {};
  return InstallRules{install_}.rule_against(selection_, id);
}

// Linux refuses a route whose source the host lacks, and a route without one is better than none.
void KernelTable::follow_source_addresses() {
  for (const Family family : all_families) {
    const std::optional<Address>& wanted = config_.source[family];
    const bool is_lacking = wanted && !view_.can_send_from(*wanted);
    if (std::exchange(lacks_source_[family], is_lacking) != is_lacking && wanted) {
      events_.log(fmt::format("kernel: the host {} the source address {}",
                              is_lacking ? "lacks" : "has", to_string(*wanted)));
    }
    const std::optional<Address> usable = is_lacking ? std::nullopt : wanted;
    if (std::exchange(source_[family], usable) != usable) rewrite_all();
  }
}

void KernelTable::set_neighbors(const std::vector<NeighborConfig>& neighbors,
                                std::vector<Prefix> ranges, std::vector<Endpoint> listening) {
  callers_.configure(ranges, std::move(listening));
  neighbors_.ranges = std::move(ranges);
  neighbors_.set_known(neighbors);
  survey_own_links();
  if (resolver_.set_rules(neighbors)) follow_resolver();
}

void KernelTable::postpone_announcements(bool postpones) {
  postpones_announcements_ = postpones;
  for (PageId id = 0; id < pages_.size(); ++id) note_news(id);
}

std::shared_ptr<const NextHopCosts> KernelTable::source_up(Slot source,
                                                           const SessionConfig& neighbor) {
  note_session(source, &neighbor);
  guarded_[source] = std::make_shared<GuardedPrefixes>(
      [this, giver = neighbor.relationship](const Prefix& prefix, const Attributes& route,
                                            bool discards) {
        // As in keep_out(), what `install` declines takes nothing.
        return takes_a_neighbor(prefix, route, discards) &&
               InstallRules{install_}.declined({&prefix, 1}, bit(0), route, giver) == 0;
      });
  return resolver_.add_source(
      source, {neighbor.address, 0, neighbor.relationship == Relationship::internal,
               !neighbor.interface.empty(), forwards_its_routes(neighbor.relationship)});
}

void KernelTable::source_moved(Slot source, unsigned link) {
  if (resolver_.move_source(source, link)) follow_resolver();
}

void KernelTable::source_lost(Slot source) {
  note_session(source, nullptr);
  guarded_.erase(source);
  if (inheritance_) inheritance_->fail_over(resolver_.gateways_of_only(source), pool_);
  resolver_.remove_source(source);
  pool_.lose_source(source);
}

// No offer changes, so nothing else says which routes have this source as primary or as backup.
void KernelTable::source_judged(Slot source, SourceState state) {
  pool_.set_suspect(source, state == SourceState::suspect);
  if (state == SourceState::doubted) pool_.step_around(source);
  if (inheritance_ && state >= SourceState::doubted)
    inheritance_->fail_over(resolver_.gateways_of_only(source), pool_);
  reassess_all();
}

bool KernelTable::resolves(Slot source, const Attributes& route) {
  if (resolver_.forget_surplus(source, selection_.sources()[source].received))
    events_.resolution_changed(source);
  return resolver_.gateway(OfferedHop::of(source, route)).has_value();
}

bool KernelTable::discards(Slot source, const Attributes& route) const {
  return resolver_.discards(OfferedHop::of(source, route));
}

void KernelTable::network_changed() {
  follow_source_addresses();
  survey_own_links();
  review_yielding();
  follow_resolver();
  probe_refused_gateways();
}

// Any caller from a range comes here, so it must not cost a walk of the table.
void KernelTable::survey_own_links() {
  neighbors_.note_ways(view_);
  const OwnLinks before = std::exchange(own_links_, {view_, neighbors_, config_});
  const bool hides_others = own_links_.hide_others_than(before);
  if (own_links_.differ_in_extent(before) || hides_others) {
    for (PageId id = 0; id < pages_.size(); ++id) {
      pages_[id].located = 0;
      assess({id, pages_[id].own});
    }
  }
  if (hides_others) reassess_all();
  must_survey_ = false;
  must_review_exemptions_ = true;
  for (const Prefix& prefix : own_links_.changes_since(before)) {
    locate_anew(prefix);
    review_guarded(prefix);
  }
  for (const Prefix& prefix : own_links_.rewrites_since(before)) route_disturbed(prefix);
  survey_callers();
}

void KernelTable::locate_anew(const Prefix& prefix) {
  const PrefixGroup group = find(prefix);
  if (group.prefixes != 0) grow_to(group.page).located &= ~group.prefixes;
  assess(group);
}

// An unreachable route would hide the routes of later tables.
void KernelTable::review_yielding() {
  if (!view_.may_have_routes_behind_ours() && !std::exchange(may_yield_, false)) return;
  for (PageId id = 0; id < pages_.size(); ++id) {
    const Page& page = pages_[id];
    PrefixMask wanted = 0;
    for (const unsigned place : SetBits{page.own}) {
      if (view_.has_route_behind_ours(selection_.prefixes().prefix(prefix_id(id, place))))
        wanted |= bit(place);
    }
    disturb({id, (wanted ^ page.yielding) & page.own & ~page.kept_out});
  }
}

PrefixGroup KernelTable::find(const Prefix& prefix) const {
  const PrefixId id = selection_.prefixes().find(prefix);
  return id == PrefixIndex::absent ? PrefixGroup{} : PrefixGroup{page_of(id), bit(place_of(id))};
}

void KernelTable::follow_resolver() {
  const std::vector<Slot> affected = resolver_.refresh();
  if (pool_.follow_resolver() || !affected.empty()) reassess_all();
  if (has_cover_at_another_router_) reassess_own();
  for (const Slot source : affected) events_.resolution_changed(source);
}

void KernelTable::note_arp_answers(const std::map<Gateway, bool>& answers) {
  bool has_news = false;
  for (const auto& [gateway, answer] : answers)
    has_news |= resolver_.note_arp_answer(gateway, answer);
  if (has_news) follow_resolver();
}

// With a link's last IPv4 address, or with its IPv6, Linux removes the routes that name a gateway
// on it.
void KernelTable::address_removed(const LinkAddress& address) {
  follow_source_addresses();
  if (view_.has_address_of(address.local.family(), address.interface)) return;
  if (pool_.doubt_inherited(address.interface)) reassess_broken();
  must_exempt_ = true;
  if (pool_.lose_inline_gateways([&](unsigned link) { return link == address.interface; }))
    reassess_broken();
}

void KernelTable::carrier_lost(unsigned interface) {
  must_exempt_ = true;
  if (pool_.lose_interface(interface)) reassess_broken();
  if (inheritance_) inheritance_->lose_interface(interface, pool_);
  if (pool_.doubt_inherited(interface)) reassess_broken();
}

void KernelTable::nexthop_removed(NexthopId id) {
  // Another daemon's too, since its route for a prefix that both originate stands in for ours.
  const NexthopRange range = NexthopRange::of(id);
  if (range.number < NexthopRange::count && range.is_dead_end(id)) dead_ends_lost();
  if (pool_.lose_object(id)) reassess_broken();
}

void KernelTable::route_disturbed(const Prefix& prefix) {
  const auto exempted = exempted_.lower_bound(prefix);
  must_exempt_ |= exempted != exempted_.end() && prefix.contains(exempted->first);
  if (inheritance_) inheritance_->doubt(prefix);
  disturb(find(prefix));
}

void KernelTable::removals_missed(Family family) {
  must_exempt_ = true;
  for (PageId id = 0; id < pages_.size(); ++id) {
    Page& page = pages_[id];
    for (const unsigned place : SetBits{~places_with(PathId::none, page.paths, ~PrefixMask{0})}) {
      if (selection_.prefixes().prefix(prefix_id(id, place)).family() == family)
        page.doubtful |= bit(place);
    }
  }
  reassess_all();
}

void KernelTable::dead_ends_lost() {
  must_exempt_ = true;
  for (PageId id = 0; id < pages_.size(); ++id) {
    const auto& paths = pages_[id].paths;
    disturb({id, places_with(PathId::discard, paths, ~PrefixMask{0}) |
                     places_with(PathId::unreachable, paths, ~PrefixMask{0})});
  }
}

void KernelTable::disturb(PrefixGroup group) {
  if (group.prefixes == 0) return;
  Page& page = grow_to(group.page);
  page.doubtful |= group.prefixes;
  page.behind |= group.prefixes;
  page.resting &= ~group.prefixes;
  assess(group);
}

// Most routes are probably still there, so none is withdrawn unless the kernel refuses it.
void KernelTable::doubt_everything() {
  events_.log("kernel: too many changes to follow; writing every route again");
  pool_.doubt_all();
  must_exempt_ = true;
  rewrite_all();
}

void KernelTable::rewrite_all() {
  for (Page& page : pages_) page.doubtful = ~PrefixMask{0};
  reassess_all();
}

void KernelTable::route_changed(const RouteChange& change) {
  Page& page = grow_to(change.group.page);
  page.resting &= ~change.group.prefixes;
  page.barred &= ~change.group.prefixes;
  branches_.note_changes(count_bits(change.group.prefixes));
  const std::optional<Route> before = selection_.route_before(change);
  if (!before) page.located &= ~change.group.prefixes;  // ids are reused
  if (served_ != 0 && before && before->is_served()) served_ -= count_bits(change.group.prefixes);
  const bool was_learned = before && !before->is_own();
  PrefixMask covers = 0;  // whose change may matter to own prefixes inside them
  selection_.for_each_choice(change.group, [&](const Choice& choice) {
    const std::optional<Route> after = choice.installed();
    if (after && !choice.forwarded()) served_ += count_bits(choice.group().prefixes);
    const bool is_customers = after && leads_to_a_customer(*after);
    if (is_customers) own_prefixes_.note_customers(choice.group());
    assess(choice);
    const bool is_learned = after && !after->is_own();
    if (own_prefixes_.may_have_covers() &&
        (is_customers || is_learned != was_learned || (before && leads_to_a_customer(*before))))
      covers |= choice.group().prefixes;
  });
  // A withdrawn prefix is not located anew, so its `on_link` may be older than the host's route.
  const PrefixMask near = change.group.prefixes & (page.on_link | ~page.located);
  for (const unsigned place : SetBits{was_learned ? near : near & ~page.own}) {
    const Prefix wider = selection_.prefixes().prefix(prefix_id(change.group.page, place));
    if (wider != Prefix::host(wider.address()) &&
        own_links_.lead_inward({wider.address(), wider.length() + 1}))
      covers |= bit(place);
  }
  reassess_own_within({change.group.page, covers});
}

void KernelTable::offer_changed(const OfferChange& change) {
  const PrefixGroup group = change.group;
  branches_.note_changes(count_bits(group.prefixes));
  // The packets of an own route may depend on what others offer for the same prefix.
  if (change.source != local_slot) {
    const bool has_default = selection_.prefixes().has_default_route(group);
    assess({group.page, has_default ? group.prefixes : group.prefixes & at(group.page).own});
  }
  // An offer that carries a share of the traffic may have gone, though the installed one stays.
  if (config_.multipath > 1) {
    assess(group);
    if (has_cover_at_another_router_) reassess_own_within(group);
    return;
  }
  Page& page = grow_to(group.page);
  backlog_.add(Chore::grooming, {group.page, group.prefixes & ~page.stale});
  page.stale |= group.prefixes;
}

PrefixMask KernelTable::ids_in_use(PageId page) const {
  const Page& state = at(page);
  PrefixMask in_use = state.stale | state.in_flight | state.halved;
  for (unsigned place = 0; place < page_size; ++place) {
    if (state.paths.at(place) != PathId::none) in_use |= bit(place);
  }
  return in_use;
}

const KernelTable::Page& KernelTable::at(PageId page) const {
  static constexpr Page untouched;
  return page < pages_.size() ? pages_[page] : untouched;
}

KernelTable::Page& KernelTable::grow_to(PageId page) {
  if (page >= pages_.size()) pages_.resize(page + 1);
  return pages_[page];
}

OfferedHop KernelTable::next_hop_of(Route route) {
  const GivenHop hop = route.next_hop();
  return {route.slot(), hop.address, hop.link_local};
}

Address KernelTable::address_of(Route route) {
  return route.discards() ? Address{} : address_of(next_hop_of(route));
}

Address KernelTable::address_of(const OfferedHop& hop) {
  return hop.address.is_unspecified() ? hop.link_local.value_or(hop.address) : hop.address;
}

OfferedHops KernelTable::wanted_hops(const Choice& choice) const {
  OfferedHops hops;
  for (const Route route : choice.ecmp_set(config_.multipath)) hops.push_back(next_hop_of(route));
  return hops;
}

void KernelTable::assess(PrefixGroup group) {
  if (group.prefixes == 0) return;
  selection_.for_each_choice(group, [&](const Choice& choice) { assess(choice); });
}

PathId KernelTable::dead_end_of(Route route) {
  if (route.is_own()) return PathId::unreachable;
  return route.discards() ? PathId::discard : PathId::none;
}

bool KernelTable::is_originated(const Choice& choice) {
  const std::optional<Route> best = choice.installed();
  return best && best->is_own();
}

void KernelTable::assess(const Choice& choice) {
  if (is_originated(choice)) {
    for_each_forwarding(choice, std::bind_front(&KernelTable::compare, this));
  } else {
    compare(choice);
  }
}

// Compares the kernel with the route that it should have, and queues the work by how much it
// matters.
void KernelTable::compare(const Choice& choice) {
  const PrefixGroup group = choice.group();
  Page& page = grow_to(group.page);
  const std::optional<Route> best = choice.forwarded();
  const PathId dead_end = best ? dead_end_of(*best) : PathId::none;
  const bool is_dead_end = dead_end != PathId::none;
  const OfferedHops wanted = is_dead_end || !best ? OfferedHops{} : wanted_hops(choice);

  const PrefixMask own =
      dead_end == PathId::unreachable ? page.own | group.prefixes : page.own & ~group.prefixes;
  if (own != page.own) own_prefixes_.note_own(group.page, std::exchange(page.own, own), own);

  if (best && leftovers() > 0) claim_inherited(group);
  PrefixMask held = 0;
  PrefixMask right = 0;
  for_each_path(page.paths, group.prefixes, [&](PathId path, PrefixMask alike) {
    const bool leads_there = is_dead_end ? path == dead_end : pool_.leads_to(path, wanted);
    if (pool_.holds_routes(path)) held |= alike;
    if (leads_there) right |= alike;
    note_fate(path, {group.page, alike}, leads_there || is_dead_end, wanted);
    // What is in flight may be the very request that names the backup.
    if (pool_.fell_back_to(path, wanted)) right |= alike & ~page.in_flight;
  });
  page.unconfirmed &= ~right;
  right &= ~page.resting & ~(page.behind & (page.in_flight | page.doubtful));
  right = keep_out(choice, right);
  tell_callers(group, best);

  const PrefixMask wrong = best ? group.prefixes & ~right : 0;
  const PrefixMask unwanted = best ? held & (page.resting | page.kept_out) : held;
  page.stale |= group.prefixes;
  backlog_.add(Chore::removal, {group.page, unwanted});
  backlog_.add(Chore::correction, {group.page, wrong & held & ~unwanted});
  backlog_.add(Chore::addition, {group.page, wrong & ~held});
  backlog_.add(Chore::grooming, {group.page, group.prefixes & ~wrong & ~unwanted});
  page.behind |= wrong;
  if (wrong != 0 || postpones_announcements_) note_news(group.page);
  // What is in flight stays behind, even if nothing is wanted now: the same route may come back.
  catch_up({group.page, group.prefixes & ~wrong & ~page.in_flight});
}

void KernelTable::note_fate(PathId path, PrefixGroup group, bool stays, const OfferedHops& wanted) {
  if (!pool_.is_latched(path)) return;
  const Latches::Fate fate = stays ? Latches::Fate::stays : latches_.fate_of(path, wanted);
  for (const unsigned place : SetBits{group.prefixes})
    latches_.note(path, prefix_id(group.page, place), fate);
  if (latches_.is_clearing(path)) backlog_.add(Chore::clearing, {group.page, blocking_in(group)});
}

PrefixMask KernelTable::blocking_in(PrefixGroup group) const {
  PrefixMask blocking = 0;
  for_each_path(at(group.page).paths, group.prefixes, [&](PathId path, PrefixMask alike) {
    for (const unsigned place : SetBits{latches_.is_clearing(path) ? alike : 0})
      blocking |= latches_.blocks(path, prefix_id(group.page, place)) ? bit(place) : 0;
  });
  return blocking;
}

// Notes which of them must not be written. Takes and returns those that the kernel has as it
// should.
PrefixMask KernelTable::keep_out(const Choice& choice, PrefixMask right) {
  const PrefixGroup group = choice.group();
  Page& page = pages_[group.page];
  const auto set = [&](PrefixMask& mask, PrefixMask places) {
    mask = (mask & ~group.prefixes) | places;
  };
  const PrefixMask declined = install_.declined(selection_, choice) & ~spared_in(page);
  Overlaps overlaps;
  if (const std::optional<Route> best = choice.forwarded()) {
    overlaps = find_overlaps({group.page, group.prefixes & ~declined}, *best);
    if (best->is_own())
      overlaps.covered |=
          left_to_wider_routes({group.page, group.prefixes & ~declined & ~overlaps.covered});
    for (const unsigned place : SetBits{overlaps.hijacks & ~page.barred})
      bar(prefix_id(group.page, place), best->slot());
  }
  must_review_exemptions_ |= (group.prefixes & page.on_link) != 0;
  set(page.declined, declined);
  set(page.barred, overlaps.hijacks);
  // Behind a barred route the kernel keeps the one before, which is likely to be chosen again.
  set(page.kept_out,
      declined | overlaps.covered | overlaps.impossible | (overlaps.hijacks & right));
  set(page.shadowed, overlaps.shadowed);
  page.failing |= overlaps.impossible | (overlaps.hijacks & right);
  return (right & ~overlaps.hijacks & ~overlaps.impossible) | overlaps.covered | declined;
}

KernelTable::Overlaps KernelTable::find_overlaps(PrefixGroup group, Route best) {
  Page& page = pages_[group.page];
  const auto prefix_at = [&](unsigned place) {
    return selection_.prefixes().prefix(prefix_id(group.page, place));
  };
  for (const unsigned place : SetBits{group.prefixes & ~page.located}) {
    page.on_link &= ~bit(place);
    const Prefix prefix = prefix_at(place);
    if (own_links_.concern(prefix) || callers_.concern(prefix)) page.on_link |= bit(place);
  }
  page.located |= group.prefixes;

  Overlaps overlaps;
  for (const unsigned place : SetBits{group.prefixes & page.on_link}) {
    using enum OwnLinks::Overlap;
    const OwnLinks::Overlap overlap = own_links_.overlap(
        prefix_at(place), best.is_own() ? std::nullopt : std::optional{address_of(best)});
    if (overlap == covered) overlaps.covered |= bit(place);
    if (overlap == shadowed) overlaps.shadowed |= bit(place);
    if (overlap == hijack) overlaps.hijacks |= bit(place);
    if (overlap != hidden && overlap != reserved) continue;
    overlaps.impossible |= bit(place);
    if ((page.failing & bit(place)) != 0) continue;
    log_left_out(prefix_at(place), overlap == hidden
                                       ? "Linux would use a route without carrier instead"
                                       : "its addresses never leave the host or its links");
  }
  return overlaps;
}

void KernelTable::log_left_out(const Prefix& prefix, std::string_view why) {
  if (note_refusal())
    events_.log(fmt::format("kernel: left out the route for {}: {}", to_string(prefix), why));
}

void KernelTable::catch_up(PrefixGroup group) {
  Page& page = pages_[group.page];
  const PrefixMask caught_up = page.behind & group.prefixes;
  if (caught_up == 0) return;
  page.behind &= ~caught_up;
  page.failing &= ~caught_up;
  note_news(group.page);
}

void KernelTable::note_news(PageId page) {
  if (!std::exchange(pages_[page].has_news, true)) pages_with_news_.push_back(page);
}

void KernelTable::report_standings() {
  for (const PageId id : pages_with_news_) {
    Page& page = pages_[id];
    page.has_news = false;
    const PrefixMask behind = postpones_announcements_ ? ~PrefixMask{0} : page.behind;
    events_.standing({id, ~behind}, Standing::taken);
    events_.standing({id, behind & ~page.failing}, Standing::behind);
    events_.standing({id, page.failing}, Standing::failing);
  }
  pages_with_news_.clear();
}

// A walk that is under way has passed some pages already.
void KernelTable::reassess_broken() { walks_owed_ = walk_.has_started() ? 2 : 1; }

void KernelTable::reassess_all() {
  reassess_broken();
  thorough_walks_owed_ = walks_owed_;
}

// Those that wait for the kernel, or whose path has lost something.
PrefixMask KernelTable::broken_in(const Page& page) const {
  PrefixMask broken = page.behind;
  for_each_path(page.paths, ~broken, [&](PathId path, PrefixMask alike) {
    if (!pool_.is_whole(path)) broken |= alike;
  });
  return broken;
}

// A walk of the kernel's table takes as long as writing a 32nd of it, which is a branch.
void KernelTable::tip_latches() {
  if (latches_.tip_what_is_ready(config_.smallest_branch, branches_.smallest())) reassess_broken();
}

Instant KernelTable::advance(Instant now) {
  if (must_survey_) survey_own_links();
  if (branches_.advance(now)) reassess_all();
  tip_latches();
  if (latches_.advance(now)) reassess_broken();
  const auto assess_page = [&](PageId page) {
    assess({page, thorough_walks_owed_ > 0 ? ~PrefixMask{0} : broken_in(at(page))});
  };
  if (walks_owed_ > 0 && selection_.advance(walk_, assess_page, rows_in_a_slice)) {
    --walks_owed_;
    if (thorough_walks_owed_ > 0) --thorough_walks_owed_;
  }
  if (now >= retry_at_) retry_refused(now);
  if (std::exchange(has_new_refusal_, false) && retry_at_ == never) {
    retry_interval_ = shortest_retry_interval;
    retry_at_ = now + retry_interval_;
  }
  report_standings();
  const bool can_write = must_review_exemptions_ || callers_.has_requests() ||
                         pool_.has_requests() || (has_room() && !backlog_.empty()) ||
                         can_remove_leftovers() || can_end_adoption();
  return walks_owed_ > 0 || can_write
             ? now
             : std::min({retry_at_, branches_.deadline(), latches_.deadline()});
}

void KernelTable::retry_refused(Instant now) {
  bool any_refused = pool_.pardon_refused();
  if (any_refused) reassess_all();
  any_refused |= !resolver_.refused().empty();
  for (PageId id = 0; id < pages_.size(); ++id) {
    any_refused |= pages_[id].resting != 0;
    assess({id, std::exchange(pages_[id].resting, 0)});
  }
  follow_resolver();  // forgets the gateways that nobody names any more
  probe_refused_gateways();
  may_log_ = true;
  retry_interval_ = std::min(2 * retry_interval_, longest_retry_interval);
  retry_at_ = any_refused ? now + retry_interval_ : never;
}

// Their offers stay ineligible meanwhile, so that no working route gives way to an attempt.
void KernelTable::probe_refused_gateways() {
  for (const Gateway& gateway : resolver_.refused()) pool_.probe(gateway);
}

bool KernelTable::is_settled() const {
  return walks_owed_ == 0 && pages_with_news_.empty() && backlog_.empty() && flights_.empty() &&
         !pool_.has_requests() && !postpones_announcements_ && branches_.is_settled() &&
         latches_.deadline() == never && !inheritance_;
}

bool KernelTable::has_caught_up() const {
  return std::ranges::all_of(pages_, [](const Page& page) { return page.behind == page.failing; });
}

bool KernelTable::has_caught_up(const Prefix& prefix) const {
  const PrefixGroup group = find(prefix);
  const Page& page = at(group.page);
  return (page.behind & ~page.failing & group.prefixes) == 0;
}

KernelTable::Counts KernelTable::counts(std::size_t installed) const {
  Counts counts;
  std::size_t declined = 0;
  for (const Page& page : pages_) {
    declined += count_bits(page.declined & ~page.behind);
    counts.behind += count_bits(page.behind);
    counts.refused += count_bits(page.failing);
  }
  counts.routes = installed - std::min(installed, served_ + declined + counts.behind);
  return counts;
}

}  // namespace kestrel
