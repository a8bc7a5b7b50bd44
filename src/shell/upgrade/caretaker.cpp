#include "shell/upgrade/caretaker.hpp"

#include <sys/socket.h>

#include <condition_variable>

#include "shell/io/tcp.hpp"

namespace kestrel::upgrade {
namespace {

constexpr Duration interval = Seconds{1};  // the least of RFC 4271 §4.4, which suits any hold time

Bytes keepalive() {
  static const auto message = [] {
    std::array<std::uint8_t, header_size> bytes{};
    write_header(MessageType::keepalive, header_size, bytes.data());
    return bytes;
  }();
  return message;
}

void send_more(const Socket& socket) {
  Bytes bytes = still_unsent(socket);
  if (bytes.empty() && socket.hold_time != Duration{}) bytes = keepalive();
  send(socket.descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace

Bytes still_unsent(const Socket& socket) {
  const std::uint64_t sent = bytes_written(socket.descriptor) - socket.written;
  if (sent <= socket.unsent.size()) return socket.unsent.bytes().subspan(sent);
  return keepalive().subspan((sent - socket.unsent.size() - 1) % header_size + 1);
}

void send_signs_of_life(std::span<const Socket> sockets) {
  std::ranges::for_each(sockets, send_more);
}

Caretaker::Caretaker(std::span<const Socket> sockets, Instant frozen_at) : sockets_{sockets} {
  send_now();
  thread_ = std::jthread{[this, frozen_at](const std::stop_token& stop) { run(stop, frozen_at); }};
}

void Caretaker::send_now() {
  const std::scoped_lock lock{sending_};
  send_signs_of_life(sockets_);
}

void Caretaker::run(const std::stop_token& stop, Instant frozen_at) {
  std::condition_variable_any alarm;
  for (std::unique_lock lock{sending_};;) {
    const Instant due = frozen_at + ((Clock::now() - frozen_at) / interval + 1) * interval;
    if (alarm.wait_until(lock, stop, due, [&] { return stop.stop_requested(); })) return;
    send_signs_of_life(sockets_);
  }
}

}  // namespace kestrel::upgrade
