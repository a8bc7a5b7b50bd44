#include "core/output/holds.hpp"

namespace kestrel {
namespace {

constexpr Duration tick_length = Milliseconds{10};
// For a source that cannot be asked.
constexpr Duration shortest_timer = Milliseconds{100};
constexpr Duration longest_timer = Milliseconds{900};
// A route's source may flap once or twice for reasons of its own.
constexpr unsigned fallbacks_in_lockstep = 3;
constexpr std::uint8_t seconds_between_fallbacks = 5;
constexpr Duration first_back_off = Milliseconds{500};
constexpr unsigned most_doublings = 3;

std::int64_t tick_after(Instant time) {
  return (time.time_since_epoch() + tick_length - Duration{1}) / tick_length;
}

bool is_internal(const Source& source) { return source.relationship == Relationship::internal; }

}  // namespace

Holds::Holds(Table& table, Installer& installer, std::uint64_t seed,
             std::function<void(RecordKind, Questions::Party)> send,
             std::function<void(RowId)> released)
    : table_{table},
      installer_{installer},
      questions_{table,
                 blames_,
                 {std::move(send),
                  [this](OfferNumber path, std::span<const RowId> rows) {
                    for (const RowId row : rows) table_.rows.prefetch(row);
                    for (const RowId row : rows) {
                      if (rows_[row].is_asked && number_of(rows_[row].awaited) == path)
                        release(row, Stay::vouched_for);
                    }
                  }}},
      released_{std::move(released)},
      dice_{static_cast<std::uint32_t>(seed * 0x9e3779b97f4a7c15 >> 33)} {
  table.rows.add_follower(*this);
}

void Holds::follow(Decision& decision) {
  const auto [row, before, best] = decision;
  const Hold earlier = active_.has(row) ? rows_[row] : Hold{};
  if (earlier.cause != Cause::none && best == before) return;
  const Slot source = table_.offers.source_of(before);
  OfferId successor = table_.offer_of(source, row);
  if (!table_.is_eligible(successor)) successor = OfferId::none;

  const Slot winner = table_.offers.source_of(best);
  Cause cause = bad_news(decision, successor);
  if (cause == Cause::none && active_.has(row)) cause = Cause::worse_route;
  // A route is vouched for if it is our own, or if its source has just replaced the last.
  if (cause == Cause::none || winner == local_slot || winner == source ||
      (earlier.stay == Stay::vouched_for && earlier.awaited == best)) {
    end(row);
  } else if (successor != OfferId::none && earlier.cause == Cause::none &&
             earlier.stay != Stay::timed_out && would_break(successor, best)) {
    stay(row, successor, best);
    decision.after = successor;
  } else {
    hold(decision, earlier.cause == Cause::loss ? Cause::loss : cause);
  }
}

// The loss of the installed route, or its becoming so much worse that another source wins.
Holds::Cause Holds::bad_news(const Decision& decision, OfferId successor) const {
  if (successor == OfferId::none) return Cause::loss;
  const bool is_only_beaten =
      successor == decision.before ||
      table_.offers.rank(decision.after).order() < table_.offers.rank(decision.before).order();
  return is_only_beaten && table_.source_of(successor).is_usable() ? Cause::none
                                                                   : Cause::worse_route;
}

// Whether some neighbor would lose its route, while it may be about to take ours in turn.
bool Holds::would_break(OfferId working, OfferId best) const {
  const Source& old_source = table_.source_of(working);
  const Source& source = table_.source_of(best);
  const Reach reach = table_.offers.rank(working).reach();
  if (reach != Reach::customers && reach != Reach::everyone) return false;
  if (table_.offers.rank(best).reach() < reach) return true;
  if (is_internal(source))
    return !is_internal(old_source) || (old_source.reflector_client && !source.reflector_client);
  return source.asn != old_source.asn &&
         (reach == Reach::everyone || source.relationship == Relationship::customer) &&
         std::ranges::count(table_.offers[best].attributes().path(),
                            std::to_underlying(old_source.asn)) != 0;
}

// Two routers that stay for each other do not answer each other. Their random times part them.
void Holds::stay(RowId row, OfferId working, OfferId best) {
  Hold& hold = rows_[row];
  const bool goes_on = hold.stay == Stay::waiting;
  if (goes_on && hold.left == working && hold.awaited == best) return;
  end(row);
  active_.add(row);
  hold.left = working;
  hold.awaited = best;
  hold.stay = Stay::waiting;
  hold.is_timed = true;
  questions_.bar(working, Questions::Bar::staying, 1);
  const int patience = questions_.can_ask_about(best) ? 3 : 1;
  if (!goes_on) start_timer(row, patience * random_between(shortest_timer, longest_timer));
  if (!questions_.can_ask_about(best)) return;
  hold.is_asked = questions_.wait_for(best, row, now_);
  if (!hold.is_asked) release(row, Stay::vouched_for);
}

void Holds::hold(const Decision& decision, Cause cause) {
  const auto [row, before, backup] = decision;
  if (table_.source_of(backup).relationship == Relationship::route_server_client) {
    end(row);
    return;
  }
  Hold& hold = rows_[row];
  const bool goes_on = hold.cause != Cause::none;
  const bool has_one_culprit = blames_.has_one_culprit(now_) && questions_.can_ask_about(backup);
  if (!goes_on) hold.is_blamed = has_one_culprit && blames_.is_on_path_of(table_.offers[before]);
  hold.losses = goes_on ? std::min(hold.losses + 1U, most_doublings + 1) : 0;
  const bool has_stayed = hold.stay != Stay::no;
  end(row);
  if (!goes_on) hold.left = before;
  hold.awaited = backup;

  const bool is_trusted =
      (table_.offers.is_fresh(backup) && !has_stayed) ||
      (hold.is_blamed && has_one_culprit && !blames_.is_on_path_of(table_.offers[backup]));
  if (const unsigned times = count_fallback(row, backup); times >= fallbacks_in_lockstep) {
    start_timer(row, random_between({}, first_back_off * (1U << (times - fallbacks_in_lockstep))));
  } else if (!is_trusted && !questions_.can_ask_about(backup)) {
    start_timer(row, timer(hold.losses));
  } else {
    hold.is_asked = !is_trusted && questions_.wait_for(backup, row, now_);
    if (!hold.is_asked) return;
  }
  active_.add(row);
  hold.cause = cause;
  if (is_named(hold.left)) questions_.bar(hold.left, Questions::Bar::held, 1);
}

// A repair tries each route once, and a dead backup does not stay. Routers that keep leaving their
// routes for each other's come back to one that does, by whichever others they pass.
unsigned Holds::count_fallback(RowId row, OfferId backup) {
  Hold& hold = rows_[row];
  const auto is_the_last = [&](OfferId id) {
    return static_cast<std::uint16_t>(number_of(id)) == hold.fallback;
  };
  const auto second = static_cast<std::uint8_t>(now_.time_since_epoch() / Seconds{1});
  const unsigned allowed =
      seconds_between_fallbacks + (hold.fallbacks >= fallbacks_in_lockstep ? 4 : 0);
  const bool is_recent =
      hold.fallbacks != 0 && static_cast<std::uint8_t>(second - hold.second) <= allowed;
  if (is_recent && !is_the_last(backup) &&
      std::ranges::any_of(table_.rows[row].offers(), is_the_last))
    return 0;
  hold.fallbacks = is_recent && is_the_last(backup)
                       ? std::min(hold.fallbacks + 1U, fallbacks_in_lockstep + most_doublings)
                       : 1;
  hold.fallback = static_cast<std::uint16_t>(number_of(backup));
  hold.second = second;
  return hold.fallbacks;
}

Duration Holds::timer(unsigned losses) const {
  return std::min(std::max(shortest_timer, 3 * worst_round_trip_) * (1U << losses), longest_timer);
}

Duration Holds::random_between(Duration least, Duration most) const {
  return least + std::chrono::duration_cast<Duration>((most - least) * luck_);
}

void Holds::start_timer(RowId row, Duration length) {
  rows_[row].is_timed = true;
  rows_[row].tick = static_cast<std::uint16_t>(tick_after(now_ + length));
  list_timer(row);
}

void Holds::list_timer(RowId row) {
  const std::int64_t now = tick_after(now_);
  timers_[now + static_cast<std::int16_t>(rows_[row].tick - now)].push_back(row);
}

void Holds::stop_waiting(Hold& hold) {
  if (hold.is_asked) questions_.cease_waiting(hold.awaited);
  hold.is_asked = hold.is_timed = false;
}

void Holds::end(RowId row) {
  if (!active_.remove(row)) return;
  Hold& hold = rows_[row];
  stop_waiting(hold);
  if (hold.stay != Stay::no) {
    questions_.bar(hold.left, Questions::Bar::staying, -1);
  } else if (is_named(hold.left)) {
    questions_.bar(hold.left, Questions::Bar::held, -1);
  }
  hold.cause = Cause::none;
  hold.stay = Stay::no;
}

void Holds::release(RowId row, Stay outcome) {
  if (Hold& hold = rows_[row]; hold.stay != Stay::no) {
    stop_waiting(hold);
    hold.stay = outcome;
    installer_.mark(row);
  } else {
    end(row);
    released_(row);
  }
}

Instant Holds::run() {
  const auto end_of_first = [this] { return Instant{timers_.begin()->first * tick_length}; };
  while (!timers_.empty() && end_of_first() <= now_) {
    const auto due = timers_.extract(timers_.begin());
    for (const RowId row : due.mapped()) {
      if (rows_[row].is_timed && rows_[row].tick == static_cast<std::uint16_t>(due.key()))
        release(row, Stay::timed_out);
    }
  }
  const Instant next_question = questions_.run(now_, timer(0));
  if (active_.empty()) timers_.clear();
  luck_ = static_cast<double>(dice_()) / std::minstd_rand::max();
  return std::min(next_question, timers_.empty() ? never : end_of_first());
}

HeldFor Holds::held_for(RowId row) const {
  if (cause(row) == Cause::none) return HeldFor::nothing;
  if (rows_[row].is_asked) return HeldFor::an_answer;
  return cause(row) == Cause::loss ? HeldFor::a_loss : HeldFor::a_better_route;
}

void Holds::split(RowId from, RowId to) {
  if (!active_.has(from)) return;
  const Hold& hold = rows_[to] = rows_[from];
  active_.add(to);
  if (hold.is_asked) questions_.wait_too(hold.awaited, to);
  if (hold.is_timed) list_timer(to);
  if (hold.stay != Stay::no || is_named(hold.left))
    questions_.bar(hold.left,
                   hold.stay != Stay::no ? Questions::Bar::staying : Questions::Bar::held, 1);
}

}  // namespace kestrel
