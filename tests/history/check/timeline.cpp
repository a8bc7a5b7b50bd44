#include "check/timeline.hpp"

#include <fmt/format.h>

#include "model/bgp.hpp"

namespace history {
namespace {

// A router needs a moment between two faults to catch up, or they act as one.
constexpr Millis recovery = 500;

void note_messages(const Event& event, ConnectionEnd& end, int& keepalives) {
  const Millis now = event.millis();
  end.opened = std::min(end.opened, now);
  ByteView stream = event.payload();
  for (ByteView message; !(message = take_message(stream)).empty();) {
    const MessageType type = type_of(message);
    if (is_about_routes(message)) end.first_update = std::min(end.first_update, now);
    // The first keepalive only confirms the OPEN.
    if (is_about_routes(message) || (type == MessageType::keepalive && ++keepalives > 1)) {
      end.established = std::min(end.established, now);
    }
    if (type == MessageType::notification && message.size() >= header_size + 2) {
      end.notification = fmt::format("{}/{}", message[header_size], message[header_size + 1]);
    }
  }
}

// Follows what one router hears on a connection, and finds when it lost the other.
void find_loss(const Record& record, const Events& events, Side side, const Periods& paused,
               const Periods& silenced, Connection& connection) {
  ConnectionEnd& end = connection.ends.at(side);
  const Millis horizon = std::min(end.gone(), record.end);
  Millis heard = std::min(connection.ends.at(other(side)).first_update, horizon);
  const auto too_quiet = [&](Millis now) {
    return paused.time_outside(heard, now) > record.settings.deadline();
  };
  for (const Event* event : events) {
    if (event->kind != Kind::delivered || event->side == side) continue;
    if (event->millis() > horizon || too_quiet(event->millis())) break;
    heard = std::max(heard, event->millis());
  }
  if (end.gone() == forever && !too_quiet(horizon)) return;
  // Another host's clock may have stamped the fault, and bytes may have been under way.
  const Millis earliest =
      silenced.next_start(heard - (2 * record.clock_error)) - record.clock_error;
  const Millis struck = std::min(std::max(earliest, heard), horizon);
  end.lost = paused.time_outside(heard, struck) < record.settings.hold() ? struck : heard;
}

Periods trace_starvation(const Record& record, const Events& events, Side side,
                         const ConnectionEnd& end) {
  Periods starved;
  Millis heard = std::min(end.opened, record.end);
  const auto hear = [&](Millis now) {
    if (now - heard >= record.settings.hold() - recovery) starved.add({heard, now});
    heard = std::max(heard, now);
  };
  for (const Event* event : events) {
    if (event->kind == Kind::delivered && event->side != side) hear(event->millis());
  }
  hear(std::min(end.gone(), record.end));
  return starved;
}

ConnectionEnd trace_end(const Events& events, Side side, const RouterLife& life) {
  ConnectionEnd end;
  Periods lagging;
  int keepalives = 0;
  for (const Event* event : events) {
    if (event->side != side) continue;
    if (event->kind == Kind::sent) note_messages(*event, end, keepalives);
    if (event->kind == Kind::lagging) lagging.begin(event->millis());
    if (event->kind == Kind::caught_up) lagging.end(event->millis());
    if (event->kind == Kind::closed) {
      end.closed = event->millis();
      end.closer = static_cast<Closer>(event->value);
    }
  }
  end.killed = life.down.contains(end.opened) ? end.opened : life.down.next_start(end.opened);
  end.paused = life.paused;
  end.stalls = Periods::join({&lagging, &life.paused});
  for (const Event* event : events) {
    if (event->side != side || event->kind != Kind::sent) continue;
    if (end.last_sent != forever && end.last_sent >= end.established) {
      end.longest_silence =
          std::max(end.longest_silence, end.stalls.time_outside(end.last_sent, event->millis()));
    }
    end.last_sent = event->millis();
  }
  return end;
}

RouterLife trace_router_life(const Events& events, const HostLife& host) {
  RouterLife life;
  life.down.begin(0);
  for (const Event* event : events) {
    if (event->kind == Kind::started) life.down.end(event->millis());
    if (event->kind == Kind::killed || event->kind == Kind::died) life.down.begin(event->millis());
    if (event->kind == Kind::paused) life.paused.begin(event->millis());
    if (event->kind == Kind::resumed) life.paused.end(event->millis());
  }
  life.paused = Periods::join({&life.paused, &host.frozen});
  return life;
}

}  // namespace

Timeline::Timeline(const Record& record)
    : hosts{trace_host_lives(record)}, sessions(record.by_session.size()) {
  for (RouterId router = 0; router < record.by_router.size(); ++router) {
    routers.push_back(trace_router_life(record.by_router[router], hosts[record.host_of(router)]));
  }
}

SessionLife trace_session_life(const Record& record, const Timeline& timeline, SessionId session) {
  SessionLife life;
  std::map<std::uint32_t, Events> by_connection;
  for (const Event* event : record.by_session[session]) {
    if (event->kind == Kind::cut) life.cuts.at(event->side).begin(event->millis());
    if (event->kind == Kind::restored) life.cuts.at(event->side).end(event->millis());
    if (event->connection != 0) by_connection[event->connection].push_back(event);
  }
  if (record.settings.drop_packets) life.dropping = life.cuts;
  const auto [first, second] = record.scenario.sessions[session].routers;
  const std::array ends{&timeline.routers[first], &timeline.routers[second]};
  const std::array hosts{record.host_of(first), record.host_of(second)};
  for (const Side side : both_sides) {
    const Periods& unheard = timeline.hosts[hosts.at(other(side))].deaf_to[hosts.at(side)];
    life.cuts.at(side) = Periods::join({&life.cuts.at(side), &unheard});
  }
  const std::array silenced{Periods::join({&life.cuts.front(), &ends[0]->paused}),
                            Periods::join({&life.cuts.back(), &ends[1]->paused})};
  life.disturbed = Periods::join({&silenced.front(), &silenced.back()}, recovery);
  life.impossible =
      Periods::join({&silenced.front(), &silenced.back(), &ends[0]->down, &ends[1]->down});

  for (const auto& [number, events] : by_connection) {
    Connection& connection = life.connections[number];
    for (const Side side : both_sides) {
      ConnectionEnd& end = connection.ends.at(side) = trace_end(events, side, *ends.at(side));
      end.starved = trace_starvation(record, events, side, end);
    }
    for (const Side side : both_sides) {
      find_loss(record, events, side, ends.at(side)->paused, silenced.at(other(side)), connection);
    }
  }
  return life;
}

}  // namespace history
