#include "core/decision/oscillation_watch.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "core/decision/best_path.hpp"

namespace kestrel {
namespace {

constexpr std::uint8_t yields_in_a_tally = 3;
constexpr std::uint8_t yields_before_a_trial = 8;
constexpr std::uint8_t yields_that_confirm = 3;
constexpr Duration longest_cycle = Seconds{10};
// Meanwhile our other routers probe too, and each change must not start the next probe.
constexpr Duration time_to_agree = Seconds{30};
constexpr Duration between_scans = Milliseconds{100};
constexpr std::size_t most_looks_in_a_turn = 1024;

std::vector<OfferId> offers_of(const Table& table, PrefixId id) {
  std::vector<OfferId> offers;
  const Whereabouts one = whereabouts_of(table, group_of(id));
  if (one.is_in_sets()) {
    for (const CatalogOffer& offer : table.catalogs[one.catalog].offers) {
      if (offer.entries.has(entry_at(one.block, place_of(id)))) offers.push_back(offer.id);
    }
    return offers;
  }
  const RoutePage& page = table.page(one.rows.page);
  const RowIndex row = page.row_at(lowest_bit(one.rows.prefixes));
  if (row == no_row) return offers;
  for (const std::uint32_t offer : page.offers(row)) {
    if (OfferId{offer} != OfferId::none) offers.push_back(OfferId{offer});
  }
  return offers;
}

}  // namespace

// After so long without a change, the cycle has stopped.
Duration OscillationWatch::Suspect::patience() const {
  return std::clamp<Duration>(3 * cycle, Seconds{1}, 2 * longest_cycle);
}

Instant OscillationWatch::Suspect::due() const {
  if (stage == Stage::confirmed) return never;
  if (stage == Stage::counting) return yielded_at + longest_cycle;
  return (stage == Stage::probing ? yielded_at : changed_at) + patience();
}

void OscillationWatch::routes_changed(RouteChange change, std::span<const PrefixGroup> groups) {
  if (!change.had_route() || !change.has_route()) return;
  if (is_yield(change)) {
    for (const PrefixGroup group : groups)
      note_yield(group, table_.offers[change.before].source(),
                 table_.offers[change.after].source());
  } else if (!suspects_.empty()) {
    for (const PrefixGroup group : groups) {
      for (const unsigned place : SetBits{group.prefixes & ids_in_use(group.page)})
        note_other_change(prefix_id(group.page, place), change);
    }
  }
}

// A router that reflects nothing drives a cycle only by a route that MEDs let out again.
bool OscillationWatch::is_yield(const RouteChange& change) const {
  if (change.lost) return false;
  const Offer before = table_.offers[change.before];
  const Offer after = table_.offers[change.after];
  return (is_reflector_ || after.attributes().med() != 0) && before.source() != after.source() &&
         before.source() != local_slot && !before.assessment().is_served &&
         loses_after_med(table_, change.before, change.after);
}

void OscillationWatch::note_yield(PrefixGroup group, Slot loser, Slot winner) {
  if (group.page >= tallies_.size()) tallies_.resize(table_.page_count());
  Tally& tally = tallies_[group.page];
  const PrefixMask frequent = group.prefixes & (tally.suspects | (tally.low & tally.high));
  const PrefixMask others = group.prefixes & ~frequent;
  tally.high |= tally.low & others;
  tally.low ^= others;
  tally.suspects |= frequent;
  for (const unsigned place : SetBits{frequent}) {
    const PrefixId id = prefix_id(group.page, place);
    Suspect& suspect =
        suspects_.try_emplace(id, Suspect{.yields = yields_in_a_tally}).first->second;
    suspect.loser = loser;
    suspect.winner = winner;
    suspect.has_yielded = true;
    stir(id, suspect);
  }
}

// A winner that has become worse before MED was changed from outside, so that yield was no cycle's.
void OscillationWatch::note_other_change(PrefixId id, const RouteChange& change) {
  Suspect& suspect = suspects_.at(id);
  if (suspect.yields == 0 || table_.offers[change.before].source() != suspect.winner) return;
  const OfferId successor = offer_of(table_, id, suspect.winner);
  if (successor != OfferId::none && table_.offers[successor].is_eligible() &&
      !ties_before_med(table_, successor, change.before)) {
    --suspect.yields;
  }
}

void OscillationWatch::offer_changed(const OfferChange& change) {
  for (const unsigned place : SetBits{change.group.prefixes & ids_in_use(change.group.page)}) {
    const PrefixId id = prefix_id(change.group.page, place);
    Suspect& suspect = suspects_.at(id);
    if (!is_reflector_ && suspect.stage == Stage::counting && change.source == suspect.winner)
      suspect.yields = 0;
    stir(id, suspect);
  }
}

void OscillationWatch::stir(PrefixId id, Suspect& suspect) {
  if (!std::exchange(suspect.is_stirred, true)) to_look_at_.push_back(id);
}

Instant OscillationWatch::run(Instant now) {
  if (now >= next_clearing_) {
    next_clearing_ = now + longest_cycle;
    for (Tally& tally : tallies_) tally.low = tally.high = 0;
  }
  if (now >= next_scan_ && to_look_at_.empty()) {
    next_scan_ = never;
    for (const auto& [id, suspect] : suspects_) {
      if (now >= suspect.due()) {
        to_look_at_.push_back(id);
      } else {
        next_scan_ = std::min(next_scan_, std::max(suspect.due(), now + between_scans));
      }
    }
  }
  for (std::size_t looks = 0; !to_look_at_.empty() && looks < most_looks_in_a_turn; ++looks) {
    const PrefixId id = to_look_at_.back();
    to_look_at_.pop_back();
    look_at(id, now);
  }
  if (std::exchange(follows_offers_, !suspects_.empty()) != follows_offers_)
    installer_.feed().ask_observers_again();
  return to_look_at_.empty() ? next_scan_ : now;
}

void OscillationWatch::look_at(PrefixId id, Instant now) {
  if (!suspects_.contains(id)) return;
  // Pinning adds no suspect, so this stays valid.
  Suspect& suspect = suspects_.at(id);
  if (std::exchange(suspect.is_stirred, false)) {
    suspect.changed_at = now;
    if (suspect.stage == Stage::confirmed) {
      suspect.stage = Stage::confirming;
      suspect.yielded_at = now;
    }
    // The pin has not stopped it.
    if (suspect.stage == Stage::confirming && now > suspect.yielded_at + 3 * suspect.patience())
      suspect.stage = Stage::on_trial;
  }
  if (std::exchange(suspect.has_yielded, false)) count_yield(id, suspect, now);
  if (now >= suspect.due() && !end_stage(id, suspect, now)) {
    tallies_[page_of(id)].suspects &= ~bit(place_of(id));
    suspects_.erase(id);
    return;
  }
  next_scan_ = std::min(next_scan_, std::max(suspect.due(), now + between_scans));
}

void OscillationWatch::count_yield(PrefixId id, Suspect& suspect, Instant now) {
  if (suspect.stage == Stage::counting || suspect.stage == Stage::probing) {
    if (suspect.yielded_at != Instant{})
      suspect.cycle += (now - suspect.yielded_at - suspect.cycle) / ++suspect.cycles;
    suspect.yielded_at = now;
    const bool is_probing = suspect.stage == Stage::probing;
    if (++suspect.yields < (is_probing ? yields_that_confirm : yields_before_a_trial)) return;
    suspect.stage = is_probing ? Stage::confirming : Stage::on_trial;
    suspect.pinned_at = now;
    suspect.offers = 0;
  }
  pin_only(id, suspect.loser);
}

// False if the prefix is no longer a suspect.
bool OscillationWatch::end_stage(PrefixId id, Suspect& suspect, Instant now) {
  if (suspect.stage == Stage::counting || suspect.stage == Stage::probing) return false;
  if (suspect.stage == Stage::confirming) {
    const std::size_t offers = digest_of_offers(id);
    if (suspect.offers == 0 && findings_.allow(now))
      finding_ = {suspect.loser, table_.prefixes.prefix(id)};
    const bool are_new = std::exchange(suspect.offers, offers) != offers;
    if (!are_new || now < suspect.pinned_at + time_to_agree) {
      suspect.stage = Stage::confirmed;
      return true;
    }
  }
  suspect.stage = Stage::probing;
  suspect.yields = 0;
  suspect.yielded_at = now;
  pin_only(id, std::nullopt);
  return suspect.has_yielded;
}

void OscillationWatch::pin_only(PrefixId id, std::optional<Slot> source) {
  const auto set = [&](OfferId offer, bool is_pinned) {
    const Offer route = table_.offers[offer];
    const Slot slot = route.source();
    if (route.assessment().is_pinned == is_pinned ||
        table_.sources[slot].state == SourceState::lost)
      return;
    const OfferId changed = table_.offers.intern(route.with_pin(is_pinned, words_));
    if (changed == OfferId::none) return;
    installer_.set_offer(slot, group_of(id), changed);
    installer_.commit();
    table_.offers.release(changed);
  };
  const auto offers = offers_of(table_, id);
  const auto pinned = std::ranges::find_if(offers, [&](OfferId offer) {
    return table_.offers[offer].assessment().is_pinned && table_.offers[offer].source() != source;
  });
  if (pinned != offers.end()) set(*pinned, false);
  const OfferId wanted = source ? offer_of(table_, id, *source) : OfferId::none;
  if (wanted != OfferId::none) set(wanted, true);
  // That was no yield to a rival.
  if (source) suspects_.at(id).has_yielded = false;
}

// Of what the decision reads, since an offer that is sent again may get another id.
std::size_t OscillationWatch::digest_of_offers(PrefixId id) const {
  std::size_t digest = 0;
  for (const OfferId offer : offers_of(table_, id)) {
    const Offer route = table_.offers[offer];
    const auto path = route.attributes().path();
    digest += boost::hash_value(
        std::tuple{route.source(), route.is_eligible(), route.assessment().preference,
                   path.empty() ? 0 : path.front(), route.attributes().med(),
                   route.attributes().originator().value_or(RouterId{})});
  }
  return digest;
}

std::optional<Prefix> OscillationWatch::take_finding(Slot source) {
  if (!finding_ || finding_->first != source) return std::nullopt;
  return std::exchange(finding_, std::nullopt)->second;
}

}  // namespace kestrel
