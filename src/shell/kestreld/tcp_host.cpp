#include "shell/kestreld/tcp_host.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>

#include "shell/io/log.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"
#include "shell/io/tcp_ao.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

// One neighbor's turn. The rest waits in the kernel, and TCP slows the sender.
constexpr std::size_t bytes_in_a_read = 64 << 10;
// Timers run between steps. On a crowded host, the work of a whole read can outlast a hold time.
constexpr std::size_t bytes_in_a_step = 16 << 10;
// With catalogs, a read can stand for millions of routes. In processor time, since on a crowded
// host the clock runs on while other daemons work.
constexpr Duration most_work_in_a_read = Milliseconds{10};
constexpr Duration time_to_read_a_notification = Seconds{60};

FileDescriptor start_connecting(const SessionConfig& neighbor, const Config& config) {
  FileDescriptor socket = open_bgp_socket(neighbor.address.family());
  set_neighbor_options(socket.get(), neighbor);
  set_segment_size(socket.get(), neighbor.segment_size());
  set_signatures(socket.get(), neighbor);
  const unsigned interface =
      neighbor.interface.empty() ? 0 : if_nametoindex(neighbor.interface.c_str());
  if (has_namesake_elsewhere(neighbor, config)) {
    if (interface == 0 || !set_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, interface))
      throw_errno("cannot use the interface");
  }
  if (neighbor.local_address) {
    // Choosing the port at connect() lets neighbors share ports, and spares listeners' ones.
    set_option(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const SocketAddress local{{*neighbor.local_address}, interface};
    checked(bind(socket.get(), local.get(), local.size), "cannot use local_address");
  }
  const SocketAddress remote{{neighbor.address, neighbor.port}, interface};
  if (!begin_connect(socket, remote)) throw_errno("connect");
  return socket;
}

std::string cause_of_end(int error) {
  if (error == 0 || error == EPIPE) return "the neighbor closed the connection";
  return error_text(error);
}

}  // namespace

TcpHost::TcpHost(EventLoop& loop, LinkLookup& links)
    : loop_{loop},
      links_{links},
      input_{std::make_unique_for_overwrite<std::uint8_t[]>(bytes_in_a_read)} {}

void TcpHost::accepted(FileDescriptor descriptor) {
  const ConnectionId id{++last_id_};
  Link link;
  try {
    link = links_.link_of(descriptor.get(), *router_);
    add(id, std::move(descriptor), Phase::open);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::not_connected) log(fmt::format("accept: {}", error.what()));
    return;
  }
  router_->accepted(id, link, Clock::now());
}

ConnectionId TcpHost::dial(const SessionConfig& neighbor) {
  const ConnectionId id{++last_id_};
  try {
    add(id, start_connecting(neighbor, router_->config()), Phase::connecting);
  } catch (const std::system_error& error) {
    loop_.post([this, id, reason = std::string{error.what()}] {
      router_->closed(id, reason, Clock::now());
    });
  }
  return id;
}

bool TcpHost::adopt(ConnectionId connection, const SessionConfig& neighbor) {
  try {
    const int socket = find(connection)->descriptor.get();
    if (neighbor.ttl_security && !came_from_next_door(socket, neighbor.address.family())) {
      if (refusals_.allow(Clock::now())) {
        log(fmt::format("refused a connection from {}: ttl_security is on, and its TTL is not 255",
                        to_string(neighbor.address)));
      }
      return false;
    }
    if (!neighbor.keys.empty()) tcp_ao::ask_for(socket, neighbor.keys.front());
    set_neighbor_options(socket, neighbor);
    return true;
  } catch (const std::system_error& error) {
    if (refusals_.allow(Clock::now())) {
      log(fmt::format("refused a connection from {}: {}", to_string(neighbor.address),
                      error.what()));
    }
    return false;
  }
}

void TcpHost::change_keys(ConnectionId connection, const KeyChain& earlier,
                          const SessionConfig& neighbor) {
  if (const Socket* socket = find(connection))
    rollovers_.begin(connection, socket->descriptor.get(), earlier, neighbor);
}

std::optional<std::uint8_t> TcpHost::key_in_use(ConnectionId connection) {
  return tcp_ao::key_in_use(find(connection)->descriptor.get());
}

// An error counts as a short write; the next round's read reports it.
std::size_t TcpHost::write(ConnectionId connection, Bytes bytes) {
  Socket& socket = *find(connection);
  socket.has_written = true;
  const ssize_t sent =
      socket.covered ? socket.covered->send(bytes)
                     : send(socket.descriptor.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN && socket.write_error == 0) socket.write_error = errno;
  const std::size_t written = sent < 0 ? 0 : sent;
  if (written < bytes.size()) socket.watch->set_events(EPOLLIN | EPOLLOUT);
  if (written == bytes.size()) cover_if_due(socket);
  return written;
}

void TcpHost::start_job(WriteJob job) {
  if (!writers_) writers_ = std::make_unique<Writers>();
  writers_->start(std::move(job));
}

void TcpHost::finish_jobs() {
  if (!writers_) return;
  stand_in_.note_wait_for_writers(true);
  writers_->finish();
  stand_in_.note_wait_for_writers(false);
}

void TcpHost::cover_keepalives(ConnectionId connection, Duration hold_time) {
  Socket& socket = *find(connection);
  socket.covered.emplace(stand_in_, socket.descriptor.get(), hold_time);
}

void TcpHost::write_last(ConnectionId connection, Bytes bytes) {
  Socket& socket = *find(connection);
  socket.last_bytes.append(bytes.subspan(socket.covered ? socket.covered->end_cover() : 0));
}

void TcpHost::close(ConnectionId connection) {
  Socket* socket = find(connection);
  if (socket == nullptr) return;
  rollovers_.forget(connection);
  socket->watch.reset();
  socket->covered.reset();
  if (socket->has_written) {
    const Duration patience = socket->last_bytes.empty() ? Duration{} : time_to_read_a_notification;
    closing_.add(connection, std::move(socket->descriptor), std::move(socket->last_bytes), patience,
                 64 + router_->neighbors().size());
  }
  sockets_.erase(connection);
}

ConnectionHealth TcpHost::health(ConnectionId connection) {
  if (find(connection) == nullptr) return {.is_reset = true};  // a dial that failed at once
  const Socket& socket = *find(connection);
  ConnectionHealth health = health_of(socket.descriptor.get());
  if (!socket.put_off.empty()) health.has_unread = health.is_backed_up = true;
  health.has_unread |= within_read_ == connection;
  if (!socket.covered) return health;
  const BackOff& back_off = socket.covered->back_off();
  const Instant now = Clock::now();
  health.is_probing_in_vain |= back_off.is_probing_in_vain(socket.descriptor.get(), now);
  health.is_awaiting_ack |= health.is_probing_in_vain;
  health.may_be_backing_off =
      back_off.may_explain_silence(socket.descriptor.get(), now - health.silence);
  return health;
}

void TcpHost::log(std::string_view line) {
  if (!log_limit_.allow(Clock::now())) {
    ++lines_dropped_;
    return;
  }
  if (lines_dropped_ > 0)
    log_line(fmt::format("{} lines were not logged", std::exchange(lines_dropped_, 0)));
  log_line(line);
}

TcpHost::Socket* TcpHost::find(ConnectionId id) const {
  const auto found = sockets_.find(id);
  return found == sockets_.end() ? nullptr : found->second.get();
}

void TcpHost::add(ConnectionId id, FileDescriptor descriptor, Phase phase) {
  auto socket = std::make_unique<Socket>();
  socket->descriptor = std::move(descriptor);
  socket->phase = phase;
  socket->watch.emplace(loop_, socket->descriptor.get(), phase == Phase::open ? EPOLLIN : EPOLLOUT,
                        [this, id](std::uint32_t events) { handle(id, events); });
  // Until its OPEN is read, we send no keepalives, but the neighbor's hold timer may be running.
  socket->watch->set_urgent(true);
  sockets_.emplace(id, std::move(socket));
}

void TcpHost::handle(ConnectionId id, std::uint32_t events) {
  Socket& socket = *find(id);
  if (socket.phase == Phase::connecting) {
    finish_connecting(id, socket);
    return;
  }
  if ((events & EPOLLOUT) != 0) {
    socket.watch->set_events(EPOLLIN);
    router_->writable(id, Clock::now());
  }
  if (const Socket* open = (events & ~EPOLLOUT) != 0 ? find(id) : nullptr)
    reads_.note_readable(id, open->descriptor.get());
}

void TcpHost::finish_connecting(ConnectionId id, Socket& socket) {
  Link link;
  try {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) throw std::system_error{error, std::generic_category(), "connect"};
    link = links_.link_of(socket.descriptor.get(), *router_);
  } catch (const std::system_error& error) {
    router_->closed(id, error.what(), Clock::now());
    return;
  }
  socket.phase = Phase::open;
  socket.watch->set_events(EPOLLIN);
  router_->connected(id, link, Clock::now());
}

void TcpHost::read(ConnectionId id) {
  Socket* socket = find(id);
  if (socket == nullptr || !socket->put_off.empty()) return;
  if (!socket->has_bounded_buffer)
    socket->has_bounded_buffer = bound_buffer_if_near(socket->descriptor.get());
  const ssize_t count = recv(socket->descriptor.get(), input_.get(), bytes_in_a_read, 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count > 0) {
    socket->watch->set_urgent(false);
    const Bytes bytes{input_.get(), static_cast<std::size_t>(count)};
    reads_.note_read(bytes.size());
    reading_ = std::max(reading_, bytes.size() < bytes_in_a_read ? Reading::all : Reading::part);
    hand_over(id, bytes);
    return;
  }
  router_->closed(id, cause_of_end(count < 0 ? errno : socket->write_error), Clock::now());
  rollovers_.forget(id);
  sockets_.erase(id);
}

// The router may close the socket in any call.
void TcpHost::hand_over(ConnectionId id, Bytes bytes) {
  const bool has_steps = bytes.size() > bytes_in_a_step;
  const Duration enough = has_steps ? main_thread_worked() + most_work_in_a_read : Duration{};
  const Instant began = Clock::now();
  for (Instant now = began; !bytes.empty(); now = Clock::now()) {
    if (now - began >= most_work_in_a_read && main_thread_worked() >= enough) {
      put_off(id, bytes);
      return;
    }
    const Bytes step = bytes.first(std::min(bytes_in_a_step, bytes.size()));
    if (step.size() < bytes.size()) within_read_ = id;
    bytes = bytes.subspan(router_->receive_step(id, step, now));
    within_read_.reset();
    look_at_memory();
  }
}

void TcpHost::put_off(ConnectionId id, Bytes bytes) {
  Socket* socket = find(id);
  if (socket == nullptr) return;
  socket->put_off.append(bytes);
  loop_.post([this, id] {
    if (Socket* waiting = find(id)) hand_over(id, Buffer{std::move(waiting->put_off)}.bytes());
  });
}

}  // namespace kestrel
