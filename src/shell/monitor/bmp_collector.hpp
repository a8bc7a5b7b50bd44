#pragma once

#include "shell/io/event_loop.hpp"
#include "shell/io/reader_watch.hpp"
#include "shell/monitor/bmp_feed.hpp"

namespace kestrel::monitor::bmp {

// Keeps a connection to one collector, and feeds it whenever its socket has room.
class Collector {
 public:
  Collector(EventLoop& loop, Router& router, const Endpoint& endpoint, bool after_policy);
  Collector(const Collector&) = delete;
  Collector& operator=(const Collector&) = delete;
  Collector(Collector&&) = delete;
  Collector& operator=(Collector&&) = delete;
  ~Collector();

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
  [[nodiscard]] bool is_after_policy() const { return after_policy_; }
  [[nodiscard]] bool is_connected() const { return feed_.has_value(); }
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  [[nodiscard]] const std::string& last_error() const { return last_error_; }

 private:
  void on_timer();
  void dial();
  void on_ready(std::uint32_t events);
  void start_feed();
  void write();
  void check_reader();
  void fail(const std::string& reason);
  void log(std::string_view text) const;

  EventLoop& loop_;
  Router& router_;
  Endpoint endpoint_;
  bool after_policy_;
  FileDescriptor socket_;
  std::optional<EventLoop::Watch> watch_;
  EventLoop::Timer timer_;
  EventLoop::Timer look_;  // for what the feed hears no news of
  EventLoop::Timer check_;
  std::optional<ReaderWatch> reader_;
  std::optional<Feed> feed_;
  Buffer output_;
  bool has_more_ = false;
  Duration back_off_{};
  Instant connected_at_;
  std::uint64_t bytes_sent_ = 0;
  std::string last_error_;
};

}  // namespace kestrel::monitor::bmp
