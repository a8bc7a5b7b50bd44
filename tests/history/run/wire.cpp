#include "run/wire.hpp"

#include "catalogs/writer.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <bit>

#include "model/bgp.hpp"

namespace history {
namespace {

// Small buffers, so that a slow or paused reader is soon felt by the sender.
constexpr std::size_t buffer_limit = 65'536;
constexpr int socket_buffer = 65'536;

using Greeting = std::array<std::uint8_t, 4>;  // to the far wire: the connection's number

// Accepted sockets inherit these from their listener.
void tune(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_IP, IP_TTL, 255);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, socket_buffer);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, socket_buffer);
}

}  // namespace

Wire::Wire(WireContext& context, SessionId session, bool is_internal)
    : context_{context}, session_{session}, is_internal_{is_internal} {
  for (const Side side : both_sides) {
    Descriptor& listener = directions_.at(side).listener;
    listener = is_far(side) ? context.hosts.bound_socket(SOCK_STREAM, session_port(session))
                            : context.network.bound_socket(session, other(side), SOCK_STREAM,
                                                           bgp_relay_port);
    tune(listener);
    must(listen(listener.get(), SOMAXCONN), "listen");
    watch(listener, 0, EPOLLIN);
  }
}

void Wire::service(int ready) {
  for (const Side side : both_sides) {
    if (directions_.at(side).listener.get() == ready) accept_from(side);
  }
  connections_.remove_if([&](Connection& connection) {
    for (const Side side : both_sides) {
      const End& end = connection.ends.at(side);
      if (end.socket.is_open() && (end.socket.get() == ready || end.lagging)) {
        read_from(connection, side);
      }
    }
    const bool may_dial = connection.number != 0 && !directions_[0].cut && !directions_[1].cut;
    for (const Side side : both_sides) {
      if (may_dial && !connection.ends.at(side).opened) dial(connection, side);
    }
    for (const Side side : both_sides) forward(connection, side);
    if (pass_on_close(connection)) return true;
    for (const Side side : both_sides) update_interest(connection, side);
    return false;
  });
}

void Wire::refill(Millis elapsed) {
  bool attention = false;
  for (Direction& direction : directions_) {
    direction.budget = direction.rate * elapsed / 1000;
    attention |= direction.rate != 0;
  }
  // A socket that is drained to its last byte wakes nobody, yet has caught up.
  for (const Connection& connection : connections_) {
    attention |= connection.ends[0].lagging || connection.ends[1].lagging;
  }
  if (attention) service();
}

void Wire::set_cut(Side from, bool cut) {
  if (is_far(from)) return;
  directions_.at(from).cut = cut;
  note({.kind = cut ? Kind::cut : Kind::restored, .side = from, .subject = session_});
  if (context_.drop_packets) {
    for (Connection& connection : connections_) set_dropping(connection, from, cut);
  }
  service();
}

void Wire::set_rate(Side from, std::int64_t bytes_per_second) {
  if (is_far(from)) return;
  directions_.at(from).rate = bytes_per_second;
  service();
}

void Wire::set_dropping(Connection& connection, Side side, bool dropping) {
  End& end = connection.ends.at(side);
  if (!end.socket.is_open() || std::exchange(end.dropping, dropping) == dropping) return;
  if (!dropping) {
    admit_incoming_data(end.socket);
    return;
  }
  if (!std::exchange(end.lagging, true)) note(event(Kind::lagging, connection, side));
  end.awaits_resend = true;
  drop_incoming_data(end.socket);
}

void Wire::reset() {
  if (is_far(0)) return;
  for (Connection& connection : connections_) {
    for (const Side side : both_sides) close(connection, side, Closer::fault);
  }
  connections_.clear();
}

void Wire::inject(Side from, ByteView update, const std::optional<Detour>& detour) {
  if (is_far(from)) return;
  for (Connection& connection : connections_) {
    End& end = connection.ends.at(from);
    if (end.end_of_updates == 0 || end.closed) continue;
    const bool by_name = detour && end.uses_catalogs && !end.detour;
    if (by_name) end.detour = detour;
    queue(connection, from, Kind::injected, by_name ? detour->name : update);
  }
  service();
}

void Wire::accept_from(Side side) {
  Descriptor socket{
      accept4(directions_.at(side).listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
  if (!socket.is_open() && (errno == EAGAIN || errno == ECONNABORTED)) return;
  must(socket.get(), "accept");
  Connection& connection = connections_.emplace_back(Connection{});
  End& end = connection.ends.at(side) = {.socket = std::move(socket), .opened = true};
  if (is_far(side)) return;
  // No other run of this recorder, and not the far wire, gives the same number.
  connection.number = (context_.hosts.earlier_runs * 1'000'000) + ++connections_made_;
  if (is_far(other(side))) {
    connection.number = (2 * connection.number) + side;
    const auto greeting = std::bit_cast<Greeting>(htonl(connection.number));
    end.waiting.assign(greeting.begin(), greeting.end());
    end.delivered = -std::ssize(greeting);
  }
  note(event(Kind::opened, connection, side));
}

void Wire::take_number(Connection& connection, Side side) {
  Bytes& received = connection.ends.at(side).partial;
  Greeting greeting{};
  if (received.size() < greeting.size()) return;
  std::copy_n(received.begin(), greeting.size(), greeting.begin());
  received.erase(received.begin(), received.begin() + greeting.size());
  connection.number = ntohl(std::bit_cast<std::uint32_t>(greeting));
}

void Wire::dial(Connection& connection, Side side) {
  End& end = connection.ends.at(side);
  const Hosts& hosts = context_.hosts;
  end.socket = is_far(side) ? hosts.socket(SOCK_STREAM)
                            : context_.network.bound_socket(session_, other(side), SOCK_STREAM, 0);
  end.opened = true;
  tune(end.socket);
  // The router believes that it is connected, so the kernel's back-off must not add to its wait.
  if (is_far(side)) set_option(end.socket, IPPROTO_TCP, TCP_SYNCNT, 1);
  const bool under_way =
      is_far(side)
          ? connect_to(end.socket, hosts.address_of(session_, side), session_port(session_))
          : connect_to(end.socket, address_of(session_, side), bgp_port);
  if (!under_way) close(connection, side, Closer::router);
  note(event(Kind::opened, connection, side));
}

void Wire::read_from(Connection& connection, Side side) {
  End& end = connection.ends.at(side);
  if (is_full(connection, side)) return;
  Bytes& block = context_.block;
  block.resize(buffer_limit);
  const auto size = recv(end.socket.get(), block.data(), block.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    close(connection, side, Closer::router);
    return;
  }
  if (size > 0) {
    end.awaits_resend = end.dropping;
    end.partial.insert(end.partial.end(), block.begin(), block.begin() + size);
    if (connection.number == 0) take_number(connection, side);
    take_messages(connection, side);
  }
  const bool lagging = end.awaits_resend || is_full(connection, side) || (end.lagging && size > 0);
  if (std::exchange(end.lagging, lagging) != lagging) {
    note(event(lagging ? Kind::lagging : Kind::caught_up, connection, side));
  }
}

void Wire::take_messages(Connection& connection, Side side) {
  End& end = connection.ends.at(side);
  ByteView rest = end.partial;
  bool has_update = false;
  for (ByteView message; !(message = take_message(rest)).empty();) {
    has_update |= is_about_routes(message);
    if (type_of(message) != MessageType::catalogs) continue;
    end.uses_catalogs = true;
    for (const auto& record : catalogs::read_records(message.subspan(header_size))) {
      take_record(connection, side, record);
    }
  }
  const auto whole = std::ssize(end.partial) - std::ssize(rest);
  if (whole == 0) return;
  queue(connection, side, Kind::sent, {end.partial.begin(), end.partial.begin() + whole});
  end.partial.erase(end.partial.begin(), end.partial.begin() + whole);
  if (!has_update) return;
  end.end_of_updates = end.delivered + std::ssize(end.waiting);
  context_.last_update = millis_now();
}

// Its message is not queued yet.
void Wire::take_record(Connection& connection, Side side, const catalogs::Record& record) {
  if (record.is_reply()) follow_detour(connection, other(side), record);
  if (!is_internal_) return;
  End& end = connection.ends.at(side);
  end.bodies.note(record, context_.bodies_seen);
  BodyWatch& theirs = connection.ends.at(other(side)).bodies;
  if (!theirs.would_hide_body(record, context_.bodies_seen)) return;
  const Bytes want = reply_record(catalogs::Kind::want, record.number, record.serial);
  queue(connection, side, Kind::injected, frame(MessageType::catalogs, want));
  theirs.hold(record.number, end.delivered + std::ssize(end.waiting));
}

// The router for which the relay speaks ignores these replies, as it has not bound their number.
void Wire::follow_detour(Connection& connection, Side from, const catalogs::Record& reply) {
  std::optional<Detour>& detour = connection.ends.at(from).detour;
  if (!detour || reply.number != Detour::number) return;
  if (reply.kind == catalogs::Kind::want) {
    queue(connection, from, Kind::injected, detour->body);
    return;
  }
  if (reply.kind == catalogs::Kind::have) {
    queue(connection, from, Kind::injected, catalogs::joined(detour->routes, detour->forget));
  }
  detour.reset();
}

void Wire::queue(Connection& connection, Side side, Kind kind, ByteView messages) {
  End& end = connection.ends.at(side);
  Event queued = event(kind, connection, side);
  queued.value = end.delivered + std::ssize(end.waiting);
  note(queued, messages);
  end.waiting.insert(end.waiting.end(), messages.begin(), messages.end());
}

// While each direction waits for a body from the other, both must be read on to find those.
bool Wire::is_full(const Connection& connection, Side side) {
  return connection.ends.at(side).waiting.size() >= buffer_limit &&
         !(connection.ends[0].bodies.is_holding() && connection.ends[1].bodies.is_holding());
}

std::size_t Wire::forwardable(const Connection& connection, Side from) const {
  const Direction& direction = directions_.at(from);
  const End& receiver = connection.ends.at(other(from));
  if (direction.cut || !receiver.socket.is_open() || receiver.deaf) return 0;
  const End& sender = connection.ends.at(from);
  const std::int64_t end =
      std::min(sender.delivered + std::ssize(sender.waiting), receiver.bodies.held_from());
  const auto waiting = static_cast<std::size_t>(end - sender.delivered);
  // A real TCP would answer the slow reader's next bytes with a reset, and not keep it waiting.
  if (direction.rate == 0 || sender.closed || sender.deaf) return waiting;
  return std::min(waiting, static_cast<std::size_t>(std::max<std::int64_t>(direction.budget, 0)));
}

void Wire::forward(Connection& connection, Side from) {
  const std::size_t allowed = forwardable(connection, from);
  if (allowed == 0) return;
  End& sender = connection.ends.at(from);
  End& receiver = connection.ends.at(other(from));
  Event delivery = event(Kind::delivered, connection, from);
  const auto size = send(receiver.socket.get(), sender.waiting.data(), allowed, MSG_NOSIGNAL);
  if (size < 0) {
    receiver.deaf = errno != EAGAIN;  // its last words may still be unread
    return;
  }
  if (sender.delivered < sender.end_of_updates) context_.last_update = delivery.millis();
  sender.waiting.erase(sender.waiting.begin(), sender.waiting.begin() + size);
  directions_.at(from).budget -= size;
  delivery.value = sender.delivered += size;
  note(delivery);
}

// Returns true when nothing is left of the connection.
bool Wire::pass_on_close(Connection& connection) {
  for (const Side side : both_sides) {
    const End& end = connection.ends.at(side);
    const End& far = connection.ends.at(other(side));
    const bool all_said = end.waiting.empty() || far.deaf;
    if (end.closed && (!far.socket.is_open() || (all_said && !directions_.at(side).cut))) {
      close(connection, other(side), Closer::relay);
      return true;
    }
  }
  if (!connection.ends[0].deaf || !connection.ends[1].deaf) return false;
  for (const Side side : both_sides) close(connection, side, Closer::router);
  return true;
}

void Wire::close(Connection& connection, Side side, Closer closer) {
  End& end = connection.ends.at(side);
  if (!end.socket.is_open()) return;
  Event closing = event(Kind::closed, connection, side);
  closing.value = std::to_underlying(closer);
  note(closing);
  if (closer == Closer::fault) {
    const linger abort{.l_onoff = 1, .l_linger = 0};
    must(setsockopt(end.socket.get(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort), "SO_LINGER");
  }
  watch(end.socket, std::exchange(end.interest, 0), 0);
  end.socket = {};
  end.closed = true;
  end.lagging = false;
}

void Wire::update_interest(Connection& connection, Side side) {
  End& end = connection.ends.at(side);
  if (!end.socket.is_open()) return;
  const std::uint32_t interest = (is_full(connection, side) ? 0U : EPOLLIN) |
                                 (forwardable(connection, other(side)) > 0 ? EPOLLOUT : 0U);
  watch(end.socket, std::exchange(end.interest, interest), interest);
}

// A socket of no interest leaves the set, since epoll would report its hang-up for ever.
void Wire::watch(const Descriptor& socket, std::uint32_t before, std::uint32_t after) const {
  if (before == after) return;
  epoll_event wanted{
      after, {.u64 = (std::uint64_t{session_} << 32U) | static_cast<unsigned>(socket.get())}};
  const int change = after == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  must(epoll_ctl(context_.epoll.get(), before == 0 ? EPOLL_CTL_ADD : change, socket.get(), &wanted),
       "epoll_ctl");
}

void Wire::note(const Event& event, ByteView payload) const {
  if (is_far(event.kind == Kind::delivered ? other(event.side) : event.side)) return;
  context_.record.write(event, payload);
}

Event Wire::event(Kind kind, const Connection& connection, Side side) const {
  return {.kind = kind, .side = side, .subject = session_, .connection = connection.number};
}

}  // namespace history
