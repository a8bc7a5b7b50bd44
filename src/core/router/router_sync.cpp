// Lets a drain wait until our other routers forward as they have decided (journal/bugs/157),
// and a link that answers again wait for the withdrawals that the cut has held up.

#include "core/router/router_sync.hpp"

#include "core/router/router.hpp"

namespace kestrel {
namespace {

// No event tells us that TCP has sent our last byte.
constexpr Duration between_looks = Milliseconds{5};

// Null unless it is an iBGP neighbor with a session.
Connection* connection_inside(Neighbor& neighbor) {
  return neighbor.config().session.relationship == Relationship::internal
             ? neighbor.session().established()
             : nullptr;
}

void send(RecordKind kind, std::uint16_t serial, Connection& connection, Instant now) {
  const std::size_t start = begin_message(MessageType::catalogs, connection.output());
  encode({.kind = kind, .serial = serial}, connection.output());
  finish_message(start, connection.output());
  connection.flush(now);
}

}  // namespace

void send_sync(Connection& connection, Instant now) {
  send(RecordKind::sync, ++connection.sync.asked, connection, now);
}

void Router::start_sync() {
  for (const auto& neighbor : neighbors()) {
    Connection* connection = connection_inside(*neighbor);
    if (connection != nullptr && connection->agreement.catalogs) send_sync(*connection, now_);
  }
}

bool Router::is_synced() const {
  return std::ranges::all_of(neighbors(), [](const auto& neighbor) {
    const Connection* connection = connection_inside(*neighbor);
    return connection == nullptr || connection->sync.confirmed == connection->sync.asked;
  });
}

Instant Router::answer_syncs(Instant now) {
  const auto is_quiet = [this](const auto& neighbor) {
    const Connection* connection = connection_inside(*neighbor);
    if (connection == nullptr || neighbor->is_suspect()) return true;
    const ConnectionHealth health = parts_.host.health(connection->id);
    return connection->has_room() && !connection->is_mid_message() &&
           !neighbor->is_within_a_message() && !health.has_unread && !health.has_unsent;
  };
  if (!is_table_settled() || !std::ranges::all_of(neighbors(), is_quiet))
    return now + between_looks;
  for (const auto& neighbor : neighbors()) {
    Connection* connection = connection_inside(*neighbor);
    if (connection == nullptr) continue;
    if (const auto serial = std::exchange(connection->sync.owed, {}))
      send(RecordKind::synced, *serial, *connection, now);
  }
  parts_.owes_synced = false;
  return never;
}

// If a socket has room and no round could be filled, that neighbor has been sent all our news.
// Whatever stands in the way ends in a further turn, so this needs no timer.
void Router::answer_returning(Instant now) {
  if (parts_.returning.empty() || parts_.rib.is_busy() || parts_.rib.exporter().can_fill()) return;
  std::erase_if(parts_.returning, [&](Slot slot) {
    Neighbor* neighbor = roster_.at(slot);
    Connection* connection = neighbor != nullptr ? neighbor->session().established() : nullptr;
    if (connection == nullptr || connection_inside(*neighbor) != nullptr) return true;
    if (!connection->has_room()) return false;
    if (const auto serial = std::exchange(connection->sync.owed, {}))
      send(RecordKind::synced, *serial, *connection, now);
    return true;
  });
}

}  // namespace kestrel
