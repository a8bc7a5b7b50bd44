#include "shell/monitor/record_spool.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/xattr.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <optional>
#include <sstream>

#include "core/base/file_descriptor.hpp"
#include "shell/io/memory.hpp"

namespace kestrel::monitor {
namespace {

constexpr std::size_t most_waiting_bytes = 256 << 20;
constexpr std::size_t bytes_always_held = 1 << 20;
constexpr Seconds longest_closing{2};

// The process before this one may have begun a file in the same second.
const auto process_start = std::chrono::system_clock::now();

// The log gives way well before sessions have to. It takes no more than a margin's worth, since
// under a resource limit the heap that it frees cannot hold the table's arrays.
bool has_room_beside(std::size_t waiting_bytes) {
  return waiting_bytes < bytes_always_held ||
         (waiting_bytes < std::min<std::size_t>(most_waiting_bytes, memory_margin()) &&
          memory_left(memory_use()) > 2 * memory_margin());
}

// The file is opened for each batch, so others may move or delete it. Its name is then never used
// again, or the next move would overwrite it.
class CurrentFile {
 public:
  FileDescriptor open_for(const RecordSpool::Batch& batch) {
    constexpr int flags = O_WRONLY | O_APPEND | O_CLOEXEC;
    if (batch.period == period_) {
      FileDescriptor file{open(path_.c_str(), flags)};
      if (file || errno != ENOENT) return file;
    }
    period_ = batch.period;
    path_ = batch.folder / new_name(batch.folder, batch.unix_time);
    return FileDescriptor{open(path_.c_str(), flags | O_CREAT, 0666)};
  }

 private:
  // After its first record and not its period, so that after a crash nothing is added behind a
  // torn record.
  std::string new_name(const std::filesystem::path& folder, Seconds time) {
    recall_latest(folder);
    const std::string serial = time > latest_ ? "" : fmt::format("_{:06}", ++serial_);
    if (time > latest_) std::tie(latest_, serial_) = std::pair{time, 0};
    const std::string latest = fmt::format("{} {}", latest_.count(), serial_);
    setxattr(folder.c_str(), latest_attribute, latest.data(), latest.size(), 0);
    return fmt::format("updates.{:%Y%m%d.%H%M%S}{}.mrt", fmt::gmtime(std::time_t{time.count()}),
                       serial);
  }

  // The clock may have been set back since an earlier process, whose files may be gone.
  void recall_latest(const std::filesystem::path& folder) {
    std::array<char, 48> text{};
    getxattr(folder.c_str(), latest_attribute, text.data(), text.size() - 1);
    std::int64_t second = 0;
    std::int64_t serial = 0;
    std::istringstream{text.data()} >> second >> serial;
    if (std::pair{Seconds{second}, serial} > std::pair{latest_, serial_})
      std::tie(latest_, serial_) = std::pair{Seconds{second}, serial};
  }

  static constexpr const char* latest_attribute = "user.kestrel.latest_mrt";

  std::optional<std::uint64_t> period_;
  std::filesystem::path path_;
  Seconds latest_ = std::chrono::floor<Seconds>(process_start.time_since_epoch());
  // Above all that an earlier process has used in that second, as a file takes over a microsecond.
  std::int64_t serial_ =
      (process_start.time_since_epoch() - latest_) / std::chrono::microseconds{1};
};

// Returns what went wrong, or null.
const char* append(const FileDescriptor& file, Bytes bytes) {
  if (!file) return strerrordesc_np(errno);
  const off_t start = lseek(file.get(), 0, SEEK_END);
  while (!bytes.empty()) {
    const ssize_t count = write(file.get(), bytes.data(), bytes.size());
    if (count < 0) {
      const char* trouble = strerrordesc_np(errno);
      std::ignore = ftruncate(file.get(), start);  // half a record would hide all later ones
      return trouble;
    }
    bytes = bytes.subspan(count);
  }
  return nullptr;
}

}  // namespace

void wait_for_an_unused_second() {
  std::this_thread::sleep_for(std::min<Duration>(std::chrono::ceil<Seconds>(process_start) +
                                                     Milliseconds{2} -
                                                     std::chrono::system_clock::now(),
                                                 Seconds{1}));
}

struct RecordSpool::Shared {
  void run() {
    sigset_t too_large{};
    sigaddset(&too_large, SIGXFSZ);
    pthread_sigmask(SIG_BLOCK, &too_large, nullptr);
    CurrentFile file;
    std::unique_lock lock{mutex};
    while (true) {
      changed.wait(lock, [&] { return !batches.empty() || is_closed; });
      if (is_closed) return;
      const Batch& batch = batches.front();
      write_began = Clock::now();
      lock.unlock();
      const char* trouble = append(file.open_for(batch), batch.bytes.bytes());
      lock.lock();
      (trouble != nullptr ? status.lost : status.written) += batch.records;
      status.waiting_bytes -= batch.bytes.size();
      batches.pop_front();
      write_began = never;
      if (trouble != nullptr) status.trouble = trouble;
      changed.notify_all();
    }
  }

  bool await_disk(std::unique_lock<std::mutex>& lock, Instant since) {
    return changed.wait_for(lock, since + longest_closing - Clock::now(),
                            [&] { return batches.empty(); });
  }

  std::mutex mutex;  // never held during a write
  std::condition_variable changed;
  std::deque<Batch> batches;  // the first is being written
  Instant write_began = never;
  Status status;
  bool is_closed = false;
};

RecordSpool::RecordSpool() : shared_{std::make_shared<Shared>()}, thread_{&Shared::run, shared_} {
  pthread_setname_np(thread_.native_handle(), "mrt");
}

RecordSpool::~RecordSpool() {
  if (thread_.joinable()) close();
}

void RecordSpool::add(Batch batch) {
  const bool has_room = has_room_beside(status().waiting_bytes);
  const std::scoped_lock lock{shared_->mutex};
  if (has_room) {
    shared_->status.waiting_bytes += batch.bytes.size();
    shared_->batches.push_back(std::move(batch));
    shared_->changed.notify_all();
  } else {
    shared_->status.lost += batch.records;
    shared_->status.trouble = "the disk is too slow";
  }
}

void RecordSpool::drop_backlog() {
  const std::scoped_lock lock{shared_->mutex};
  Status& status = shared_->status;
  for (auto& batches = shared_->batches;
       batches.size() > 1 &&
       status.waiting_bytes - batches.back().bytes.size() >= bytes_always_held;
       batches.pop_back()) {
    status.lost += batches.back().records;
    status.waiting_bytes -= batches.back().bytes.size();
    status.trouble = "the disk is too slow";
  }
}

void RecordSpool::flush() {
  std::unique_lock lock{shared_->mutex};
  shared_->await_disk(lock, std::min(Clock::now(), shared_->write_began));
}

void RecordSpool::close() {
  std::unique_lock lock{shared_->mutex};
  const bool is_done = shared_->await_disk(lock, Clock::now());
  for (const Batch& batch : shared_->batches) shared_->status.lost += batch.records;
  if (!is_done) shared_->status.trouble = "the disk is too slow";
  shared_->is_closed = true;
  shared_->changed.notify_all();
  lock.unlock();
  is_done ? thread_.join() : thread_.detach();
}

RecordSpool::Status RecordSpool::status() const {
  const std::scoped_lock lock{shared_->mutex};
  return shared_->status;
}

}  // namespace kestrel::monitor
