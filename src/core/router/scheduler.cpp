#include "core/router/scheduler.hpp"

#include "core/output/rounds.hpp"

namespace kestrel {
namespace {

// In rows. Long jobs go in small slices, so that a lone change hardly waits for one; and in larger
// ones, by a row for each byte just read, so that heavy input cannot starve them.
constexpr std::size_t smallest_slice = 2048;
constexpr std::size_t largest_slice = 65536;
constexpr std::size_t most_bytes_of_a_lone_change = 1024;
// Output goes on for about as long as such a slice takes, so that it keeps up with the input too.
constexpr effort::Steps least_steps_of_output = 200'000;
constexpr effort::Steps least_steps_of_a_repair = 600'000;
constexpr effort::Steps steps_for_a_byte_read = 4;
constexpr effort::Steps steps_for_a_write = 1000;
constexpr effort::Steps steps_for_a_shared_write = 250;  // on any of several threads
constexpr unsigned recipients_in_a_job = 8;
// While tables pour in, most new routes would only have to be replaced. So where a round is many
// times larger than a turn's input, only every few turns have any (journal/writer-threads.md).
constexpr std::size_t least_bytes_of_a_table = 32 << 10;
constexpr std::size_t bytes_sent_for_a_byte_read = 32;
constexpr std::size_t most_turns_without_new_routes = 7;

}  // namespace

Instant Scheduler::finish_turn(Instant now, Instant timers_due) {
  const std::size_t bytes_read = std::exchange(bytes_read_, 0);
  import_tables(now);
  if (is_for_a_lone_change(now, bytes_read)) {
    long_job_at_ = Instant::min();
    parts_.rib.run(now, 0);
    send_round(now, true);
    return now;
  }
  const effort::Meter meter;
  const Instant due = take_turn(now, timers_due, bytes_read);
  long_job_at_ = due <= now && meter.steps() >= least_steps_of_output ? now : Instant::min();
  return due;
}

// While other threads prepare this turn's UPDATEs, this one stores those of earlier turns.
void Scheduler::import_tables(Instant now) {
  ImportJobs::List jobs = parts_.rib.import_jobs().take_all();
  if (!jobs.empty()) {
    for (const auto& job : jobs) roster_.at(job->source())->start_import(*job);
    parts_.rib.store_intake(now, smallest_slice);
    parts_.host.finish_jobs();
    for (const auto& job : jobs) roster_.at(job->source())->finish_import(*job, now);
  }
  if (!jobs.empty() || parts_.rib.intake().empty()) parts_.rib.import_jobs().reuse(std::move(jobs));
}

// It has waited for one slice of a long job already, so the next is left to another turn. A router
// that is late needs all its turns for the job.
bool Scheduler::is_for_a_lone_change(Instant now, std::size_t bytes_read) const {
  return long_job_at_ > now - Rib::late_turn && bytes_read != 0 &&
         bytes_read <= most_bytes_of_a_lone_change && parts_.rib.has_undecided_rows();
}

Instant Scheduler::take_turn(Instant now, Instant timers_due, std::size_t bytes_read) {
  const Instant table_due =
      parts_.rib.run(now, std::min(largest_slice, smallest_slice + bytes_read));
  const Exporter& exporter = parts_.rib.exporter();
  if (parts_.rib.is_in_mid_stride()) {
    send_round(now, true);
    return now;
  }
  if (send_rounds(now, bytes_read)) return now;
  if (parts_.rib.has_undecided_rows()) return now;
  return std::max(now,
                  std::min({timers_due, table_due, exporter.next_run(), parts_.agenda.deadline()}));
}

// Returns whether more may be left.
bool Scheduler::send_rounds(Instant now, std::size_t bytes_read) {
  Exporter& exporter = parts_.rib.exporter();
  const std::size_t allowance =
      bytes_read < least_bytes_of_a_table ? 0 : bytes_read * bytes_sent_for_a_byte_read;
  overdraft_ = std::min(overdraft_ - std::min(overdraft_, allowance),
                        most_turns_without_new_routes * allowance);
  const effort::Meter meter;
  bool puts_off = false;
  bool has_had_its_share = false;
  for (effort::Steps rounds = 1; !has_had_its_share; ++rounds) {
    puts_off = allowance != 0 && overdraft_ >= allowance;
    exporter.put_off_new_routes(puts_off);
    const std::size_t shared_bytes = send_round(now);
    if (!puts_off) overdraft_ += shared_bytes;
    if (!exporter.can_fill()) break;
    const effort::Steps least =
        exporter.has_urgent_news() ? least_steps_of_a_repair : least_steps_of_output;
    // The turn ends with the round that is nearest to its share.
    has_had_its_share =
        meter.steps() + meter.steps() / rounds / 2 >= least + bytes_read * steps_for_a_byte_read;
  }
  exporter.put_off_new_routes(false);
  return has_had_its_share || puts_off;
}

// Returns how many bytes the banks' shared rounds had, for all but a route server's clients.
std::size_t Scheduler::send_round(Instant now, bool only_lone_changes) {
  std::size_t shared_bytes = 0;
  parts_.rib.exporter().fill(
      {.flush =
           [&](Slot slot) {
             Connection& connection = *roster_.at(slot)->session().established();
             effort::spend(steps_for_a_write + connection.output().size() / 16);
             connection.flush(now);
             if (!keeps_buffers(parts_.rib.table())) connection.release_buffer();
           },
       .start_flushing =
           [&](Bank bank, const SharedRound& round) {
             shared_bytes += send_shared(bank, round, now);
           },
       .finish_flushing = [this] { parts_.host.finish_jobs(); }},
      only_lone_changes);
  return shared_bytes;
}

// The host may write these while the next bank is filled.
std::size_t Scheduler::send_shared(Bank bank, const SharedRound& round, Instant now) {
  const SlotMask clients = parts_.rib.exporter().recipients(bank).clients();
  const auto start_job = [&](SlotMask some) {
    parts_.host.start_job([this, bank, some, &round, now](Buffer& scratch) {
      for (const unsigned position : SetBits{some}) {
        Connection& connection = *roster_.at(slot_at(bank, position))->session().established();
        scratch.clear();
        scratch.append(connection.output().bytes());
        round.copy_for(position, scratch);
        connection.flush(scratch.bytes(), now);
        connection.release_buffer();
      }
    });
  };
  SlotMask some = 0;
  std::size_t bytes = 0;
  for (const unsigned position : SetBits{round.addressed()}) {
    effort::spend(steps_for_a_shared_write + round.size_for(position) / 64);
    if ((clients & bit(position)) == 0) bytes += round.size_for(position);
    some |= bit(position);
    if (count_bits(some) == recipients_in_a_job) start_job(std::exchange(some, 0));
  }
  if (some != 0) start_job(some);
  return bytes;
}

}  // namespace kestrel
