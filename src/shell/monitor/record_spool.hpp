#pragma once

#include <filesystem>
#include <memory>
#include <thread>

#include "core/base/buffer.hpp"
#include "core/base/time.hpp"
#include "shell/io/expendable.hpp"

namespace kestrel::monitor {

// A file that is begun in the process's first second has a suffix. This spares it that.
void wait_for_an_unused_second();

// Appends records to files on a thread of its own. Its caller never waits for the disk: what cannot
// be held or written is counted as lost. A file only ever grows by whole records.
class RecordSpool {
 public:
  struct Batch {
    std::filesystem::path folder;
    Seconds unix_time{};       // of its first record
    std::uint64_t period = 0;  // batches share a file only if this is equal
    Buffer bytes;
    std::size_t records = 0;
  };
  struct Status {
    std::uint64_t written = 0;  // records
    std::uint64_t lost = 0;
    const char* trouble = "";  // why the last were lost
    std::size_t waiting_bytes = 0;
  };

  // Throws std::system_error if there is no thread for it.
  RecordSpool();
  RecordSpool(const RecordSpool&) = delete;
  RecordSpool& operator=(const RecordSpool&) = delete;
  RecordSpool(RecordSpool&&) = delete;
  RecordSpool& operator=(RecordSpool&&) = delete;
  ~RecordSpool();

  void add(Batch batch);
  // Waits briefly for the disk, unless that has stalled already.
  void flush();
  // Before the program ends: waits briefly for the disk, and counts the rest as lost.
  void close();
  [[nodiscard]] Status status() const;

 private:
  struct Shared;

  void drop_backlog();

  std::shared_ptr<Shared> shared_;  // the thread may outlive us, stuck in a write
  std::thread thread_;
  Expendable backlog_{[this] { drop_backlog(); }};
};

}  // namespace kestrel::monitor
