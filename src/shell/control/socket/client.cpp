#include "shell/control/socket/client.hpp"

#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "shell/io/memory.hpp"

namespace kestrel::control {
namespace {

constexpr Seconds request_wait{30};

std::size_t begin_frame(FrameKind kind, std::string& out) {
  out.append(frame_header_size, static_cast<char>(kind));
  return out.size();
}

void end_frame(std::size_t payload_start, std::string& out) {
  boost::endian::store_little_u32(reinterpret_cast<std::uint8_t*>(out.data()) + payload_start - 4,
                                  out.size() - payload_start);
}

void append_frame(FrameKind kind, std::string_view payload, std::string& out) {
  const std::size_t start = begin_frame(kind, out);
  out += payload;
  end_frame(start, out);
}

}  // namespace

Client::Client(EventLoop& loop, FileDescriptor socket, const Handler& handler,
               std::function<void(Client&)> on_finished)
    : socket_{std::move(socket)},
      handler_{handler},
      on_finished_{std::move(on_finished)},
      watch_{loop, socket_.get(), EPOLLIN, [this](std::uint32_t events) { take_turn(events); }},
      timer_{loop, [this] { await_room(); }} {
  timer_.set(stalled_since_ + request_wait);
}

// A Unix socket stops being writable long before a write to it is short.
void Client::await_room() {
  stalled_since_ = std::min(stalled_since_, Clock::now());
  watch_.set_events(EPOLLOUT);
}

void Client::take_turn(std::uint32_t events) {
  const bool has_hung_up = (events & (EPOLLHUP | EPOLLERR)) != 0 && (answer_ || has_ended_);
  if ((has_hung_up && !is_committed_) || !advance()) std::exchange(on_finished_, {})(*this);
}

bool Client::advance() {
  const Instant now = Clock::now();
  const auto fail = [this](const std::exception& error) {
    std::string{}.swap(input_);
    std::string{}.swap(output_);
    end_with(FrameKind::failure, error.what());
  };
  try {
    if (!answer_ && !has_ended_ && !read_request(now)) return false;
    if (upload_ && !read_upload(now)) return false;
    if (upload_ && upload_->unread.size() < Upload::part_size) return true;
    if (answer_ && output_.empty()) produce(now);
  } catch (const std::runtime_error& error) {
    fail(error);
  } catch (const nlohmann::json::exception& error) {
    fail(error);  // a fault in wording an answer must not cost the sessions
  }
  // A client may write all of its input before it reads, so even a failure waits for that.
  if (upload_) {
    (has_ended_ ? upload_->unread : output_).clear();  // the output can only be a heartbeat
    stalled_since_ = now;
    timer_.set(now + request_wait);
    return true;
  }
  return (!answer_ && !has_ended_) || send(now);
}

bool Client::read_request(Instant now) {
  std::array<char, 16 << 10> block;
  const ssize_t count = recv(socket_.get(), block.data(), block.size(), 0);
  if (count < 0 && errno != EAGAIN) return false;
  const std::string_view bytes{block.data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0))};
  const std::size_t end = bytes.find('\n');
  run_or_refuse([&] { input_ += bytes.substr(0, end); });
  if (input_.size() > largest_request) {
    throw CommandError{"a request may have at most {} MiB", largest_request >> 20};
  }
  if (end == std::string_view::npos && count != 0) {
    if (now < stalled_since_ + request_wait) return true;
    throw CommandError{"no whole request arrived in {} s", request_wait.count()};
  }
  std::optional<Request> request;
  run_or_refuse([&] { request.emplace(std::exchange(input_, {})); });
  request->wake = [this] {
    resume_at_ = {};  // in case a slice is still on its way out
    await_room();
  };
  request->socket = socket_.get();
  request->commit = [this] { is_committed_ = true; };
  answer_ = handler_(*request);
  if (request->taken_input) {
    upload_ = request->taken_input;
    upload_->unread.reserve(std::min(upload_->missing, Upload::part_size));
    if (end != std::string_view::npos) upload_->unread += bytes.substr(end + 1, upload_->missing);
    upload_->missing -= upload_->unread.size();
    upload_size_ = *request->input_size;
  }
  return true;
}

bool Client::read_upload(Instant now) {
  auto& [unread, missing] = *upload_;
  if (const std::size_t wanted = std::min(missing, Upload::part_size - unread.size()); wanted > 0) {
    std::array<char, 64 << 10> block;
    const ssize_t count = recv(socket_.get(), block.data(), std::min(block.size(), wanted), 0);
    if (count < 0 && errno != EAGAIN) return false;
    if (count == 0 || now >= stalled_since_ + request_wait) {
      const std::size_t arrived = upload_size_ - missing;
      upload_.reset();
      throw CommandError{"only {} of the input's {} bytes arrived", arrived, upload_size_};
    }
    unread.append(block.data(), std::max<ssize_t>(count, 0));
    missing -= std::max<ssize_t>(count, 0);
  }
  if (missing == 0) upload_.reset();
  return true;
}

void Client::produce(Instant now) {
  const std::size_t start = begin_frame(FrameKind::output, output_);
  const Resume resume = answer_(output_, now);
  end_frame(start, output_);
  if (output_.size() == start && now < last_sent_ + heartbeat_interval) output_.clear();
  if (resume) {
    resume_at_ = *resume;
  } else {
    end_with(FrameKind::success, {});
  }
}

void Client::end_with(FrameKind kind, std::string_view message) {
  append_frame(kind, message, output_);
  answer_ = nullptr;
  is_committed_ = false;
  has_ended_ = true;
}

bool Client::send(Instant now) {
  if (!output_.empty()) {
    const ssize_t count =
        ::send(socket_.get(), output_.data() + sent_, output_.size() - sent_, MSG_NOSIGNAL);
    const bool has_no_reader = count < 0 && errno != EAGAIN;
    if (has_no_reader && !is_committed_) return false;
    sent_ = has_no_reader ? output_.size() : sent_ + std::max<ssize_t>(count, 0);
    last_sent_ = now;
  }
  if (sent_ == output_.size()) {
    if (has_ended_) return false;
    output_.clear();
    sent_ = 0;
  }
  const bool is_waiting = output_.empty() && resume_at_ > now;
  stalled_since_ = is_waiting ? never : now;
  watch_.set_events(is_waiting ? 0U : EPOLLOUT);
  timer_.set(is_waiting ? std::min(resume_at_, last_sent_ + heartbeat_interval) : never);
  return true;
}

void run_or_refuse(const std::function<void()>& work) {
  if (!run_if_memory_allows(work, /*builds_json=*/true))
    throw CommandError{"there is not enough memory for it"};
}

void send_last_frames(int socket, const std::expected<std::string, std::string>& answer) {
  std::string frames;
  if (answer) append_frame(FrameKind::output, *answer, frames);
  answer ? append_frame(FrameKind::success, {}, frames)
         : append_frame(FrameKind::failure, answer.error(), frames);
  send(socket, frames.data(), frames.size(), MSG_NOSIGNAL);
}

}  // namespace kestrel::control
