#include "core/order/order.hpp"

#include <algorithm>
#include <tuple>

namespace kestrel {
namespace {

using enum Stage;

// So a neighbor that keeps starting waves is waited for a fifth of the time at most.
constexpr Duration time_to_return = Seconds{4};
// This and our patience are all that one neighbor can cost.
constexpr Duration lull = Milliseconds{900};
constexpr Duration gap_in_a_spell = Seconds{1};
constexpr Duration time_to_gather = Milliseconds{30};
constexpr Duration longest_time_to_gather = Milliseconds{500};
// Or "done" would arrive by a short way before "busy" by a longer one, and the wave break up.
constexpr int round_trips_to_gather = 3;
// More than a marker, a keepalive and a few questions.
constexpr std::size_t bytes_of_progress = 256;
// In a cycle of providers, "busy" and "done" could chase each other for ever.
constexpr std::uint8_t most_hops = 250;
// A wave over such links costs less time than any timer of ours.
constexpr Duration near_round_trip = Milliseconds{1};

}  // namespace

void Order::Patience::spend(Duration time) { spent_ = std::min(spent_ + time, most_patience); }

void Order::Patience::rest(Duration time) {
  const double share = std::min(1.0, std::chrono::duration<double>{time} / time_to_return);
  spent_ -= std::min(spent_, std::chrono::duration_cast<Duration>(most_patience * share));
}

bool Order::Tally::add(std::size_t rows, std::size_t limit, Instant now) {
  constexpr Duration memory = Seconds{1};
  if (rows > limit) return false;
  const Duration cost =
      memory * static_cast<Duration::rep>(rows) / static_cast<Duration::rep>(limit);
  // What is over the limit counts too, or a steady part of a flood would pass.
  empty_at_ = std::min(std::max(empty_at_, now) + cost, now + memory * 3 / 2);
  return empty_at_ <= now + memory;
}

bool Order::Party::has_place() const {
  using enum Relationship;
  return relationship == internal || relationship == customer || relationship == peer ||
         relationship == provider;
}

void Order::add(Slot slot, std::optional<Relationship> relationship) {
  if (slot >= parties_.size()) parties_.resize(slot + 1);
  Party& party = parties_[slot];
  // A new session does not restore our patience.
  party = {.relationship = relationship,
           .is_up = true,
           .has_had_table = party.has_had_table,
           .patience = party.patience,
           .changed_at = party.changed_at};
  if (party.has_place()) party.lowest = closed_;
  may_owe_markers_ |= is_waiting() || abstains_;
}

// It keeps its place, as the loss of its routes may start a wave.
void Order::remove(Slot slot) {
  Party& party = parties_.at(slot);
  hear(slot, {.abstains = party.heard.abstains});
  party.told = {};
  party.lowest = done;
  party.is_up = party.was_busy = party.is_sent_a_table = false;
}

void Order::set_reachable(Slot slot, bool is_reachable) {
  if (slot < parties_.size()) parties_[slot].is_reachable = is_reachable;
}

void Order::set_abstains(bool abstains) {
  may_owe_markers_ |= std::exchange(abstains_, abstains) != abstains;
}

// The first of our stages that the neighbor's news could spoil.
Stage Order::closed_by(const Party& party) const {
  const Stage stage = party.heard.stage;
  if (stage == done || abstains_ || !party.is_reachable) return done;
  if (party.relationship == Relationship::customer) return below;
  if (!party.is_colleague()) return above;
  if (!has_losses_) return stage == below ? up : down;
  constexpr std::array next{spares_below, up, spares_above, spares_above, down, done};
  return next.at(std::to_underlying(stage));
}

void Order::hear(Slot slot, Marker marker) {
  Party& party = parties_.at(slot);
  if (marker.abstains || marker.hops >= most_hops || !party.has_place()) marker.stage = done;
  if (is_busy(slot) != (marker.stage != done)) {
    if (is_busy(slot)) {
      charge(slot);
      party.is_given_up = false;
    } else {
      party.patience.rest(now_ - party.changed_at);
      party.busy_since = now_;
    }
    party.changed_at = now_;
  }
  party.heard = marker;
  if (marker.stage == done) return;
  party.was_busy = may_owe_markers_ = true;
  if (now_ >= end_of_wait(slot) || closed_by(party) == done) return;
  has_losses_ |= marker.has_losses;
  count_hops(party);
  close(closed_by(party), party.is_colleague() ? done : closed_by(party));
}

// Each way has its own count, or news that comes back down would add to that of the way up.
void Order::count_hops(const Party& party) {
  if (party.relationship == Relationship::peer) return;
  std::uint8_t& hops = party.heard.stage <= up ? hops_up_ : hops_down_;
  hops = std::max<std::uint8_t>(hops, party.heard.hops + (party.is_colleague() ? 0 : 1));
}

// Returns whether large changes have now kept coming for long enough.
bool Order::prolong_spell() {
  if (now_ > spell_ends_) spell_began_ = now_;
  spell_ends_ = now_ + gap_in_a_spell;
  return worst_round_trip_ < near_round_trip ||
         now_ - spell_began_ >= sizes_.round_trips * worst_round_trip_;
}

// A wave that came later excuses so much less, so no series of short waves adds up.
void Order::note_input(Slot slot, std::size_t bytes) {
  if (bytes < bytes_of_progress || slot >= parties_.size() || !parties_[slot].was_busy) return;
  const Duration lateness = std::max(parties_[slot].busy_since - closed_at_, Duration{});
  const Instant until = now_ + lull * sizes_.stretch - lateness;
  Excuse& excuse = excuses_.at(excuses_[0].slot == slot ? 0 : 1);
  if (until > excuse.until) excuse = {slot, until};
  if (excuses_[1].until > excuses_[0].until) std::swap(excuses_[0], excuses_[1]);
}

bool Order::would_anyone_wait(Stage stage) const {
  return std::ranges::any_of(parties_, [&](const Party& party) {
    return party.is_up && party.has_place() && as_seen_by(party, stage) != done;
  });
}

bool Order::starts_wave(Slot cause, Change change) {
  if (change.rows == 0 || abstains_) return false;
  Surge& surge = cause == good_news ? good_news_ : parties_.at(cause).surge;
  if (surge.rows.add(change.rows, sizes_.large, now_) && !surge.is_gathered) return false;
  if (!prolong_spell() && !is_in_wave_) return false;
  if (!would_anyone_wait(change.first)) return false;
  surge.is_gathered = true;
  if (gathering_ == done) own_patience_.rest(now_ - std::exchange(gathered_at_, now_));
  gathering_ = std::min(gathering_, change.first);
  gathering_until_ = now_ + std::min(time_to_gather + round_trips_to_gather * worst_round_trip_,
                                     longest_time_to_gather);
  has_losses_ |= change.has_losses;
  close(gathering_, gathering_);
  return true;
}

void Order::begin_transfer(Slot slot, Transfer transfer) {
  const bool is_first = !std::exchange(parties_.at(slot).has_had_table, true);
  const bool is_large = sizes_.sweeps || transfer.rows > sizes_.large ||
                        (is_first && transfer.prefixes > sizes_.large_first_table);
  if (!is_large || abstains_ || !takes_part(slot)) return;
  if (!prolong_spell() && !is_in_wave_) return;
  parties_[slot].lowest = below;
  parties_[slot].is_sent_a_table = may_owe_markers_ = true;
}

void Order::close(Stage stage, Stage from_outside) {
  if (stage >= closed_ && from_outside >= closed_from_outside_) return;
  if (!is_waiting()) {
    ++waves_;
    const bool follows_a_gap = now_ > waited_at_ + gap_in_a_spell;
    if (follows_a_gap) waiting_since_ = now_;
    if (follows_a_gap || !owes_done()) closed_at_ = now_;
  }
  closed_ = std::min(closed_, stage);
  closed_from_outside_ = std::min(closed_from_outside_, from_outside);
  may_owe_markers_ = true;
  for (Party& party : parties_) {
    if (party.is_up && party.has_place()) party.lowest = std::min(party.lowest, closed_for(party));
  }
}

// Without losses no spare comes out, so colleagues need not wait for what each hears of the others.
Stage Order::closed_for(const Party& party) const {
  return party.is_colleague() && !has_losses_ ? closed_from_outside_ : closed_;
}

// While others deliver, the wave has not stopped for this neighbor, and waiting costs it nothing.
// What it says or sends itself does not count, since it could go on with that for ever.
Instant Order::charged_from(Slot slot) const {
  const Instant excused_until = excuses_.at(excuses_[0].slot == slot ? 1 : 0).until;
  return std::max({last_run_, parties_[slot].changed_at, excused_until});
}

Instant Order::end_of_wait(Slot slot) const {
  if (now_ < rests_until_ || parties_[slot].is_given_up) return now_;
  return charged_from(slot) + parties_[slot].patience.left() * sizes_.stretch;
}

void Order::charge(Slot slot) {
  parties_[slot].patience.spend(std::max(now_ - charged_from(slot), Duration{}) / sizes_.stretch);
}

Instant Order::review_gathering() {
  if (gathering_ == done) return never;
  own_patience_.spend(now_ - std::exchange(gathered_at_, now_));
  const Instant end = std::min(gathering_until_, now_ + own_patience_.left());
  if (now_ < end && !abstains_ && would_anyone_wait(gathering_)) return end;
  gathering_ = done;
  for (Party& party : parties_) party.surge.is_gathered = false;
  good_news_.is_gathered = false;
  return never;
}

Instant Order::run(bool is_decided) {
  if (!may_owe_markers_) return never;
  // Two neighbors can excuse each other for ever, so after this we wait for nobody for a while.
  if (is_waiting() && now_ >= waiting_since_ + sizes_.longest_wait)
    waiting_since_ = rests_until_ = now_ + time_to_return;
  Instant due = review_gathering();
  Stage closed = gathering_;
  Stage from_outside = gathering_;
  for (Slot next = 0; Party & party : parties_) {
    const Slot slot = next++;
    party.was_busy = is_busy(slot);
    const Instant end = end_of_wait(slot);
    if (party.was_busy) charge(slot);
    const Stage stage = closed_by(party);
    const bool is_awaited = stage != done && now_ < end;
    if (std::exchange(party.is_awaited, is_awaited) && stage != done && !is_awaited) ++give_ups_;
    party.is_given_up |= party.was_busy && now_ >= end;
    if (!is_awaited) continue;
    due = std::min(due, end);
    closed = std::min(closed, stage);
    if (!party.is_colleague()) from_outside = std::min(from_outside, stage);
  }
  last_run_ = now_;
  close(closed, from_outside);
  if (is_waiting()) waited_at_ = now_;
  if (closed != done) due = std::min(due, waiting_since_ + sizes_.longest_wait);
  if (is_decided) std::tie(closed_, closed_from_outside_) = std::pair{closed, from_outside};
  review_debts();
  return due;
}

bool Order::owes_done() const {
  return std::ranges::any_of(parties_, [](const Party& party) {
    return party.told.stage != done || party.lowest != done;
  });
}

void Order::review_debts() {
  is_in_wave_ = is_waiting() || owes_done();
  may_owe_markers_ = is_in_wave_ || std::ranges::any_of(parties_, [this](const Party& party) {
                       return party.was_busy || (party.is_up && party.has_place() &&
                                                 party.told.abstains != abstains_);
                     });
  if (!is_in_wave_) std::tie(hops_up_, hops_down_, has_losses_) = std::tuple{0, 0, false};
}

// Stages that make no difference to the neighbor are not worth a marker.
Stage Order::as_seen_by(const Party& party, Stage stage) const {
  if (party.relationship == Relationship::customer) return stage == done ? done : down;
  if (!party.is_colleague()) return stage <= up ? up : done;
  if (stage > (has_losses_ ? spares_above : above)) return done;
  return stage == up || (stage == spares_below && !has_losses_) ? above : stage;
}

Marker Order::marker_for(Stage stage) const {
  if (stage == done) return {.abstains = abstains_};
  return {.stage = stage, .hops = stage <= up ? hops_up_ : hops_down_, .has_losses = has_losses_};
}

std::optional<Marker> Order::before_round(Slot slot, bool is_behind) {
  Party& party = parties_.at(slot);
  if (!party.has_place()) return std::nullopt;
  const Stage stage =
      as_seen_by(party, std::min(closed_for(party), is_behind ? party.lowest : done));
  const bool learns_of_losses =
      party.is_colleague() && stage != done && has_losses_ && !party.told.has_losses;
  if (stage >= party.told.stage && !learns_of_losses) return std::nullopt;
  return party.told = marker_for(std::min(stage, party.told.stage));
}

std::optional<Marker> Order::after_round(Slot slot, bool is_behind) {
  Party& party = parties_.at(slot);
  if (!party.has_place() || is_behind || has_news_in_store_) return std::nullopt;
  party.lowest = done;
  party.is_sent_a_table = false;
  const Stage stage = std::max(as_seen_by(party, closed_), party.told.stage);
  if (stage == party.told.stage && (stage != done || party.told.abstains == abstains_))
    return std::nullopt;
  return party.told = marker_for(stage);
}

std::optional<Marker> Order::told_busy(Slot slot) const {
  const Marker told = parties_.at(slot).told;
  return told.stage == done ? std::nullopt : std::optional{told};
}

Order::Exchange Order::exchange_with(Slot slot) const {
  const Party& party = parties_.at(slot);
  Patience patience = party.patience;
  if (party.is_given_up) patience.spend(most_patience);
  is_busy(slot) ? patience.spend(std::max(now_ - charged_from(slot), Duration{}) / sizes_.stretch)
                : patience.rest(now_ - party.changed_at);
  return {party.heard, party.told, most_patience - patience.left()};
}

void Order::take_over(Slot slot, Exchange exchange) {
  Party& party = parties_.at(slot);
  party.changed_at = now_;
  party.patience.spend(exchange.waited);
  party.told = exchange.told;
  party.has_had_table = true;
  hear(slot, exchange.heard);
  may_owe_markers_ = true;
}

void Order::forget_changes() {
  good_news_ = {};
  spell_ends_ = Instant::min();
  gathering_ = closed_ = closed_from_outside_ = done;
  for (Party& party : parties_) {
    party.lowest = done;
    party.surge = {};
    party.is_sent_a_table = false;
  }
}

}  // namespace kestrel
