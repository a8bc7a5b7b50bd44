#include "shell/monitor/bmp_collector.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::monitor::bmp {
namespace {

constexpr Duration first_back_off = Seconds{1};
constexpr Duration longest_back_off = Seconds{30};
constexpr int most_unsent_bytes = 64 << 10;  // what waits in the kernel can no longer collapse

}  // namespace

Collector::Collector(EventLoop& loop, Router& router, const Endpoint& endpoint, bool after_policy)
    : loop_{loop},
      router_{router},
      endpoint_{endpoint},
      after_policy_{after_policy},
      timer_{loop, [this] { on_timer(); }},
      look_{loop, [this] { on_timer(); }},
      check_{loop, [this] { check_reader(); }} {
  timer_.set(Clock::now());
}

Collector::~Collector() {
  if (!feed_) return;
  encode_termination(output_);
  send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
}

void Collector::on_timer() {
  if (!feed_) {
    dial();
  } else if (feed_->has_fallen_behind()) {
    fail("it fell too far behind");
  } else {
    has_more_ = true;
    write();
  }
}

void Collector::dial() {
  socket_ = open_tcp_socket(endpoint_.address.family());
  if (!socket_ || !begin_connect(socket_, SocketAddress{endpoint_})) {
    fail(error_text());
    return;
  }
  set_option(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, most_unsent_bytes);
  notice_silent_loss(socket_);  // until it has answered
  watch_.emplace(loop_, socket_.get(), EPOLLOUT, std::bind_front(&Collector::on_ready, this));
}

// A collector says nothing, so reading only finds out whether the connection has ended.
void Collector::on_ready(std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0) {
    std::array<char, 4096> ignored;
    const ssize_t count = recv(socket_.get(), ignored.data(), ignored.size(), 0);
    if (count == 0 || (count < 0 && errno != EAGAIN)) {
      fail(count == 0 ? "it closed the connection" : error_text());
      return;
    }
  }
  if (!feed_) start_feed();
  if (!feed_->has_fallen_behind()) write();
}

void Collector::start_feed() {
  log("connected");
  connected_at_ = Clock::now();
  last_error_.clear();
  reader_.emplace(socket_.get());  // BMP has no keepalive of its own
  check_.set(connected_at_ + ReaderWatch::interval);
  encode_initiation(to_string(router_.config().id), output_);
  // The news comes from the middle of table work, so the writing waits for the loop.
  feed_.emplace(router_, after_policy_, [this] { timer_.set(Instant{}); });
  has_more_ = true;
}

void Collector::write() {
  if (output_.empty() && has_more_) {
    const Instant now = Clock::now();
    has_more_ = feed_->fill(now, output_);
    if (!has_more_) look_.set(feed_->next_look(now));
  }
  if (!output_.empty()) {
    const ssize_t count = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) {
      fail(error_text());
      return;
    }
    output_.drop_front(std::max<ssize_t>(count, 0));
    bytes_sent_ += std::max<ssize_t>(count, 0);
  }
  watch_->set_events(has_more_ || !output_.empty() ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void Collector::check_reader() {
  check_.set(Clock::now() + ReaderWatch::interval);
  if (reader_->is_lost()) fail("Connection timed out");
}

void Collector::fail(const std::string& reason) {
  if (std::exchange(last_error_, reason) != reason) log(reason);
  if (feed_ && Clock::now() - connected_at_ > longest_back_off) back_off_ = {};
  feed_.reset();
  look_.set(never);
  check_.set(never);
  watch_.reset();
  socket_ = {};
  output_ = {};
  back_off_ = std::clamp(2 * back_off_, first_back_off, longest_back_off);
  timer_.set(Clock::now() + back_off_);
}

void Collector::log(std::string_view text) const {
  log_line(fmt::format("bmp collector {}: {}", to_string(endpoint_), text));
}

}  // namespace kestrel::monitor::bmp
