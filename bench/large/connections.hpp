#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "core/base/file_descriptor.hpp"
#include "held_routes.hpp"

namespace kestrel::bench::large {

using Messages = std::shared_ptr<const Buffer>;

// It redials for as long as it is wanted, and does not enforce the hold time.
struct Connection {
  void hang_up();
  void flush();
  [[nodiscard]] bool is_feeding() const {
    return !once_up.empty() || (!out.empty() && out.front()->size() > 200);
  }

  bool is_wanted = false;
  bool is_up = false;
  bool is_writable = false;
  FileDescriptor socket;
  Clock::time_point last_heard;
  Clock::time_point last_written;
  Clock::time_point next_call;
  std::deque<Messages> once_up;
  std::deque<Messages> out;
  std::size_t sent = 0;  // of the first of those
  std::vector<std::uint8_t> partial;
  std::vector<bool> has_probe = std::vector<bool>(most_probes);  // a reload may repeat one
  std::unique_ptr<HeldRoutes> routes;                            // if it is checked
};

// New prefixes at a steady rate, each timed at every receiver.
struct Probes {
  Clock::duration interval{};  // zero for none
  Clock::time_point next;
  std::uint32_t count = 0;
  std::vector<std::atomic<Clock::time_point>> sent_at{most_probes};  // blank if before the step
};

// A thread that serves every nth connection.
class Worker {
 public:
  // Since the start of a step.
  struct Counts {
    std::uint64_t bytes = 0;
    std::uint64_t updates = 0;
    std::uint64_t losses = 0;
    Clock::time_point last_update;
    Clock::duration longest_silence{};
    std::vector<Clock::duration> delays{};
  };

  Worker(const Setup& setup, std::span<Connection> all, Probes& probes, std::uint32_t number);

  // Meanwhile its counts, its connections and the probes may be used.
  [[nodiscard]] std::unique_lock<std::mutex> pause();

  Counts counts;

 private:
  void run(const std::stop_token& stop);
  void call(std::uint32_t session);
  bool read(std::uint32_t session);
  void take(std::uint32_t session, Bytes message);
  void send_probe();
  void tend();

  const Setup& setup_;
  std::span<Connection> all_;
  Probes& probes_;
  std::uint32_t number_;
  FileDescriptor epoll_;
  std::vector<std::uint8_t> input_;
  std::mutex mutex_;
  std::atomic<bool> is_awaited_ = false;  // a mutex is not fair
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace kestrel::bench::large
