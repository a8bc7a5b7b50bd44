#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "core/session/host.hpp"

namespace kestrel {

// Threads that write to sockets beside the main one. Most of a large router's time is spent on
// copying the same bytes for each recipient (journal/writer-threads.md). They also prepare the
// import of many full tables. No thread is started until a round has several jobs, and none runs
// outside a round.
class Writers {
 public:
  Writers() = default;
  Writers(const Writers&) = delete;
  Writers& operator=(const Writers&) = delete;
  Writers(Writers&&) = delete;
  Writers& operator=(Writers&&) = delete;
  ~Writers() = default;

  void start(WriteJob job);
  // Helps with the jobs, until all are done.
  void finish();

 private:
  void add_threads();
  void work(const std::stop_token& stop);
  void run_next(std::unique_lock<std::mutex>& lock, Buffer& scratch);

  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::condition_variable all_done_;
  std::deque<WriteJob> jobs_;
  std::size_t unfinished_ = 0;
  Buffer scratch_;  // the main thread's
  bool has_added_threads_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel
