#pragma once

#include <list>
#include <memory>
#include <vector>

#include "core/router/roster.hpp"

namespace kestrel {

// Gives each accepted connection to the neighbor that made it, or refuses it. A caller from an
// address that several neighbors share waits here until its OPEN says which it is.
class Reception {
 public:
  Reception(Host& host, Roster& roster) : host_{host}, roster_{roster} {}

  void accepted(ConnectionId id, const Link& link, Instant now);
  // These two ignore a connection that is not waiting here.
  void received(ConnectionId id, Bytes bytes, Instant now);
  void closed(ConnectionId id);
  // Refuses those that have waited too long, and says when to call again.
  Instant run_timers(Instant now);
  void close_all();

 private:
  struct Caller {
    ConnectionId id{};
    Link link;
    Instant deadline;
    std::string password;  // that it was held to when it called
    KeyChain keys;         // likewise
    Buffer input;
  };

  [[nodiscard]] std::vector<Neighbor*> neighbors_behind(const Link& link) const;
  void refuse(ConnectionId id, const Link& link, std::string_view reason, Instant now);
  void refuse_oldest(std::string_view reason, Instant now);

  Host& host_;
  Roster& roster_;
  std::list<Caller> callers_;
  RateLimit refusals_{10, Seconds{10}};
};

}  // namespace kestrel
