#include "shell/kestreld/closing_sockets.hpp"

#include "shell/io/tcp.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

constexpr Duration time_to_close = Seconds{1};
constexpr Duration check_interval = Milliseconds{250};
constexpr std::size_t bytes_discarded_at_once = 64 << 10;

}  // namespace

void ClosingSockets::add(ConnectionId id, FileDescriptor descriptor, Buffer last_bytes,
                         Duration patience, std::size_t most) {
  const Instant now = Clock::now();
  if (sockets_.empty()) timer_.set(now + time_to_close);
  const auto socket = sockets_.emplace(sockets_.end(), id, std::move(descriptor),
                                       std::move(last_bytes), now, patience);
  socket->watch.emplace(loop_, socket->descriptor.get(), EPOLLIN,
                        [this, socket](std::uint32_t events) { handle(socket, events); });
  send_more(*socket);
  if (sockets_.size() > most) reset(sockets_.begin());
}

// The next read reports any error.
void ClosingSockets::send_more(Socket& socket) {
  const int descriptor = socket.descriptor.get();
  Buffer& unsent = socket.unsent;
  if (!unsent.empty()) {
    const ssize_t sent = send(descriptor, unsent.data(), unsent.size(), MSG_NOSIGNAL);
    if (sent > 0) unsent.drop_front(sent);
  }
  if (unsent.empty()) shutdown(descriptor, SHUT_WR);
  socket.watch->set_events(unsent.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
}

void ClosingSockets::handle(Place socket, std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) send_more(*socket);
  const ssize_t count = recv(socket->descriptor.get(), nullptr, bytes_discarded_at_once, MSG_TRUNC);
  if (count == 0 || (count < 0 && errno != EAGAIN)) sockets_.erase(socket);
}

void ClosingSockets::give_up_some() {
  const Instant now = Clock::now();
  for (auto socket = sockets_.begin(); socket != sockets_.end();) {
    const Duration age = now - socket->since;
    const bool is_worth_waiting =
        age < time_to_close ||
        (age < socket->patience && is_answering(socket->descriptor.get(), time_to_close));
    socket = is_worth_waiting ? std::next(socket) : reset(socket);
  }
  if (!sockets_.empty()) timer_.set(now + check_interval);
}

// So that nothing stale is delivered when a cut heals.
ClosingSockets::Place ClosingSockets::reset(Place socket) {
  set_option(socket->descriptor.get(), SOL_SOCKET, SO_LINGER, linger{1, 0});
  return sockets_.erase(socket);
}

}  // namespace kestrel
