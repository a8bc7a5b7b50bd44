#include "shell/control/plan/forecast.hpp"

#include "core/decision/best_path.hpp"

namespace kestrel::control {
namespace {

// The class of the first prefix in `alike`, which is left with only the prefixes of that class.
template <typename Profile>
PrefixClass narrow(const Profile& profile, const Attributes& attributes,
                   std::span<const Prefix> prefixes, PrefixMask& alike) {
  if (!profile.depends_on_prefix()) return {};
  return keep_alike(alike,
                    [&](unsigned place) { return profile.classify(prefixes[place], attributes); });
}

std::optional<Slot> source_of(const Table& table, OfferId offer) {
  if (offer == OfferId::none) return std::nullopt;
  return table.offers[offer].source();
}

Family family_of(const Forecast::Sample& sample) {
  return sample.prefixes[lowest_bit(sample.wanted)].family();
}

}  // namespace

Forecast::Forecast(const Router& router, std::shared_ptr<const Config> candidate, OnMove on_move)
    : router_{router},
      live_{router.rib().table},
      settings_{router.settings()},
      on_move_{std::move(on_move)},
      scratch_{0} {
  settings_.config = std::move(candidate);
  for (const SessionFate& fate : session_fates(router_, *settings_.config)) {
    if (fate.neighbor == nullptr) add_newcomer(*fate.successor);
  }
}

Forecast::NeighborTally Forecast::tally(const SessionFate& fate) const {
  if (fate.neighbor == nullptr) {
    return {.advertised = std::ranges::find(newcomers_, fate.name, &Newcomer::name)->advertised};
  }
  const Slot slot = fate.neighbor->slot();
  return slot < tallies_.size() ? tallies_[slot] : NeighborTally{};
}

void Forecast::add_newcomer(const NeighborConfig& config) {
  const Link link{.ipv4 = Address{}};
  const Agreement agreement{.families = config.session.families};
  newcomers_.push_back({config.name});
  newcomers_.back().alone.set(
      0, {make_export_profile(settings_, config, link, agreement, false), &unused_output_});
}

void Forecast::count_for_newcomers(const Sample& sample, PrefixMask prefixes, OfferId after) {
  for (Newcomer& newcomer : newcomers_) {
    for (PrefixMask rest = prefixes; rest != 0;) {
      PrefixMask alike = rest;
      const bool is = would_send(scratch_, after, newcomer.alone, 0, sample, alike, sent_after_);
      newcomer.advertised.count(false, is, false, alike);
      rest &= ~alike;
    }
  }
}

void Forecast::follow_sessions() {
  std::vector<std::uint64_t> sessions{live_.sources.size()};
  for (const auto& neighbor : router_.neighbors()) {
    sessions.push_back(neighbor->is_established() ? neighbor->history().established_count : 0);
  }
  if (std::exchange(sessions_seen_, sessions) == sessions) return;
  scratch_.sources = live_.sources;
  scratch_.sources[local_slot].asn = settings_.config->asn;
  futures_.assign(live_.sources.size(), {});
  tallies_.resize(live_.sources.size());
  recipients_.clear();
  for (Bank bank = 0; bank <= bank_of(live_.sources.size() - 1); ++bank) {
    recipients_.emplace_back(bank);
  }
  all_export_alike_ = true;
  for (const SessionFate& fate : session_fates(router_, *settings_.config)) {
    if (fate.neighbor == nullptr || !fate.neighbor->is_established()) continue;
    if (fate.successor != nullptr) add_future(*fate.neighbor, *fate.successor);
    all_export_alike_ = all_export_alike_ && futures_[fate.neighbor->slot()].exports_alike;
  }
}

void Forecast::add_future(const Neighbor& neighbor, const NeighborConfig& successor) {
  const Slot slot = neighbor.slot();
  const Connection& connection = *neighbor.session().established();
  const bool is_kept = neighbor.config().session == successor.session &&
                       router_.settings().self() == settings_.self();
  const bool draining = is_kept && neighbor.is_draining();
  ExportProfile exports =
      make_export_profile(settings_, successor, connection.link, connection.agreement, draining);
  for (const Family family : all_families) {
    exports.families[family] = exports.families[family] && successor.session.families[family];
  }
  Future& future = futures_[slot];
  future = {true, make_import_profile(settings_, successor, slot, connection, draining),
            exports.families};
  future.imports_alike = is_kept && judge_alike(future.import, router_.rib().import_profile(slot));
  future.exports_alike = is_kept && exports.encodes_like(*router_.rib().exporter.profile(slot)) &&
                         successor.reflector_client == neighbor.config().reflector_client &&
                         successor.default_route == neighbor.config().default_route;
  scratch_.sources[slot].relationship = successor.session.relationship;
  scratch_.sources[slot].reflector_client = successor.reflector_client;
  recipients_[bank_of(slot)].set(position_of(slot), {std::move(exports), &unused_output_});
}

void Forecast::add(const Sample& sample) {
  const OfferId before = sample.row == no_row ? OfferId::none : sample.page->installed(sample.row);
  for (PrefixMask rest = sample.wanted; rest != 0;) {
    PrefixMask alike = rest;
    import_offers(sample, alike);
    rest &= ~alike;
    const OfferId after = decide();
    count_move(sample, alike, before, after);
    count_exports(sample, alike, before, after);
    count_for_newcomers(sample, alike, after);
    for (const Intake& intake : intakes_) {
      const bool exists = intake.offer != OfferId::none;
      tallies_[intake.slot].accepted.count(
          intake.was_accepted, exists && scratch_.offers[intake.offer].is_eligible(), false, alike);
      if (exists) scratch_.offers.release(intake.offer);
    }
  }
}

void Forecast::import_offers(const Sample& sample, PrefixMask& alike) {
  intakes_.clear();
  if (sample.own_offer && !sample.own_offer->empty()) {
    intakes_.push_back({.offer = scratch_.offers.intern(*sample.own_offer)});
  }
  for (Column column = 0; sample.row != no_row && column < sample.page->column_count(); ++column) {
    const OfferId live = sample.page->offer(sample.row, column);
    const Slot slot = sample.page->source_of(column);
    if (live == OfferId::none || (slot == local_slot && sample.own_offer)) continue;
    intakes_.push_back({slot, live_.offers[live].is_eligible(), import_offer(sample, live, alike)});
  }
}

OfferId Forecast::import_offer(const Sample& sample, OfferId live, PrefixMask& alike) {
  const Offer offer = live_.offers[live];
  const Future& future = futures_[offer.source()];
  if (offer.source() == local_slot || future.imports_alike) {
    return scratch_.offers.intern(offer.words());
  }
  if (!future.is_up || !future.families[family_of(sample)]) return OfferId::none;
  live_.unpack_received(live, attributes_);
  const PrefixClass prefix_class = narrow(future.import, attributes_, sample.prefixes, alike);
  return scratch_.offers.intern(
      policy_.judge(future.import, attributes_, path_fault_of(offer), prefix_class));
}

OfferId Forecast::decide() {
  RoutePage page;
  const RowIndex row = page.split(bit(0));
  for (const Intake& intake : intakes_) {
    const Column column = page.add_column(intake.slot);
    page.set_offer(row, column, intake.offer);
  }
  return page.offer(row, choose_best(scratch_, page, row));
}

void Forecast::count_move(const Sample& sample, PrefixMask prefixes, OfferId before,
                          OfferId after) {
  const std::optional<Slot> from = source_of(live_, before);
  const std::optional<Slot> to = source_of(scratch_, after);
  if (from == to) return;
  routes_.count(from.has_value(), to.has_value(), true, prefixes);
  for (const unsigned place : SetBits{prefixes}) on_move_(sample.prefixes[place], from, to);
}

void Forecast::count_exports(const Sample& sample, PrefixMask prefixes, OfferId before,
                             OfferId after) {
  if (before == OfferId::none && after == OfferId::none) return;
  const std::optional<Slot> source = source_of(live_, before);
  const bool is_same_route =
      source == source_of(scratch_, after) &&
      (source == local_slot || futures_[*source].exports_alike) &&
      std::ranges::equal(live_.offers[before].words(), scratch_.offers[after].words());
  if (is_same_route && all_export_alike_) return;
  for (const auto& neighbor : router_.neighbors()) {
    const Slot slot = neighbor->slot();
    if (!neighbor->is_established() || (is_same_route && futures_[slot].exports_alike)) continue;
    const Recipients& now = router_.rib().exporter.recipients(bank_of(slot));
    const Recipients& then = recipients_[bank_of(slot)];
    for (PrefixMask rest = prefixes; rest != 0;) {
      PrefixMask alike = rest;
      const bool was =
          would_send(live_, before, now, position_of(slot), sample, alike, sent_before_);
      const bool is =
          would_send(scratch_, after, then, position_of(slot), sample, alike, sent_after_);
      tallies_[slot].advertised.count(was, is,
                                      sent_before_.attributes() != sent_after_.attributes(), alike);
      rest &= ~alike;
    }
  }
}

bool Forecast::would_send(const Table& table, OfferId offer, const Recipients& bank,
                          unsigned position, const Sample& sample, PrefixMask& alike,
                          ExportedRoute& route) {
  const Family family = family_of(sample);
  if ((bank.audience(table, offer, family) & bit(position)) == 0) return false;
  const ExportProfile& profile = bank[position].profile;
  if (profile.depends_on_prefix()) table.unpack(offer, attributes_);
  const PrefixClass prefix_class = narrow(profile, attributes_, sample.prefixes, alike);
  return route.rewrite(table, offer, family, profile, prefix_class).accepted;
}

}  // namespace kestrel::control
