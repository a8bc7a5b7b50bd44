#pragma once

#include "shell/config_file/rpki_file.hpp"
#include "shell/io/file_job.hpp"
#include "shell/rpki/record_source.hpp"
#include "shell/rpki/roa_batch.hpp"

namespace kestrel::rpki {

RoaBatch batch_of(const std::shared_ptr<const config::RpkiRecords>& records);

// Delivers a file's records whenever they change or some expire. It polls, which also follows a
// file that is renamed into place, reached through a link or written by another host.
class FileWatch final : public RecordSource {
 public:
  FileWatch(EventLoop& loop, std::function<void(RoaBatch)> deliver,
            std::function<void()> found_nothing)
      : loop_{loop}, deliver_{std::move(deliver)}, found_nothing_{std::move(found_nothing)} {}

  // Looks at it at once, and then from time to time.
  void follow(std::shared_ptr<RpkiFile> file);
  // A reload has put these in force. Call follow() next.
  void note_in_force(std::shared_ptr<const config::RpkiRecords> records) {
    delivered_ = std::move(records);
  }
  [[nodiscard]] bool is_expected() const override { return is_expected_; }
  [[nodiscard]] bool lacks_memory() const { return error_ == lack_of_memory; }

  [[nodiscard]] auto delivered() const { return delivered_; }
  void restart(std::string reason) override;
  void refuse_batch() override;
  [[nodiscard]] bool is_up() const override { return delivered_ && error_.empty(); }
  [[nodiscard]] CacheStatus status() const override;

 private:
  struct Look;

  void start_look();
  void finish_look(const std::shared_ptr<Look>& look, FileJob::Outcome outcome);
  void take(Look look);
  void note_error(std::string error,
                  std::string_view consequence = "; its earlier records stay until they expire");
  void log(std::string_view text) const;

  EventLoop& loop_;
  std::function<void(RoaBatch)> deliver_;
  std::function<void()> found_nothing_;
  std::shared_ptr<RpkiFile> file_;
  std::shared_ptr<const config::RpkiRecords> delivered_;
  std::string error_;
  std::string skipped_;  // as last logged
  bool is_expected_ = false;
  EventLoop::Timer timer_{loop_, [this] { start_look(); }};
  std::weak_ptr<Look> stalled_;  // until the disk answers it
  std::optional<FileJob> reader_;
};

}  // namespace kestrel::rpki
