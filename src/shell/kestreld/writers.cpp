#include "shell/kestreld/writers.hpp"

#include <pthread.h>

#include "shell/io/control_group.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {
namespace {

constexpr int most_threads = 8;  // with the main one, which cannot feed more
constexpr std::int64_t least_memory_for_a_thread = 128 << 20;
constexpr std::size_t jobs_worth_a_thread = 4;

}  // namespace

void Writers::start(WriteJob job) {
  {
    const std::scoped_lock lock{mutex_};
    jobs_.push_back(std::move(job));
    ++unfinished_;
    if (jobs_.size() < jobs_worth_a_thread) return;
  }
  if (!std::exchange(has_added_threads_, true)) add_threads();
  has_jobs_.notify_one();
}

void Writers::finish() {
  std::unique_lock lock{mutex_};
  for (std::size_t job = 1; job < std::min(jobs_.size(), jobs_worth_a_thread); ++job)
    has_jobs_.notify_one();
  while (!jobs_.empty()) run_next(lock, scratch_);
  all_done_.wait(lock, [this] { return unfinished_ == 0; });
}

void Writers::add_threads() try {
  for (int count = std::min(usable_processors(), most_threads); count > 1; --count) {
    // Its stack is never given back, and sessions may need the room.
    if (memory_left(memory_use()) < least_memory_for_a_thread + memory_margin()) return;
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): finish() does what is left
}

void Writers::work(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "writer");
  Buffer scratch;
  std::unique_lock lock{mutex_};
  while (has_jobs_.wait(lock, stop, [this] { return !jobs_.empty(); })) run_next(lock, scratch);
}

void Writers::run_next(std::unique_lock<std::mutex>& lock, Buffer& scratch) {
  const WriteJob job = std::move(jobs_.front());
  jobs_.pop_front();
  lock.unlock();
  job(scratch);
  lock.lock();
  if (--unfinished_ == 0) all_done_.notify_one();
}

}  // namespace kestrel
