#include "neighbors/speaker.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench {
namespace {

// Long, so that a busy router is timed and not dropped. A router may ask for less.
constexpr std::uint16_t offered_hold_time = 600;

bool receive_all(int socket, std::span<std::uint8_t> bytes) {
  return bytes.empty() ||
         recv(socket, bytes.data(), bytes.size(), MSG_WAITALL) == std::ssize(bytes);
}

// Returns the start of a message that is not complete yet.
template <typename Use>
Bytes for_each_update(Bytes input, const Use& use) {
  while (input.size() >= header_size) {
    const std::size_t size = message_size(input);
    if (size < header_size || size > max_message_size) {
      throw std::runtime_error{fmt::format("the router sent a message of {} bytes", size)};
    }
    if (size > input.size()) break;
    if (message_type(input) == MessageType::update) {
      use(input.first(size));
    } else if (message_type(input) == MessageType::notification) {
      const Bytes codes = input.first(size).subspan(header_size);
      throw std::runtime_error{
          fmt::format("the router sent NOTIFICATION {}", fmt::join(codes, "/"))};
    }
    input = input.subspan(size);
  }
  return input;
}

}  // namespace

bool send_all(int socket, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0) return false;
    bytes = bytes.subspan(sent);
  }
  return true;
}

bool Speaker::dial() {
  const Family family = transport(families_);
  socket_ = FileDescriptor{
      checked(::socket(socket_domain(family), SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
  set_option(socket(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket(), IPPROTO_IP, IP_FREEBIND, 1);
  set_option(socket(), SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 5});
  if (is_slow()) set_option(socket(), SOL_SOCKET, SO_RCVBUF, 128 * 1024);
  const SocketAddress local{{peer_.host.address(family), 0}};
  const SocketAddress router{{peer_.router.address(family), bgp_port}};
  checked(bind(socket(), local.get(), local.size), "bind");
  return connect(socket(), router.get(), router.size) == 0;
}

bool Speaker::await(MessageType type, Stream& message) const {
  message.resize(header_size);
  if (!receive_all(socket(), message) || message_type(message) != type) return false;
  message.resize(std::max(message_size(message), header_size));
  return receive_all(socket(), std::span{message}.subspan(header_size));
}

bool Speaker::open(const Expectation& expectation) {
  Stream open;
  Stream keepalive;
  if (!dial() ||
      !send_all(socket(), open_message(peer_.asn, peer_.host.id(), families_, offered_hold_time)) ||
      !await(MessageType::open, open) || !await(MessageType::keepalive, keepalive)) {
    close();
    return false;
  }
  Reader fields{open};
  fields.take(header_size + 3);
  keepalive_interval_ = std::chrono::milliseconds{std::min(fields.u16(), offered_hold_time) * 334};
  if (peer_.receives()) ledger_.emplace(expectation);
  const Time now = Clock::now();
  tally_ = {.established = now, .last_heard = now};
  next_keepalive_ = now + keepalive_interval_;
  send(keepalive_message());
  return true;
}

void Speaker::close() {
  shutdown(socket(), SHUT_RDWR);  // wakes a sender that is blocked
  const std::scoped_lock lock{sending_};
  socket_ = {};
  partial_.clear();
  backlog_.clear();
  ledger_.reset();
}

void Speaker::send(Bytes messages) {
  const std::scoped_lock lock{sending_};
  send_all(socket(), messages);  // the reader reports a lost connection
}

void Speaker::tick(Time now) {
  allowance_ = bytes_a_tick_;
  if (now < next_keepalive_) return;
  const std::unique_lock lock{sending_, std::try_to_lock};
  pollfd room{.fd = socket(), .events = POLLOUT};
  if (lock && poll(&room, 1, 0) == 1) send_all(socket(), keepalive_message());
  next_keepalive_ = now + keepalive_interval_;
}

void Speaker::read(Stream& scratch, std::vector<Change>& changes, Tape& tape) {
  const std::size_t kept = partial_.size();
  std::ranges::copy(partial_, scratch.begin());
  const ssize_t size =
      recv(socket(), &scratch[kept], std::min(scratch.size() - kept, allowance_), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) {
    tally_.fault = "the router closed the session";
    return;
  }
  const Time now = Clock::now();
  tally_.worst_lateness =
      std::max(tally_.worst_lateness, now - tally_.last_heard - keepalive_interval_);
  tally_.last_heard = now;
  tally_.bytes += size;
  allowance_ -= size;
  if (!checks_) return;
  try {
    changes.clear();
    const Bytes rest = for_each_update(Bytes{scratch}.first(kept + size), [&](Bytes update) {
      ++tally_.updates;
      if (peer_.client) {
        tape.record(update, now, backlog_);
      } else {
        decode_update(update, additions(), changes);
      }
    });
    partial_.assign(rest.begin(), rest.end());
    if (ledger_) {
      ledger_->receive(changes, now);
    } else if (!changes.empty()) {
      tally_.fault = "the router leaked " + to_string(changes.front().key) + " to a feed";
    }
  } catch (const std::runtime_error& error) {
    tally_.fault = error.what();
  }
}

void Speaker::check_backlog(const Tape& tape, std::vector<Change>& changes) {
  try {
    for (const Tape::Stretch& stretch : std::exchange(backlog_, {})) {
      changes.clear();
      for_each_update(tape.play(stretch),
                      [&](Bytes update) { decode_update(update, additions(), changes); });
      if (ledger_) ledger_->receive(changes, stretch.time);
    }
  } catch (const std::runtime_error& error) {
    tally_.fault = error.what();
  }
}

Additions Speaker::additions() const {
  if (peer_.client) return {.client_asn = peer_.asn};
  return {.own_as = !peer_.internal(), .tag = peer_.tag};
}

}  // namespace kestrel::bench
