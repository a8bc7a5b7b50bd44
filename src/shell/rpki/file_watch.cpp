#include "shell/rpki/file_watch.hpp"

#include <fmt/core.h>

#include <utility>

#include "shell/io/log.hpp"

namespace kestrel::rpki {
namespace {

constexpr Duration shortest_pause = Seconds{1};
constexpr Duration longest_pause = Seconds{15};
constexpr const char* stalled_disk = "its disk does not answer";

}  // namespace

RoaBatch batch_of(const std::shared_ptr<const config::RpkiRecords>& records) {
  RoaBatch batch{.replaces_all = true, .aspas = aspas_in(*records), .dated = records};
  batch.changes.reserve(records->roas.size());
  for (const auto& roa : records->roas) batch.changes.push_back({roa.record});
  return batch;
}

struct FileWatch::Look {
  Instant start = Clock::now();
  RpkiFile::Reading reading;
  std::optional<RoaBatch> news;
};

void FileWatch::follow(std::shared_ptr<RpkiFile> file) {
  file_ = std::move(file);
  is_expected_ = true;
  stalled_.reset();
  start_look();
}

void FileWatch::restart(std::string reason) {
  delivered_.reset();
  note_error(std::move(reason));
}

void FileWatch::refuse_batch() {
  restart(lack_of_memory);
  if (!reader_) timer_.set(Clock::now() + longest_pause);
}

CacheStatus FileWatch::status() const {
  return {.name = file_->path(),
          .is_up = is_up(),
          .state = is_up() ? "synchronized" : "idle",
          .last_error = error_};
}

void FileWatch::start_look() {
  timer_.set(never);
  const auto look = std::make_shared<Look>();
  // Records go on expiring while the disk is stalled, and no further thread gets stuck on it.
  const auto read = [look, file = file_, known = delivered_, is_stalled = !stalled_.expired()] {
    look->reading = is_stalled ? file->recall() : file->read();
    if (is_stalled) look->reading.error = stalled_disk;
    if (look->reading.records != known) look->news = batch_of(look->reading.records);
  };
  reader_.emplace(loop_, read, std::bind_front(&FileWatch::finish_look, this, look));
}

void FileWatch::finish_look(const std::shared_ptr<Look>& look, FileJob::Outcome outcome) {
  reader_.reset();
  is_expected_ = false;
  const bool has_stalled = outcome == std::unexpected{FileJob::Failure::stalled};
  if (has_stalled) stalled_ = look;
  take(outcome ? std::move(*look)
               : Look{look->start, {nullptr, has_stalled ? stalled_disk : lack_of_memory}});
}

void FileWatch::take(Look look) {
  // In a large file that nobody renews, some records expire every second.
  const Instant now = Clock::now();
  const Duration pause =
      std::clamp<Duration>(200 * (now - look.start), shortest_pause, longest_pause);
  const bool was_costly = look.news || look.reading.error == lack_of_memory;
  timer_.set(now + (was_costly ? pause : shortest_pause));
  if (look.reading.error.empty() && look.reading.is_outdated) {
    note_error(RpkiFile::outdated, "; its validator may have stopped");
  } else {
    note_error(std::move(look.reading.error));
  }
  if (const auto& records = look.reading.records; records && records->skipped != skipped_) {
    skipped_ = records->skipped;
    if (!skipped_.empty()) log(skipped_);
  }
  if (!look.news) {
    found_nothing_();
    return;
  }
  delivered_ = std::move(look.reading.records);
  log("read " + describe(*look.news));
  deliver_(std::move(*look.news));
}

void FileWatch::note_error(std::string error, std::string_view consequence) {
  if (!error.empty() && error != error_) log(error + std::string{consequence});
  error_ = std::move(error);
}

void FileWatch::log(std::string_view text) const {
  log_line(fmt::format("rpki file {}: {}", file_->path().string(), text));
}

}  // namespace kestrel::rpki
