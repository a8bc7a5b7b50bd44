#include "core/router/scheduler.hpp"

namespace kestrel {

namespace {

// While input is waiting, new routes wait for it, since it often supersedes them. These bound the
// wait. Withdrawals and replacements do not wait for this.
constexpr Duration longest_reading = Milliseconds{500};
constexpr std::size_t most_bytes_before_announcing = 4 << 20;
// In rows. Long jobs go in small slices, so that a lone change hardly waits for one; and in larger
// ones, by a row for each byte just read, so that heavy input cannot starve them. Nor can late
// turns.
constexpr std::size_t smallest_slice = 2048;
constexpr std::size_t largest_slice = 65536;
constexpr Duration lag_for_a_row = std::chrono::microseconds{16};
// Promise 2. A late router has few turns before the deadline, so it withdraws more in each.
constexpr Duration lag_for_an_urgent_round = Milliseconds{20};
// What a hub announces is many times the work for its neighbors, who on a crowded host take the
// processor from it. So after a cut a router that is behind sends only urgent news, for a time.
constexpr Duration longest_catching_up = Seconds{4};
constexpr Duration time_to_announce = Milliseconds{500};
constexpr Duration between_looks_at_lag = Milliseconds{25};
// While neighbors wait for replacements, output outruns input.
constexpr std::size_t bytes_for_a_repair_round = 8 << 10;
constexpr std::size_t most_repair_rounds = 32;
constexpr effort::Steps most_steps_in_extra_rounds = 4'000'000;
constexpr unsigned clients_in_a_job = 8;
// A round costs a write for each neighbor, however little it holds. So while changes pour in,
// output pauses between rounds for long enough to fill them. Only at a route server do withdrawals
// and lone changes wait for that.
constexpr Duration gathering_for_a_neighbor = std::chrono::microseconds{200};
constexpr Duration longest_gathering = Milliseconds{200};
constexpr std::size_t bytes_of_pouring_input = 4096;

}  // namespace

void Scheduler::note_reading(bool more_waiting, Instant now) {
  is_input_waiting_ = is_input_waiting_ || more_waiting;
  first_read_at_ = std::min(first_read_at_, now);
  parts_.rib.exporter().pacer().note_reading(now - first_read_at_, now);
}

void Scheduler::begin_turn(Instant now) {
  Pacer& pacer = parts_.rib.exporter().pacer();
  const Duration lag = now - std::min(due_, now);
  if (now >= due_) pacer.note_lag(lag, now);
  pacer.note_reading(now - std::min(std::exchange(first_read_at_, never), now), now);
  pacer.review_reading(now);
}

Instant Scheduler::finish_turn(Instant now, Instant timers_due) {
  now_ = now;
  const Duration lag = now - std::min(std::exchange(due_, timers_due), now);
  const std::size_t bytes_read = std::exchange(bytes_read_, 0);
  const std::size_t slice =
      std::min(largest_slice, smallest_slice + bytes_read + lag / lag_for_a_row);
  due_ = std::min(due_, parts_.rib.run(now, slice));
  if (is_catching_up(now)) {
    send_round(Outbox::Scope::urgent_news, slice, now);
    send_urgent_news(lag, slice, now);
    const Exporter& exporter = parts_.rib.exporter();
    if (exporter.can_fill())
      due_ = std::min(due_, exporter.has_urgent_news() ? now : now + between_looks_at_lag);
  } else if (send_output(bytes_read, slice, now)) {
    send_urgent_news(lag, slice, now);
    due_ = now;
  }
  due_ = std::max(std::min(due_, parts_.agenda.deadline()), now);
  return due_;
}

bool Scheduler::is_catching_up(Instant now) {
  Exporter& exporter = parts_.rib.exporter();
  if (parts_.settings.config->server || !exporter.is_swamped()) {
    on_time_since_ = std::min(on_time_since_, now);
    return false;
  }
  // A moment on time, in which the backlog did not leave, must not begin the pause anew.
  const Instant since = std::exchange(on_time_since_, never);
  const bool has_announced =
      since != never && (caught_up_at_ >= since || now >= since + time_to_announce);
  if (has_announced || announcing_from_ == never || now >= announcing_until_) {
    announcing_from_ = now + longest_catching_up;
    announcing_until_ = never;
  }
  if (now < announcing_from_ || exporter.holds().is_making_way()) return true;
  announcing_until_ = std::min(announcing_until_, now + time_to_announce);
  return false;
}

void Scheduler::send_urgent_news(Duration lag, std::size_t slice, Instant now) {
  auto rounds = std::min<std::size_t>(lag / lag_for_an_urgent_round, most_repair_rounds);
  const effort::Meter meter;
  for (; rounds > 0 && parts_.rib.exporter().has_urgent_news(); --rounds) {
    if (meter.steps() >= most_steps_in_extra_rounds) break;
    send_round(Outbox::Scope::urgent_news, slice, now);
  }
}

bool Scheduler::should_gather_changes(std::size_t bytes_read, Instant now) const {
  const bool is_pouring = bytes_read >= bytes_of_pouring_input;
  const bool may_gather = parts_.settings.config->server
                              ? is_pouring || parts_.rib.is_revising()
                              : is_pouring && !parts_.rib.exporter().has_urgent_news();
  if (!may_gather) return false;
  return now < caught_up_at_ + std::min(longest_gathering,
                                        gathering_for_a_neighbor * std::ssize(roster_.all()));
}

// Returns whether more could be sent.
bool Scheduler::send_output(std::size_t bytes_read, std::size_t slice, Instant now) {
  if (should_gather_changes(bytes_read, now)) return true;
  const auto scope =
      should_finish_reading(now) ? Outbox::Scope::replacements : Outbox::Scope::everything;
  const std::size_t extra_rounds =
      std::min(bytes_read / bytes_for_a_repair_round, most_repair_rounds);
  const effort::Meter meter;
  for (std::size_t round = 0; round <= extra_rounds; ++round) {
    if (meter.steps() >= most_steps_in_extra_rounds) break;
    if (round > 0 && !parts_.rib.exporter().has_stale_holders()) break;
    if (send_round(scope, slice, now)) continue;
    reading_ = {};
    return false;
  }
  return true;
}

// Returns whether another round could send more.
bool Scheduler::send_round(Outbox::Scope scope, std::size_t slice, Instant now) {
  Exporter& exporter = parts_.rib.exporter();
  if (!exporter.can_fill()) return false;
  exporter.fill(scope, slice, [this](const Outbox& outbox, SlotMask filled) {
    send_to_clients(outbox.recipients().bank(), filled & outbox.recipients().clients(),
                    outbox.shared());
  });
  parts_.host.finish_jobs();
  for (const auto& neighbor : roster_.all()) {
    if (Connection* connection = neighbor->session().established()) connection->flush(now);
  }
  if (exporter.can_fill()) return true;
  caught_up_at_ = now;
  return false;
}

// The host may write these while the next bank is filled.
void Scheduler::send_to_clients(Bank bank, SlotMask clients, const SharedMessages& shared) {
  for (unsigned first = 0; first < bank_size; first += clients_in_a_job) {
    const SlotMask some = clients & bit_run(first, clients_in_a_job);
    if (some == 0) continue;
    parts_.host.start_job([this, bank, some, &shared](Buffer& scratch) {
      for (const unsigned position : SetBits{some}) {
        Connection& connection = *roster_.at(slot_at(bank, position))->session().established();
        connection.flush(shared.gather(position, connection.output().bytes(), scratch), now_);
      }
    });
  }
}

bool Scheduler::should_finish_reading(Instant now) {
  // Once the wait is over, announcements go on beside the input until they have caught up.
  if (!std::exchange(is_input_waiting_, false)) return false;
  // A late router's turn has gathered enough, and waiting for another only costs more UPDATEs.
  Exporter& exporter = parts_.rib.exporter();
  if (exporter.pacer().excess_lag(now) >= longest_gathering && !exporter.is_swamped()) return false;
  reading_.since = std::min(reading_.since, now);
  return now - reading_.since < longest_reading && reading_.bytes < most_bytes_before_announcing;
}

}  // namespace kestrel
