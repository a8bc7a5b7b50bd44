#include "connections.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bench::large {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t bytes_in_a_read = 128 << 10;

Messages made_by(const auto& append) {
  auto messages = std::make_shared<Buffer>();
  append(*messages);
  return messages;
}

}  // namespace

void Connection::hang_up() {
  socket = {};
  is_up = false;
  out.clear();
  sent = 0;
  partial.clear();
  if (routes) routes->clear();
}

void Connection::flush() {
  while (socket && is_writable && !out.empty()) {
    const Bytes rest = out.front()->bytes().subspan(sent);
    const ssize_t taken = send(socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    is_writable = taken >= 0;
    if (!is_writable) return;
    last_written = Clock::now();
    sent += taken;
    if (sent < out.front()->size()) continue;
    out.pop_front();
    sent = 0;
  }
}

Worker::Worker(const Setup& setup, std::span<Connection> all, Probes& probes, std::uint32_t number)
    : setup_{setup},
      all_{all},
      probes_{probes},
      number_{number},
      epoll_{checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")},
      input_(bytes_in_a_read + 0x10000) {}

std::unique_lock<std::mutex> Worker::pause() {
  is_awaited_ = true;
  std::unique_lock lock{mutex_};
  is_awaited_ = false;
  is_awaited_.notify_one();
  return lock;
}

void Worker::run(const std::stop_token& stop) {
  std::array<epoll_event, 64> events{};
  std::vector<std::uint32_t> readable;
  for (Clock::time_point next_tending; !stop.stop_requested(); is_awaited_.wait(true)) {
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), readable.empty() ? 2 : 0);
    const std::scoped_lock lock{mutex_};
    for (const epoll_event& event : std::span{events}.first(std::max(count, 0))) {
      const std::uint32_t session = event.data.u32;
      all_[session].is_writable |= (event.events & EPOLLOUT) != 0;
      all_[session].flush();
      if ((event.events & ~EPOLLOUT) != 0 && std::ranges::count(readable, session) == 0)
        readable.push_back(session);
    }
    std::erase_if(readable, [this](std::uint32_t session) { return !read(session); });
    if (setup_.prober() % setup_.threads == number_) send_probe();
    if (Clock::now() < next_tending) continue;
    next_tending = Clock::now() + 5ms;
    tend();
  }
}

void Worker::tend() {
  const Clock::time_point now = Clock::now();
  for (std::uint32_t session = number_; session < all_.size(); session += setup_.threads) {
    Connection& its = all_[session];
    if (its.is_wanted && !its.socket && now > its.next_call) call(session);
    for (; its.is_up && !its.once_up.empty(); its.once_up.pop_front())
      its.out.push_back(its.once_up.front());
    if (its.is_up && its.out.empty() && now > its.last_written + 2500ms)
      its.out.push_back(made_by(append_keepalive));
    its.flush();
  }
}

void Worker::call(std::uint32_t session) {
  Connection& its = all_[session];
  its.socket = FileDescriptor{
      checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")};
  set_option(its.socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  const SocketAddress local{{Address::ipv4(first_address + session), 0}};
  const SocketAddress router{{Address::ipv4(setup_.address_called_by(session)), 179}};
  checked(bind(its.socket.get(), local.get(), local.size), "bind");
  std::ignore = connect(its.socket.get(), router.get(), router.size);  // a read reports any failure
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u32 = session}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, its.socket.get(), &event), "epoll_ctl");
  its.is_writable = false;
  its.out = {made_by([&](Buffer& out) {
    append_open(out, setup_.sender(session), setup_.add_path && setup_.receives(session));
    append_keepalive(out);
  })};
}

// Returns whether there may be more.
bool Worker::read(std::uint32_t session) {
  Connection& its = all_[session];
  if (!its.socket) return false;
  std::ranges::copy(its.partial, input_.begin());
  const ssize_t size = recv(its.socket.get(), &input_[its.partial.size()], bytes_in_a_read, 0);
  if (size < 0 && errno == EAGAIN) return false;
  const Clock::time_point now = Clock::now();
  if (size <= 0) {
    counts.losses += its.is_up ? 1 : 0;
    its.hang_up();
    its.next_call = now + 500ms;
    return false;
  }
  if (its.is_up) counts.longest_silence = std::max(counts.longest_silence, now - its.last_heard);
  its.last_heard = now;
  counts.bytes += size;
  Bytes rest = Bytes{input_}.first(its.partial.size() + size);
  for (; rest.size() >= 19 && rest.size() >= load_big_u16(&rest[16]);
       rest = rest.subspan(load_big_u16(&rest[16])))
    take(session, rest.first(load_big_u16(&rest[16])));
  its.partial.assign(rest.begin(), rest.end());
  return size == bytes_in_a_read;
}

inline void Worker::take(std::uint32_t session, Bytes message) {
  Connection& its = all_[session];
  if (message[18] == 4 && !std::exchange(its.is_up, true) && session >= setup_.feeds) {
    its.out.push_back(
        made_by([&](Buffer& out) { append_end_of_rib(out, setup_.sender(session).is_ipv6); }));
  }
  if (message[18] != 2 || message.size() == 23) return;
  const Key last = key_of(load_big_u32(message.last(4).data()), message[message.size() - 5]);
  if (length_of(last) == 32 && is_probe(last)) {
    const std::uint32_t number = address_of(last) - first_probe;
    const Clock::time_point sent = probes_.sent_at[number];
    if (sent != Clock::time_point{} && !its.has_probe[number])
      counts.delays.push_back(its.last_heard - sent);
    its.has_probe[number] = true;
    return;
  }
  counts.last_update = its.last_heard;
  ++counts.updates;
  if (its.routes) its.routes->take(message);
}

void Worker::send_probe() {
  Connection& prober = all_.back();
  if (probes_.interval == 0s || Clock::now() < probes_.next || !prober.is_up) return;
  const std::uint32_t number = probes_.count++;
  const Route route{{first_asn + setup_.prober()}, {63000U << 16 | (number & 0xffff)}};
  probes_.sent_at.at(number) = Clock::now();
  probes_.next += probes_.interval;
  prober.out.push_back(made_by([&](Buffer& out) {
    append_updates(out, setup_.sender(setup_.prober()), &route,
                   std::array{key_of(first_probe + number, 32)});
  }));
  prober.flush();
}

}  // namespace kestrel::bench::large
