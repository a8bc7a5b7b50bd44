// How one bank's recipients wait for a wave (core/order).

#include "core/output/outbox.hpp"
#include "core/output/rounds.hpp"

namespace kestrel {

// Those to whom we may now be sending the row's packets, while they may be sending them to us.
SlotMask Outbox::could_loop_with(RowId row) const {
  const OfferId route = table_.rows[row].installed;
  if (route == OfferId::none) return 0;
  if (table_.source_of(route).relationship == Relationship::internal) return recipients_.internal();
  const Slot source = table_.offers.source_of(route);
  const bool has_left_customers = gates_.was_from_below(row) && !gates_.is_from_below(route);
  return has_left_customers && bank_of(source) == recipients_.bank() ? mask_of(source) : 0;
}

// Withdrawals wait too, or each would set its recipient trying backups that are about to go. But a
// deadline passes every gate.
void Outbox::stop_at_gates(RowId row, Ruling& ruling) {
  const Order::Sizes& sizes = gates_.order().sizes();
  if (!gates_.of_wave().has(row) && !sizes.sweeps) {
    if ((ruling.announce & ~holdings_[row].holders) != 0) stopped_.adding.add(row);
    return;
  }
  SlotMask due = ruling.announce;
  if (ruling.verdict == Waits::Verdict::go && ruling.withdraw != 0)
    due |= ruling.withdraw & ~stopped_.passing & ~could_loop_with(row);
  if (due == 0) return;
  if ((due & holdings_[row].holders) != 0 && waits_.is_pressing(row))
    due &= ~holdings_[row].holders;
  // An overloaded host's waves are long, and no deadline ends the wait of a route that is our own,
  // or that works but has become forbidden.
  if (sizes.stretch > 1 && (due & holdings_[row].holders) != 0) {
    const OfferId held = waits_.held(row);
    if (held != OfferId::none && table_.offers.source_of(held) == local_slot)
      due &= ~holdings_[row].holders;
    if (!waits_.has_deadline(row)) due &= ~ruling.withdraw;
  }
  const SlotMask inside = due & recipients_.internal();
  const SlotMask downward = due & (recipients_.customers() | recipients_.collectors());
  const SlotMask stopped = gates_.stop(row, {inside, due & ~inside & ~downward, downward});
  if (stopped == 0) return;
  waits_.note_waiting(row);
  if (const SlotMask holders = stopped & holdings_[row].holders; holders != 0) {
    stopped_.holders |= holders;
    const OfferId held = waits_.held(row);
    held == OfferId::none ? void(stopped_.of_unknown_paths |= holders)
                          : stopped_.paths.add(number_of(held));
  }
  stopped_.losers |= stopped & ruling.withdraw;
  if ((stopped & ruling.withdraw) != 0) stopped_.withdrawals.add(row);
  if ((stopped & ruling.announce) != 0 && is_named(table_.rows[row].installed))
    stopped_.unnamed.add(row);
  for (SlotMask* those : {&ruling.announce, &ruling.withdraw, &ruling.done}) *those &= ~stopped;
}

// The next router lets pass what is no part of the wave, so it must know which that is.
void Outbox::mark_provenance(RowId row, const Ruling& ruling, Scope scope) {
  const SlotMask announced = scope == Scope::withdrawals ? 0 : ruling.announce;
  const SlotMask adds = scope == Scope::additions ? announced & ~holdings_[row].holders : 0;
  const SlotMask misled =
      markers_.misled(gates_.of_wave().has(row), adds) & (announced | ruling.withdraw | ruling.vet);
  if (misled == 0) return;
  writer_.finish();
  markers_.correct(misled);
}

SlotMask Outbox::behind_gates() const {
  const Stage closed = gates_.order().closed();
  if (closed <= Stage::up) return recipients_.all();
  const SlotMask downward = recipients_.customers() | recipients_.collectors();
  return (closed <= Stage::above ? recipients_.internal() : 0) |
         (closed <= Stage::down ? downward : 0);
}

// Once the rows that were stopped are in the lanes again.
void Outbox::forget_open_gates() {
  if (stopped_.holders == 0 || waits_.is_behind()) return;
  const SlotMask waiting = behind_gates();
  for (SlotMask* those :
       {&stopped_.holders, &stopped_.losers, &stopped_.passing, &stopped_.of_unknown_paths})
    *those &= waiting;
  if (stopped_.losers == 0) stopped_.withdrawals = {};
  if (stopped_.holders == 0) stopped_.paths = {};
  release_answers(~waiting);
}

// An answer vouches for a path, so it must follow the news of all the rows that have left that.
void Outbox::stop_answers(SlotMask ready) {
  OwedPaths& owed = owed_paths(RecordKind::answer);
  const SlotMask those = ready & stopped_.holders & owed.recipients();
  owed.for_each(those, [&](unsigned position, QuestionId question) {
    const bool is_known =
        !is_route_question(question) && (stopped_.of_unknown_paths & bit(position)) == 0;
    const auto path = is_known ? writer_.paths().offer_of(question) : std::nullopt;
    if (path && !stopped_.paths.has(number_of(*path))) {
      writer_.records().write(record_about(RecordKind::answer, question), bit(position));
    } else {
      stopped_.answers.add(position, question);
    }
  });
  owed.clear(those);
}

void Outbox::release_answers(SlotMask recipients) {
  stopped_.answers.for_each(recipients, std::bind_front(&Outbox::owe, this, RecordKind::answer));
  stopped_.answers.clear(recipients);
}

Instant Outbox::watch_stopped_answers(Instant now) {
  if (stopped_.answers.recipients() == 0) return never;
  if (now < stopped_.next_waits) return stopped_.next_waits;
  for (const unsigned position : SetBits{stopped_.answers.recipients()})
    owe(RecordKind::wait, position, stopped_.answers.first(position));
  return stopped_.next_waits = now + between_waits;
}

// An unrelated route waits for no wave, but must not take them past their prefix limits either.
// The `recipients` had no room for a lone one. For longer runs of them, no room is counted.
void Outbox::pass_withdrawals(SlotMask recipients) {
  if (stopped_.losers == 0 && !stopped_.adding.empty()) stopped_.adding = {};
  if (!stopped_.adding.empty()) {
    std::exchange(stopped_.adding, {}).for_each([&](RowId row) {
      recipients |= holdings_[row].owed & ~holdings_[row].holders;
    });
  }
  recipients &= stopped_.losers;
  if (recipients == 0) return;
  stopped_.losers &= ~recipients;
  stopped_.passing |= recipients;
  stopped_.withdrawals.for_each([&](RowId row) { schedule(row, recipients); });
}

// Names pass the gates, so that the catalogs have been fetched when those open. Whoever has no room
// now is named them along with the routes.
void Outbox::name_stopped_routes(SlotMask ready) {
  if (stopped_.unnamed.empty()) return;
  std::exchange(stopped_.unnamed, {}).for_each_word([&](std::size_t word, std::uint64_t rows) {
    ready = with_less_than(round_size(table_), ready);
    for (const unsigned at : SetBits{rows}) prefetch_row(static_cast<RowId>(word * 64 + at));
    for (const unsigned at : SetBits{rows}) {
      const auto row = static_cast<RowId>(word * 64 + at);
      OfferId route = table_.rows[row].installed;
      const SlotMask due = is_named(route) ? ready & holdings_[row].owed & audience(route) : 0;
      if (due == 0 || waits_.verdict_on(row) != Waits::Verdict::go) continue;
      PrefixGroup room;
      std::span<const PrefixGroup> ids = table_.rows.members(row, room);
      go_by_known_place(row, route, ids, room);
      writer_.name_catalogs(route, ids, due,
                            [](PrefixGroup /*ids*/, CatalogId /*catalog*/, SlotMask /*those*/) {});
    }
  });
}

// Those who have yet to be sent some routes that no gate stops.
SlotMask Outbox::behind() const {
  return with_urgent_news() | additions_.pending() | newcomers_ | resent() |
         writer_.names().fetching();
}

}  // namespace kestrel
