// The first pass over a record: when routers ran, and how each connection began and ended.
#pragma once

#include <map>

#include "check/host_life.hpp"

namespace history {

struct RouterLife {
  Periods paused;
  Periods down;
};

// One router's view of a connection.
struct ConnectionEnd {
  Millis opened = forever;  // its first message
  Millis first_update = forever;
  Millis established = forever;
  Millis closed = forever;
  Closer closer{};
  Millis killed = forever;
  // The moment from which promise 2 counts: when the other end closed or was silenced for good.
  Millis lost = forever;
  // While the router is paused, or its neighbor does not keep up, its deadlines do not run.
  Periods stalls;
  Periods paused;
  Periods starved;  // it was handed nothing for about a hold time, or longer
  Millis longest_silence = 0;
  Millis last_sent = forever;
  std::string notification;

  [[nodiscard]] Millis gone() const { return std::min(closed, killed); }
};

struct Connection {
  std::array<ConnectionEnd, 2> ends;

  [[nodiscard]] Millis established() const {
    return std::max(ends[0].established, ends[1].established);
  }
  [[nodiscard]] Millis ended() const { return std::min(ends[0].gone(), ends[1].gone()); }
};

struct SessionLife {
  std::array<Periods, 2> cuts;      // of what that side sends
  std::array<Periods, 2> dropping;  // those of them that leave its TCP unanswered
  Periods disturbed;                // either direction cut, or either router paused
  Periods impossible;               // that, or either router down
  std::map<std::uint32_t, Connection> connections;
};

struct Timeline {
  explicit Timeline(const Record& record);  // leaves the sessions to be traced

  std::vector<HostLife> hosts;
  std::vector<RouterLife> routers;
  std::vector<SessionLife> sessions;
};

SessionLife trace_session_life(const Record& record, const Timeline& timeline, SessionId session);

}  // namespace history
