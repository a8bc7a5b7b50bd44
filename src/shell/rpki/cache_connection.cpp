#include "shell/rpki/cache_connection.hpp"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"

namespace kestrel::rpki {

CacheConnection::CacheConnection(EventLoop& loop, Server server,
                                 std::function<void(RoaBatch)> deliver)
    : loop_{loop},
      server_{std::move(server)},
      deliver_{std::move(deliver)},
      timer_{loop, [this] { on_timer(); }} {
  timer_.set(Clock::now());
}

void CacheConnection::restart(std::string reason) {
  client_.fail(std::move(reason), Clock::now(), actions_);
  perform_actions();
}

void CacheConnection::on_timer() {
  client_.time_passed(Clock::now(), actions_);
  perform_actions();
}

void CacheConnection::on_ready() {
  std::array<std::uint8_t, 65536> block;
  const ssize_t count = ::recv(socket_.get(), block.data(), block.size(), 0);
  const Instant now = Clock::now();
  if (count == 0) {
    client_.lost("the cache closed the connection", now, actions_);
  } else if (count < 0 && errno != EAGAIN) {
    client_.lost(error_text(), now, actions_);
  } else {
    if (client_.state() == RtrClient::State::connecting) {
      watch_->set_events(EPOLLIN);
      client_.connected(now, actions_);
    }
    if (count > 0) client_.received(Bytes{block}.first(count), now, actions_);
  }
  perform_actions();
}

// An action that fails adds more.
void CacheConnection::perform_actions() {
  while (!actions_.empty()) {
    for (RtrAction& action : std::exchange(actions_, {})) {
      std::visit([this](auto& one) { perform(one); }, action);
    }
  }
  timer_.set(client_.next_deadline());
}

// A name is looked up for each attempt, so the cache may move.
void CacheConnection::perform(const Dial&) {
  if (const auto address = Address::parse(server_.host)) {
    connect_to(*address);
  } else if (!lookup_) {
    try {
      lookup_.emplace(loop_, server_.host, std::bind_front(&CacheConnection::on_resolved, this));
    } catch (const std::system_error& error) {
      client_.fail(error.what(), Clock::now(), actions_);
    }
  }
}

// The attempts take the addresses in turn.
void CacheConnection::on_resolved(const NameLookup::Result& addresses) {
  if (!addresses) {
    client_.fail(addresses.error(), Clock::now(), actions_);
  } else if (client_.state() == RtrClient::State::connecting) {
    connect_to(addresses->at(attempts_++ % addresses->size()));
  }
  perform_actions();
  lookup_.reset();
}

void CacheConnection::connect_to(const Address& address) {
  socket_ = open_tcp_socket(address.family());
  if (!socket_ || !begin_connect(socket_, SocketAddress{{address, server_.port}})) {
    client_.fail(error_text(), Clock::now(), actions_);
    return;
  }
  // The protocol may be silent for an hour. This notices a vanished cache within a minute.
  set_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPCNT, 3);
  watch_.emplace(loop_, socket_.get(), EPOLLOUT, [this](std::uint32_t) { on_ready(); });
}

// One small query is under way at a time, so it fits unless the cache has long stopped reading.
void CacheConnection::perform(const Send& send) {
  const ssize_t count = ::send(socket_.get(), send.bytes.data(), send.bytes.size(), MSG_NOSIGNAL);
  if (std::cmp_equal(count, send.bytes.size())) return;
  client_.fail(count < 0 ? error_text() : "the cache does not read", Clock::now(), actions_);
}

void CacheConnection::perform(const Close& close) {
  watch_.reset();
  socket_ = {};
  if (std::exchange(has_delivered_, false) || close.reason != last_error_) {
    log(close.reason + (client_.expiry() == never ? "" : "; its records stay until they expire"));
  }
  last_error_ = close.reason;
}

void CacheConnection::perform(RoaBatch& batch) {
  if (batch.replaces_all && client_.expiry() != never) {
    has_delivered_ = true;
    log(fmt::format("received {} records", batch.changes.size()));
  }
  deliver_(std::move(batch));
}

void CacheConnection::perform(const Skipped& skipped) {
  if (std::exchange(last_error_, skipped.description) != skipped.description) log(last_error_);
}

void CacheConnection::perform(const Expired&) { log("its records expired"); }

void CacheConnection::log(std::string_view text) const {
  log_line(fmt::format("rpki cache {}: {}", to_string(server_), text));
}

}  // namespace kestrel::rpki
