// Which of a neighbor's UPDATEs may wait for a job (import/import_jobs.hpp), and which of its
// routes in the intake (decision/intake.hpp).

#include "core/router/neighbor.hpp"

namespace kestrel {

bool Neighbor::has_sent_its_table() const {
  return still_sending_ == PerFamily<bool>{} && !parts_.rib.has_waiting_input_of(slot_);
}

// Only a first table in plain UPDATEs may, and only while no limit needs an exact count.
bool Neighbor::may_wait() const {
  constexpr std::size_t most_bytes_of_a_few_updates = 1024;
  const Rib& rib = parts_.rib;
  // A prefix takes at least a byte.
  return bytes_in_read_ > most_bytes_of_a_few_updates && still_sending_ != PerFamily<bool>{} &&
         !help_ && !paths_ && !quarantine_.is_in_force() && rib.installer().takes_bulk(slot_) &&
         !may_pass_a_limit(rib.intake().prefixes_of(slot_) + rib.import_jobs().bytes_of(slot_) +
                           bytes_in_read_);
}

// A series is quicker to take than to hand over, and the last read tells whether they come.
void Neighbor::begin_read(std::size_t bytes) {
  const bool sends_series = 2 * std::exchange(bytes_in_series_, 0) > bytes_in_read_;
  bytes_in_read_ = bytes;
  makes_jobs_ = is_established() && !sends_series && may_wait() &&
                (received() != 0 || parts_.rib.has_waiting_input_of(slot_)) &&
                parts_.rib.import_profile(slot_).suits_any_thread();
}

// Once one UPDATE has not waited, none of the read's later ones does.
bool Neighbor::leave_to_a_job(Bytes body) {
  constexpr std::size_t longest_end_of_rib = 11;
  makes_jobs_ = makes_jobs_ && body.size() > longest_end_of_rib;
  if (makes_jobs_) parts_.rib.import_jobs().add(slot_, body);
  return makes_jobs_;
}

std::expected<void, Notification> Neighbor::import_waiting_updates(Instant now) {
  for (const auto& job : parts_.rib.import_jobs().take(slot_)) {
    if (auto imported = import_left(*job, {0, job->count()}, now); !imported) return imported;
  }
  return {};
}

std::expected<void, Notification> Neighbor::import_left(const ImportJob& job, ImportJob::Left left,
                                                        Instant now) {
  for (std::size_t number = left.first; number < left.end; ++number) {
    if (auto imported = import_update(job.body(number), now); !imported) return imported;
  }
  return commit_input();
}

void Neighbor::start_import(ImportJob& job) {
  const ImportProfile& profile = parts_.rib.import_profile(slot_);
  if (!profile.suits_any_thread()) {  // since a reload
    job.leave_all();
    return;
  }
  parts_.host.start_job([&job, &profile, &terms = session_.established()->agreement](Buffer&) {
    job.prepare(profile, terms.dialect, terms.families);
  });
}

void Neighbor::finish_import(ImportJob& job, Instant now) {
  for (const ImportJob::Left left : job.left()) {
    if (!is_established()) break;
    const auto imported =
        job.commit_part(may_wait()) ? import_left(job, left, now) : table_is_full();
    if (!imported) session_.reset(imported.error(), now);
  }
  parts_.rib.exporter().forget_event();
  disable_if_told_to(now);
}

bool Neighbor::commit_routes() {
  Rib& rib = parts_.rib;
  const bool had_room = rib.importer().commit(slot_, may_wait());
  if (const std::size_t waiting = rib.intake().prefixes_of(slot_);
      waiting != 0 && may_pass_a_limit(waiting))
    rib.installer().store_whole_intake();
  return had_room;
}

bool Neighbor::may_pass_a_limit(std::size_t more_prefixes) const {
  const auto passes_limit_of = [&](Family family) {
    const std::optional<std::uint32_t> limit = config_.max_prefixes_of[family];
    return limit && received_of(family) + more_prefixes > *limit;
  };
  return config_.max_origins || received() + more_prefixes > prefix_limit(config_) ||
         std::ranges::any_of(all_families, passes_limit_of);
}

}  // namespace kestrel
