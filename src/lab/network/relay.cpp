#include "lab/network/relay.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <list>

#include "core/base/buffer.hpp"
#include "lab/network/packet_ring.hpp"
#include "lab/support/parallel.hpp"
#include "lab/support/wall_clock.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::lab {
namespace {

// Small buffers make a sender feel a slow link at once. They need segments to match.
constexpr int socket_buffer = 32 * 1024;
constexpr int segment_size = 8 * 1024;
constexpr std::size_t max_read = 64 * 1024;
constexpr std::size_t max_held = 1024 * 1024;
constexpr std::uint64_t reads_per_second = 50;  // when limited

FileDescriptor tcp_socket() {
  FileDescriptor socket = open_tcp_socket(Family::ipv4);
  set_option(socket.get(), SOL_SOCKET, SO_RCVBUF, socket_buffer);
  set_option(socket.get(), SOL_SOCKET, SO_SNDBUF, socket_buffer);
  set_option(socket.get(), IPPROTO_TCP, TCP_MAXSEG, segment_size);
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket.get(), SOL_SOCKET, SO_MARK, passed_mark);
  return socket;
}

// One direction of a connection.
class Flow {
 public:
  Flow(int from, int to, const std::atomic<std::uint64_t>& rate)
      : from_{from}, to_{to}, rate_{rate} {}

  // Moves what it can, and returns when to call it again if no socket gets ready before.
  Instant pump() {
    const Instant now = Clock::now();
    bool progress = true;
    while (progress && !finished()) {
      progress = receive(now);
      progress |= deliver();
    }
    return next_read_ > now ? next_read_ : never;
  }

  [[nodiscard]] bool finished() const { return broken_ || (closed_ && held_.empty()); }

 private:
  bool receive(Instant now) {
    const std::uint64_t rate = rate_;
    if (closed_ || now < next_read_ || held_.size() >= (rate == 0 ? max_held : max_read)) {
      return false;
    }
    const std::size_t wanted =
        rate == 0 ? max_read : std::clamp<std::size_t>(rate / reads_per_second, 1, max_read);
    static thread_local std::array<std::uint8_t, max_read> block;
    const auto count = recv(from_, block.data(), wanted, 0);
    if (count <= 0) {
      closed_ = count == 0 || errno != EAGAIN;
      return false;
    }
    held_.append(Bytes{block}.first(count));
    if (rate > 0) {
      next_read_ = now + as_duration(static_cast<double>(count) / static_cast<double>(rate));
    }
    return true;
  }

  bool deliver() {
    if (held_.empty()) return false;
    const auto count = send(to_, held_.data(), held_.size(), MSG_NOSIGNAL);
    if (count < 0) {
      broken_ = errno != EAGAIN;
      return false;
    }
    held_.drop_front(count);
    return true;
  }

  int from_;
  int to_;
  const std::atomic<std::uint64_t>& rate_;
  Buffer held_;
  Instant next_read_;
  bool closed_ = false;  // by the sender
  bool broken_ = false;
};

struct Connection {
  FileDescriptor caller;
  FileDescriptor callee;
  std::vector<Flow> flows;
  std::list<EventLoop::Watch> watches;
  std::optional<EventLoop::Timer> timer;
};

class Worker {
 public:
  Worker(const Relay::Settings& settings, FileDescriptor listener)
      : settings_{settings},
        listener_{std::move(listener)},
        watch_{loop_, listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_one(); }} {}

  void run(const std::stop_token& stop) {
    const std::stop_callback wake{stop, [this] { loop_.post([] {}); }};
    while (!stop.stop_requested()) loop_.run_once(never);
  }

 private:
  void accept_one() {
    SocketAddress from;
    SocketAddress to;
    FileDescriptor caller{
        accept4(listener_.get(), from.get(), &from.size, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!caller || getsockname(caller.get(), to.get(), &to.size) != 0) return;
    const Address source = from.endpoint().address;
    const Address target = to.endpoint().address;
    const auto& rates = settings_.bytes_per_second;
    if (!rates.contains({source, target})) return;

    FileDescriptor callee = tcp_socket();
    const SocketAddress local{{source, 0}};
    const SocketAddress onward{{target, settings_.onward_port}};
    if (!callee || bind(callee.get(), local.get(), local.size) != 0) return;
    if (!begin_connect(callee, onward)) return;

    const auto connection = connections_.emplace(connections_.end());
    connection->flows.emplace_back(caller.get(), callee.get(), rates.at({source, target}));
    connection->flows.emplace_back(callee.get(), caller.get(), rates.at({target, source}));
    for (const int socket : {caller.get(), callee.get()}) {
      connection->watches.emplace_back(loop_, socket, EPOLLIN | EPOLLOUT | EPOLLET,
                                       [this, connection](std::uint32_t) { pump(connection); });
    }
    connection->timer.emplace(loop_, [this, connection] { pump(connection); });
    connection->caller = std::move(caller);
    connection->callee = std::move(callee);
  }

  void pump(std::list<Connection>::iterator connection) {
    Instant next = never;
    for (Flow& flow : connection->flows) next = std::min(next, flow.pump());
    connection->timer->set(next);
    if (std::ranges::any_of(connection->flows, &Flow::finished)) connections_.erase(connection);
  }

  const Relay::Settings& settings_;
  EventLoop loop_;
  FileDescriptor listener_;
  EventLoop::Watch watch_;
  std::list<Connection> connections_;
};

}  // namespace

Relay::Relay(std::uint16_t port, std::uint16_t onward_port,
             const std::vector<Direction>& directions)
    : settings_{.port = port, .onward_port = onward_port} {
  for (const Direction& direction : directions) settings_.bytes_per_second[direction] = 0;
  constexpr std::size_t directions_per_thread = 200;
  const auto threads =
      std::min<std::size_t>(usable_cores(), 1 + directions.size() / directions_per_thread);
  while (threads_.size() < threads) {
    FileDescriptor listener = tcp_socket();
    set_option(listener.get(), SOL_SOCKET, SO_REUSEPORT, 1);
    const SocketAddress any{{Address{}, port}};
    checked(bind(listener.get(), any.get(), any.size), "binding the relay");
    checked(listen(listener.get(), SOMAXCONN), "listen");
    threads_.emplace_back(
        [this, listener = std::move(listener)](const std::stop_token& stop) mutable {
          Worker{settings_, std::move(listener)}.run(stop);
        });
  }
}

}  // namespace kestrel::lab
