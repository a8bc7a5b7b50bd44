#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "neighbors/speaker.hpp"

namespace kestrel::bench {

// All the router's neighbors, and the threads that read for them.
class Crowd {
 public:
  static constexpr std::chrono::milliseconds tick{50};

  // One of the cores is left for sending.
  Crowd(const Workload& workload, const std::vector<Peer>& peers, std::size_t cores);
  Crowd(const Crowd&) = delete;
  Crowd& operator=(const Crowd&) = delete;

  [[nodiscard]] std::size_t size() const { return speakers_.size(); }
  [[nodiscard]] const Expectation& expectation() const { return expectation_; }

  bool open(std::size_t index);  // false if the router is not ready for it
  void close(std::size_t index);
  void send(std::size_t index, Bytes messages) { speakers_[index].send(messages); }
  // The threads no longer sleep. Waking one can take longer than a router needs for a change.
  void stay_awake() {
    for (Worker& worker : workers_) worker.sleeps = false;
  }
  // From now on, receivers should hold `route(id)` for each prefix, but for their `exceptions`.
  void expect(const std::function<Fingerprint(PrefixId)>& route,
              std::vector<Exceptions> exceptions = {});

  // Runs `use` on a speaker while its thread waits.
  template <typename Use>
  auto with(std::size_t index, const Use& use) {
    const std::scoped_lock lock{worker_of(index).mutex};
    return use(speakers_[index]);
  }

 private:
  struct Worker {
    std::mutex mutex;
    std::atomic<bool> sleeps = true;
    FileDescriptor epoll;
    std::vector<Speaker*> open;
    Tape tape;
    std::jthread thread;

    void run(const std::stop_token& stop);
    void watch(Speaker& speaker) const;
    bool check_one_backlog(std::vector<Change>& changes);
  };

  Worker& worker_of(std::size_t index) { return workers_[index % workers_.size()]; }

  Expectation expectation_;
  std::deque<Speaker> speakers_;
  std::deque<Worker> workers_;
};

}  // namespace kestrel::bench
