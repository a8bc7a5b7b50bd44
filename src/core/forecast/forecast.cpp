#include "core/forecast/forecast.hpp"

#include <fmt/format.h>

#include <ranges>

#include "core/add_path/path_choice.hpp"
#include "core/add_path/spare_rank.hpp"
#include "core/decision/best_path.hpp"
#include "core/fib/weights.hpp"
#include "core/output/steering.hpp"
#include "core/router/hidden_specifics.hpp"
#include "core/router/higher_limit.hpp"

namespace kestrel {
namespace {

// The class of the first prefix in `alike`, which is left with only the prefixes of that class.
template <typename Profile>
PrefixClass narrow(const Profile& profile, const Attributes& attributes,
                   std::span<const Prefix> prefixes, PrefixMask& alike) {
  return keep_alike(alike,
                    [&](unsigned place) { return profile.classify(prefixes[place], attributes); });
}

std::optional<Route> installed_for(const Forecast::Sample& sample) {
  return sample.live ? sample.live->installed() : std::nullopt;
}

constexpr const char* refusal_unknown =
    "whether prefixes that the kernel now refuses will be advertised once their routes change";

// While the kernel refuses the installed route, only a route server's clients get any.
std::optional<Slot> refused_source(const Forecast::Sample& sample) {
  if (!sample.live || !sample.live->is_refused_by_kernel()) return std::nullopt;
  return installed_for(sample).transform(&Route::slot);
}

unsigned multipath_of(const Config& config) { return config.fib ? config.fib->multipath : 1; }

Family family_of(const Forecast::Sample& sample) {
  return sample.prefixes[lowest_bit(sample.wanted)].family();
}

// A link that the host does not have yet is taken to have both families.
Link likely_link(const Router& router, const SessionConfig& session) {
  const Address some_ipv6{Family::ipv6, {}};
  Link link{.ipv4 = Address{}, .ipv6 = some_ipv6};
  const NetworkView* view = router.host_view();
  if (!router.config().fib || view == nullptr || session.address.family() == Family::ipv6)
    return link;
  const auto way =
      view->route_to(session.address, Defaults::ignored, view->index_of(session.interface));
  const unsigned interface =
      way && way->gateway.address == session.address ? way->gateway.interface : 0;
  const bool has_ipv6 =
      interface == 0 || std::ranges::any_of(view->addresses(), [&](const LinkAddress& own) {
        return own.interface == interface && own.local.family() == Family::ipv6 &&
               !own.local.is_link_local();
      });
  if (!has_ipv6) link.ipv6.reset();
  return link;
}

bool will_reflect(const SessionFate& fate) {
  if (!fate.successor || !fate.neighbor->is_established() ||
      !fate.successor->session.negotiates_meds)
    return false;
  const Connection& connection = *fate.neighbor->session().established();
  const Agreement& agreement = connection.agreement;
  return agreement.tells_who_reflects() ? connection.neighbor_reflects
                                        : agreement.theirs.reflects == true;
}

// With a neighbor that takes all that we offer.
Agreement full_agreement(const Open& ours) {
  Open theirs = ours;
  theirs.add_path = {AddPath::both, AddPath::both};
  return {
      .ours = ours, .theirs = theirs, .families = ours.families, .dialect = {.four_byte_as = true}};
}

bool has_takers_of_paths(const Config& config) {
  return std::ranges::any_of(config.neighbors, [](const NeighborConfig& neighbor) {
    return neighbor.send_backup || sends(neighbor.session.add_path);
  });
}

// A new path takes the identifier of one that goes.
void count_paths(std::span<const Attributes> before, std::span<const Attributes> after,
                 PrefixMask prefixes, Tally& tally) {
  const auto stays = [&](const Attributes& path) { return std::ranges::count(after, path) != 0; };
  for (std::size_t at = std::ranges::count_if(before, stays);
       at < std::max(before.size(), after.size()); ++at)
    tally.count(at < before.size(), at < after.size(), true, prefixes);
}

}  // namespace

Forecast::Forecast(const Router& router, std::shared_ptr<const Config> candidate, OnMove on_move,
                   std::shared_ptr<const RoaTable> roas, LiveRouteMap aggregates, std::string lost)
    : router_{router},
      settings_{router.settings()},
      on_move_{std::move(on_move)},
      lost_{std::move(lost)} {
  settings_.config = std::move(candidate);
  settings_.hide_specifics = [all = std::move(aggregates)](Slot, ExportProfile& profile) {
    hide_specifics(all, profile);
  };
  settings_.meds = {*settings_.config, std::ranges::any_of(fates(), will_reflect)};
  has_takers_of_paths_ =
      has_takers_of_paths(router.config()) || has_takers_of_paths(*settings_.config);
  if (roas) settings_.roas = std::move(roas);
  install_after_ = {install_filter_of(*settings_.config), settings_.roas};
  for (const SessionFate& fate : fates()) {
    if (fate.newcomer) add_newcomer(*fate.newcomer);
    if (fate.successor && fate.neighbor->received() > fate.successor->max_origins.value_or(~0ULL))
      origins_[fate.neighbor->slot()];
  }
}

std::vector<SessionFate> Forecast::fates() const {
  std::vector<SessionFate> fates = session_fates(router_, *settings_.config);
  for (SessionFate& fate : fates) {
    if (fate.neighbor != nullptr && fate.name == lost_)
      fate = {fate.name, SessionFate::Kind::closed, "supposed lost", fate.neighbor};
    if (!fate.successor) continue;
    const std::optional<std::uint64_t> limit = fate.successor->max_origins;
    const auto count = origin_counts_.find(fate.neighbor->slot());
    if (limit && count != origin_counts_.end() && count->second > *limit)
      fate = {fate.name, SessionFate::Kind::closed, too_many_origins(*limit), fate.neighbor};
  }
  return fates;
}

Forecast::NeighborTally Forecast::tally(const SessionFate& fate) const {
  NeighborTally tally;
  if (fate.neighbor != nullptr && fate.neighbor->slot() < tallies_.size())
    tally = tallies_[fate.neighbor->slot()];
  // A session that has come or gone since the start may have made one that was not counted.
  if (const auto found = newcomers_.find(fate.name); fate.newcomer && found != newcomers_.end())
    tally.advertised.gained = found->second.advertised.gained;
  return tally;
}

void Forecast::add_newcomer(const NeighborConfig& config) {
  const Link link = likely_link(router_, config.session);
  const Open ours = make_open(settings_.self_towards(config.session), config.session, false);
  ExportProfile exports = make_export_profile(settings_, config, link, full_agreement(ours), false);
  settings_.hide_specifics({}, exports);
  newcomers_[config.name].alone.set(0, {std::move(exports), &unused_output_});
}

// The router's own would remember each next hop that it is asked about.
void Forecast::copy_resolver() {
  Resolver& resolver = resolver_.emplace(router_.kernel()->resolver().copy_for_trial());
  if (resolver.set_rules(settings_.config->neighbors)) resolver.refresh();
  settings_.resolves_next_hop = [&resolver](Slot source, const Attributes& route) {
    return resolver.gateway(OfferedHop::of(source, route)).has_value();
  };
  settings_.discards_next_hop = [&resolver](Slot source, const Attributes& route) {
    return resolver.discards(OfferedHop::of(source, route));
  };
  for (const auto& neighbor : router_.neighbors()) {
    for (const Slot slot : neighbor->slots()) {
      if (resolver.has_source(slot)) after_.sources()[slot].costs = resolver.costs_of(slot);
    }
  }
}

void Forecast::follow_sessions() {
  const std::span<const Source> sources = router_.selection().sources();
  std::vector<std::uint64_t> sessions(sources.size());
  for (const auto& neighbor : router_.neighbors()) {
    if (!neighbor->is_established()) continue;
    for (const Slot slot : neighbor->slots())
      sessions[slot] = neighbor->history().established_count;
  }
  std::vector<SourceState> states(sources.size());
  std::ranges::transform(sources, states.begin(), &Source::state);
  if (sessions == sessions_seen_ && states == states_seen_) return;
  if (!sessions_seen_.empty() && sessions != sessions_seen_)
    unknowns_.insert("the exact counts, as sessions came or went during the plan");
  sessions_seen_ = std::move(sessions);
  states_seen_ = std::move(states);
  before_.sources().assign(sources.begin(), sources.end());
  after_.sources() = before_.sources();
  after_.sources()[local_slot].asn = settings_.config->asn;
  after_.sources()[local_slot].compares_all_meds = settings_.meds.compares_all;
  after_.sources()[local_slot].removes_meds = settings_.meds.removes;
  if (router_.kernel() != nullptr) copy_resolver();
  futures_.assign(sources.size(), {});
  tallies_.resize(sources.size());
  recipients_.clear();
  for (Bank bank = 0; bank <= bank_of(sources.size() - 1); ++bank) {
    recipients_.emplace_back(bank);
  }
  all_export_alike_ = true;
  for (const SessionFate& fate : fates()) {
    if (fate.neighbor == nullptr) continue;
    if (!fate.neighbor->is_established()) {
      add_stale_future(fate);
      continue;
    }
    if (fate.successor != nullptr) add_future(fate);
    all_export_alike_ = all_export_alike_ && futures_[fate.neighbor->slot()].exports_alike;
  }
}

Agreement Forecast::agreement_after_reset(const Neighbor& neighbor,
                                          const NeighborConfig& successor) {
  const Connection& connection = *neighbor.session().established();
  const SessionConfig& session = successor.session;
  Agreement next = connection.agreement;
  next.ours = make_open(settings_.self_towards(session), session, false, settings_.meds.reflects);
  if (const auto agreed = negotiate(next.ours, next.theirs, session); !agreed) {
    unknowns_.insert(fmt::format("whether {} returns, as its present OPEN would be refused: {}",
                                 successor.name, agreed.error().detail));
  }
  for (const Family family : all_families) {
    next.families[family] = next.ours.families[family] && next.theirs.families[family];
    if (next.families[family] && !connection.agreement.families[family])
      unknowns_.insert(fmt::format("the {} routes of {}", to_string(family), successor.name));
  }
  return next;
}

ImportProfile Forecast::import_profile(const SessionFate& fate, Slot source, const Link& link,
                                       const Agreement& agreement) const {
  const ImportProfile& running = router_.import_profile(source);
  ImportProfile profile = make_import_profile(settings_, *fate.successor, source, link, agreement,
                                              fate.neighbor->is_draining(), running.linger);
  profile.is_poor = fate.neighbor->is_poor_under(*fate.successor);
  profile.is_quarantined =
      running.is_quarantined && !has_a_higher_limit(*fate.successor, fate.neighbor->config());
  return profile;
}

void Forecast::add_future(const SessionFate& fate) {
  const Neighbor& neighbor = *fate.neighbor;
  const NeighborConfig& successor = *fate.successor;
  const Slot slot = neighbor.slot();
  const Connection& connection = *neighbor.session().established();
  const bool is_kept =
      fate.kind == SessionFate::Kind::kept && router_.settings().self() == settings_.self();
  const bool draining = neighbor.is_draining();
  ExportProfile exports = make_export_profile(
      settings_, successor, connection.link,
      is_kept ? connection.agreement : agreement_after_reset(neighbor, successor), draining);
  settings_.hide_specifics(slot, exports);
  if (is_kept) exports.asks_to_linger = router_.output().profile(slot)->asks_to_linger;
  for (const Slot source : neighbor.slots()) {
    futures_[source] = {true, import_profile(fate, source, connection.link, connection.agreement),
                        exports.families};
    futures_[source].imports_alike =
        is_kept && judge_alike(futures_[source].import, router_.import_profile(source));
    after_.sources()[source].relationship = successor.session.relationship;
    after_.sources()[source].reflector_client = successor.reflector_client;
    after_.sources()[source].may_offer_spares = may_offer_spares(successor, connection.agreement);
  }
  Future& future = futures_[slot];
  future.takes_other_paths = exports.takes_other_paths();
  future.exports_alike = is_kept && exports.encodes_like(*router_.output().profile(slot)) &&
                         Entitlement{exports} == Entitlement{*router_.output().profile(slot)} &&
                         exports.takes_paths_like(*router_.output().profile(slot));
  recipients_[bank_of(slot)].set(position_of(slot), {std::move(exports), &unused_output_});
}

// A restarting neighbor's routes stay through a reload, and are judged by the new rules.
void Forecast::add_stale_future(const SessionFate& fate) {
  const RestartHelp* help = fate.neighbor->restart_help();
  if (help == nullptr || !fate.successor || fate.kind != SessionFate::Kind::kept ||
      fate.successor->session.graceful_restart == GracefulRestart::off)
    return;
  for (const Slot slot : fate.neighbor->slots()) {
    Future& future = futures_[slot];
    future = {true, import_profile(fate, slot, help->link, help->agreement), help->families};
    future.imports_alike = judge_alike(future.import, router_.import_profile(slot));
  }
}

void Forecast::count_origins(const Sample& sample) {
  if (!sample.live) return;
  const UniformChoice& choice = *sample.live;
  choice.for_each_offer([&](Route live) {
    const auto found = origins_.find(before_.table().neighbor_of(live.slot()));
    const Future& future = futures_[live.slot()];
    if (found == origins_.end() || found->second.size() == OriginTally::ceiling || !future.is_up ||
        !future.families[family_of(sample)]) {
      return;
    }
    choice.unpack_received(live, attributes_);
    for (PrefixMask rest = sample.wanted; rest != 0;) {
      PrefixMask alike = rest;
      const PrefixClass prefix_class = narrow(future.import, attributes_, sample.prefixes, alike);
      const Offer offer{
          policy_.judge(future.import, attributes_, path_fault_of(live.offer()), prefix_class)};
      if (OriginTally::counts(offer.assessment()))
        found->second.insert(attributes_.origin_as(settings_.config->asn));
      rest &= ~alike;
    }
  });
}

void Forecast::end_count_of_origins() {
  for (const auto& [slot, origins] : std::exchange(origins_, {}))
    origin_counts_[slot] = origins.size();
  states_seen_.clear();  // the fates may have changed
  follow_sessions();
}

void Forecast::add(const Sample& sample) {
  for (PrefixMask rest = sample.wanted; rest != 0;) {
    PrefixMask alike = rest;
    import_offers(sample, alike);
    rest &= ~alike;
    for (const Intake& intake : std::span{intakes_}.first(intake_count_)) {
      const bool is_accepted = intake.exists() && intake.offer().is_eligible();
      tallies_[before_.table().neighbor_of(intake.slot)].accepted.count(intake.was_accepted,
                                                                        is_accepted, false, alike);
    }
    const Intake* winner = decide(sample);
    count_move(sample, alike, winner);
    if (on_givers_) tell_givers(sample, alike, winner);
    count_exports(sample, alike, winner);
    count_kernel_routes(sample, alike, winner);
  }
}

// Leaves in `alike` only prefixes that every filter treats like the first.
void Forecast::import_offers(const Sample& sample, PrefixMask& alike) {
  intake_count_ = 0;
  if (sample.own_offer) {
    add_intake(local_slot, false).words.assign(sample.own_offer->begin(), sample.own_offer->end());
  }
  if (!sample.live) return;
  sample.live->for_each_offer([&](Route live) {
    if (!live.is_own() || !sample.own_offer) import_offer(sample, live, alike);
  });
}

void Forecast::import_offer(const Sample& sample, Route live, PrefixMask& alike) {
  Intake& intake = add_intake(live.slot(), live.is_accepted());
  const Future& future = futures_[live.slot()];
  if (future.imports_alike && live.offer().is_tailed()) {
    sample.live->copy(live, attributes_, intake.words);  // it may have to meet one that is not
  } else if (live.is_own() || future.imports_alike) {
    intake.unchanged = live;
  } else if (future.is_up && future.families[family_of(sample)]) {
    sample.live->unpack_received(live, attributes_);
    if (!live.is_accepted() && !live.is_served())
      guard(sample, alike, futures_[live.slot()].import);
    const PrefixClass prefix_class = narrow(future.import, attributes_, sample.prefixes, alike);
    const Offer::Words words =
        policy_.judge(future.import, attributes_, path_fault_of(live.offer()), prefix_class);
    intake.words.assign(words.begin(), words.end());
  }
}

// The kernel's table would refuse such a route only once it had been chosen.
void Forecast::guard(const Sample& sample, PrefixMask prefixes, ImportProfile& import) const {
  const KernelTable* kernel = router_.kernel();
  if (kernel == nullptr) return;
  GuardedPrefixes found{std::bind_front(&KernelTable::takes_a_neighbor, kernel)};
  for (const unsigned place : SetBits{prefixes}) {
    if (kernel->takes_a_neighbor(sample.prefixes[place], attributes_, true))
      found.add(sample.prefixes[place]);
  }
  import.guarded = std::make_shared<const GuardedPrefixes>(std::move(found));
}

Forecast::Intake& Forecast::add_intake(Slot slot, bool was_accepted) {
  if (intake_count_ == intakes_.size()) intakes_.emplace_back();
  Intake& intake = intakes_[intake_count_++];
  intake.words.clear();
  intake = {slot, was_accepted, std::nullopt, std::move(intake.words)};
  return intake;
}

const Forecast::Intake* Forecast::decide(const Sample& sample) {
  offers_.clear();
  bool is_untouched = true;
  for (const Intake& intake : std::span{intakes_}.first(intake_count_)) {
    if (intake.exists()) offers_.push_back(intake.offer());
    is_untouched &= intake.unchanged.has_value();
  }
  // A drain keeps a route that has lost, and it is not the reload that will move that.
  if (const auto live = installed_for(sample); live && is_untouched) {
    const auto offer = std::ranges::find(offers_, live->slot(), &Offer::source);
    if (offer != offers_.end() && offer->is_eligible() && offer->assessment().linger != Linger::no)
      return &*std::ranges::find(intakes_, live->slot(), &Intake::slot);
  }
  return best_of_offers();
}

const Forecast::Intake* Forecast::best_of_offers() {
  const std::optional<Offer> best = choose_best(offers_, after_.sources());
  return best ? &*std::ranges::find(intakes_, best->source(), &Intake::slot) : nullptr;
}

void Forecast::count_move(const Sample& sample, PrefixMask prefixes, const Intake* winner) {
  const std::optional<Slot> from = installed_for(sample).transform(&Route::slot);
  const std::optional<Slot> to = winner != nullptr ? std::optional{winner->slot} : std::nullopt;
  const auto neighbor_of = std::bind_front(&Table::neighbor_of, &before_.table());
  if (from.transform(neighbor_of) == to.transform(neighbor_of)) {
    if (to && sample.live) count_sharing(*sample.live, prefixes, *to);
    return;
  }
  if (to && refused_source(sample)) unknowns_.insert(refusal_unknown);
  routes_.count(from.has_value(), to.has_value(), true, prefixes);
  for (const unsigned place : SetBits{prefixes}) on_move_(sample.prefixes[place], from, to);
}

void Forecast::tell_givers(const Sample& sample, PrefixMask prefixes, const Intake* winner) {
  const auto giver = [&](Offer offer, const auto& path) -> std::optional<Giver> {
    if (offer.assessment().is_from_feed) return std::nullopt;
    return Giver{path.empty() ? Asn{} : Asn{path.front()},
                 before_.table().neighbor_of(offer.source())};
  };
  const std::optional<Route> live = installed_for(sample);
  const auto before = live ? giver(live->offer(), live->path()) : std::nullopt;
  const auto after = winner != nullptr ? giver(winner->offer(), winner->offer().attributes().path())
                                       : std::nullopt;
  for (const unsigned place : SetBits{prefixes}) on_givers_(sample.prefixes[place], before, after);
}

void Forecast::count_sharing(const Choice& live, PrefixMask prefixes, Slot winner) {
  const unsigned most_before = multipath_of(router_.config());
  const unsigned most_after = multipath_of(*settings_.config);
  if (most_before == 1 && most_after == 1) return;
  const auto best = std::ranges::find(offers_, winner, &Offer::source) - offers_.begin();
  const Columns after =
      choose_ecmp_set(offers_, after_.sources(), static_cast<Column>(best), most_after);
  const auto source_at = [&](Column column) { return offers_[column].source(); };
  const auto offer_at = [&](Column column) { return offers_[column]; };
  const auto weights = [](const Config& config, const auto& ecmp_set, const auto& offer_of) {
    const bool weighs = config.fib && config.fib->weighs_by_bandwidth;
    return weights_from(weighs ? bandwidths_of(ecmp_set, offer_of) : Bandwidths{});
  };
  const Routes before = live.ecmp_set(most_before);
  if (!std::ranges::equal(before, after, {}, &Route::slot, source_at) ||
      weights(router_.config(), before, &Route::offer) !=
          weights(*settings_.config, after, offer_at)) {
    shared_differently_ += count_bits(prefixes);
  }
}

void Forecast::count_kernel_routes(const Sample& sample, PrefixMask prefixes,
                                   const Intake* winner) {
  if (install_before_.empty() && install_after_.empty()) return;
  rank(sample, winner);
  const auto taken = [&](const RankedRoutes& routes, InstallRules& rules) -> PrefixMask {
    if (routes.ids().empty()) return 0;
    const OfferId best = routes.ids().front();
    const Assessment assessment = routes.table().offers[best].assessment();
    if (assessment.is_served) return 0;
    routes.table().unpack(best, attributes_);
    attributes_.local_pref = assessment.preference;
    return prefixes &
           ~rules.declined(sample.prefixes, prefixes, attributes_, routes.table().giver_of(best));
  };
  const PrefixMask before = taken(before_, install_before_);
  const PrefixMask after = taken(after_, install_after_);
  if (after != before && refused_source(sample)) unknowns_.insert(refusal_unknown);
  kernel_routes_.gained += count_bits(after & ~before);
  kernel_routes_.lost += count_bits(before & ~after);
}

void Forecast::count_exports(const Sample& sample, PrefixMask prefixes, const Intake* winner) {
  const std::optional<Route> before = installed_for(sample);
  if (!before && winner == nullptr) return;
  const bool is_same_route =
      before && winner != nullptr &&
      (before->is_own() || futures_[before->neighbor_slot()].exports_alike) &&
      std::ranges::equal(before->offer().words(), winner->offer().words()) &&
      has_same_second_choices(sample);
  if (is_same_route && all_export_alike_ && newcomers_.empty()) return;
  rank(sample, winner);
  if (has_takers_of_paths_) add_other_offers(sample);
  count_for_newcomers(sample, prefixes);
  for (const auto& neighbor : router_.neighbors()) {
    const Slot slot = neighbor->slot();
    if (!neighbor->is_established() || (is_same_route && futures_[slot].exports_alike)) continue;
    const Recipients& now = router_.output().recipients(bank_of(slot));
    const Recipients& then = recipients_[bank_of(slot)];
    for (PrefixMask rest = prefixes; rest != 0;) {
      PrefixMask alike = rest;
      if (futures_[slot].takes_other_paths || now[position_of(slot)].profile.takes_other_paths()) {
        const auto old_paths = paths_sent(before_, now, position_of(slot), sample, alike);
        const auto paths = paths_sent(after_, then, position_of(slot), sample, alike);
        count_paths(old_paths, paths, alike, tallies_[slot].advertised);
        rest &= ~alike;
        continue;
      }
      const bool was = would_send(before_, now, position_of(slot), sample, alike, sent_before_);
      const bool is = would_send(after_, then, position_of(slot), sample, alike, sent_after_);
      tallies_[slot].advertised.count(was, is,
                                      sent_before_.attributes() != sent_after_.attributes(), alike);
      rest &= ~alike;
    }
  }
}

void Forecast::count_for_newcomers(const Sample& sample, PrefixMask prefixes) {
  for (Newcomer& newcomer : std::views::values(newcomers_)) {
    for (PrefixMask rest = prefixes; rest != 0;) {
      PrefixMask alike = rest;
      if (newcomer.alone[0].profile.takes_other_paths()) {
        const auto paths = paths_sent(after_, newcomer.alone, 0, sample, alike);
        count_paths({}, paths, alike, newcomer.advertised);
      } else {
        const bool is = would_send(after_, newcomer.alone, 0, sample, alike, sent_after_);
        newcomer.advertised.count(false, is, false, alike);
      }
      rest &= ~alike;
    }
  }
}

// Whether each of the offers that a neighbor could get in its place, or beside it, stays as it is.
bool Forecast::has_same_second_choices(const Sample& sample) const {
  if (!sample.live) return true;
  const Source& now = before_.table().sources[local_slot];
  if (now.compares_all_meds != settings_.meds.compares_all ||
      now.removes_meds != settings_.meds.removes)
    return false;
  if (has_takers_of_paths_) {
    return std::ranges::all_of(std::span{intakes_}.first(intake_count_), [&](const Intake& intake) {
      return intake.unchanged && (intake.slot == local_slot ||
                                  futures_[intake.unchanged->neighbor_slot()].exports_alike);
    });
  }
  if (!settings_.config->server && !router_.config().server) return true;
  return std::ranges::all_of(std::span{intakes_}.first(intake_count_), [&](const Intake& intake) {
    const std::optional<Route> live = sample.live->offered_by(intake.slot);
    return intake.unchanged || !live ||
           (!live->is_served() && !(intake.exists() && intake.offer().assessment().is_served)) ||
           std::ranges::equal(live->offer().words(), intake.words);
  });
}

void Forecast::rank(const Sample& sample, const Intake* winner) {
  const auto add_live = [&](RankedRoutes& routes, Route live) {
    sample.live->copy(live, attributes_, words_);
    routes.add(words_);
  };
  before_.clear();
  for (const Route live : sample.live ? sample.live->ranking() : Routes{}) add_live(before_, live);
  after_.clear();
  for (const Intake* next = winner; next != nullptr; next = best_of_offers()) {
    next->unchanged ? add_live(after_, *next->unchanged) : after_.add(next->words);
    std::erase_if(offers_, [&](Offer offer) {
      return offer.source() == next->slot || !offer.assessment().is_served;
    });
  }
}

bool Forecast::would_send(const RankedRoutes& routes, const Recipients& bank, unsigned position,
                          const Sample& sample, PrefixMask& alike, ExportedRoute& sent) {
  const bool takes_second_choices = (bank.clients() & bit(position)) != 0;
  return std::ranges::any_of(
      routes.ids() | std::views::take(takes_second_choices ? routes.ids().size() : 1),
      [&](OfferId id) { return would_send(routes, id, bank, position, sample, alike, sent); });
}

void Forecast::add_other_offers(const Sample& sample) {
  const auto add_live = [&](RankedRoutes& routes, Route live) {
    sample.live->copy(live, attributes_, words_);
    routes.add_other(words_);
  };
  for (const Intake& intake : std::span{intakes_}.first(intake_count_)) {
    const auto live = sample.live ? sample.live->offered_by(intake.slot) : std::nullopt;
    if (live && !before_.ranks(intake.slot)) add_live(before_, *live);
    if (!intake.exists() || after_.ranks(intake.slot)) continue;
    intake.unchanged ? add_live(after_, *intake.unchanged) : after_.add_other(intake.words);
  }
}

std::vector<Attributes> Forecast::paths_sent(const RankedRoutes& routes, const Recipients& bank,
                                             unsigned position, const Sample& sample,
                                             PrefixMask& alike) {
  std::vector<Attributes> paths;
  if (routes.ids().empty() || (bank.all() & bit(position)) == 0) return paths;
  std::vector<OfferId> ids{routes.ids().begin(), routes.ids().end()};
  ids.insert(ids.end(), routes.others().begin(), routes.others().end());
  const SpareRank rank{routes.table(), bank, position, ids, ids.front(), {}};
  std::vector<DuePath> due;
  const auto take = [&](Column column) {
    DuePath path;
    path.offer = ids[column];
    const auto is_new = [&] { return std::ranges::count(paths, path.route.attributes()) == 0; };
    if (!would_send(routes, path.offer, bank, position, sample, alike, path.route) || !is_new())
      return false;
    const auto ceiling = rank.ceiling_of(path, due, attributes_);
    if (!ceiling) return false;
    if (path.route.attributes().local_pref > ceiling)
      path.route.change_local_pref(*ceiling, family_of(sample), bank[position].profile);
    if (!is_new()) return false;
    paths.push_back(path.route.attributes());
    due.push_back(std::move(path));
    return true;
  };
  choose_paths(Contest{routes.table(), ids, 0}.offers(), routes.table().sources, 0,
               bank[position].profile, family_of(sample), take);
  return paths;
}

bool Forecast::would_send(const RankedRoutes& routes, OfferId id, const Recipients& bank,
                          unsigned position, const Sample& sample, PrefixMask& alike,
                          ExportedRoute& sent) {
  const Table& table = routes.table();
  const Family family = family_of(sample);
  if ((bank.audience(table, id, family) & bit(position)) == 0) return false;
  const Assessment assessment = table.offers[id].assessment();
  if (!assessment.is_served &&
      refused_source(sample) == table.offers.source_of(routes.ids().front()))
    return false;
  const auto is_reserved = [&](unsigned place) {
    return router_.kernel()->is_reserved(sample.prefixes[place]);
  };
  if (router_.kernel() != nullptr && assessment.source != local_slot && !assessment.is_served &&
      keep_alike(alike, is_reserved))
    return false;
  const ExportProfile& profile = bank[position].profile;
  PrefixClass prefix_class;
  if (profile.depends_on_prefix()) {
    table.unpack(id, attributes_);
    prefix_class = narrow(profile, attributes_, sample.prefixes, alike);
  }
  const unsigned prepends = Steering{bank, table.offers[id]}.prepends_for(position);
  return sent.rewrite(table, id, family, profile, prefix_class, {}, prepends).accepted;
}

}  // namespace kestrel
