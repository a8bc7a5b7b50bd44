#pragma once

#include <expected>

#include "shell/control/request.hpp"
#include "shell/control/socket/protocol.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::control {

using Handler = std::function<Answer(Request&)>;

// The daemon's end of one control connection. It does one slice in each round of the loop.
class Client {
 public:
  // `on_finished` may destroy the client.
  Client(EventLoop& loop, FileDescriptor socket, const Handler& handler,
         std::function<void(Client&)> on_finished);

  // Since when the other end has neither sent its request nor taken output.
  [[nodiscard]] Instant stalled_since() const { return is_committed_ ? never : stalled_since_; }
  [[nodiscard]] Instant connected_at() const { return connected_at_; }
  [[nodiscard]] int descriptor() const { return socket_.get(); }

 private:
  // These return false once the connection is over.
  bool advance();
  bool read_request(Instant now);
  bool read_upload(Instant now);
  bool send(Instant now);

  void produce(Instant now);
  void end_with(FrameKind kind, std::string_view message);
  void await_room();
  void take_turn(std::uint32_t events);

  FileDescriptor socket_;
  const Handler& handler_;
  std::function<void(Client&)> on_finished_;
  EventLoop::Watch watch_;
  EventLoop::Timer timer_;
  std::string input_;
  std::shared_ptr<Upload> upload_;  // until its last byte has come
  std::size_t upload_size_ = 0;
  std::string output_;
  std::size_t sent_ = 0;
  Answer answer_;
  bool is_committed_ = false;  // until the answer ends
  bool has_ended_ = false;
  Instant resume_at_;
  Instant last_sent_ = Clock::now();
  Instant stalled_since_ = last_sent_;
  Instant connected_at_ = last_sent_;
};

// For a short answer, or a failure, on a connection that has no Client.
void send_last_frames(int socket, const std::expected<std::string, std::string>& answer);

// Throws CommandError if the work would take too much of the memory that is left.
void run_or_refuse(const std::function<void()>& work);

}  // namespace kestrel::control
