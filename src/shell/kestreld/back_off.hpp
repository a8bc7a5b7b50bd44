#pragma once

#include <atomic>

#include "core/base/time.hpp"

namespace kestrel {

// Keeps TCP's exponential back-off from ending a session, or from prolonging a cut.
//
// A socket resends at least once a second (TCP_RTO_MAX_MS, from Linux 6.15). But Linux measures its
// own patience by that limit, whatever TCP_USER_TIMEOUT says. So the limit is raised in time, which
// takes a look every second while bytes are under way.
class BackOff {
 public:
  // For a new socket. An older kernel refuses, and backs off as usual.
  static void limit(int socket);

  // `written` is the socket's bytes_written(), or more. Returns when to look again.
  Instant look(int socket, std::uint64_t written, Instant now);
  // Whether the link was cut after `heard`, and may be back with the neighbor's TCP yet to resend.
  // Any thread may ask.
  [[nodiscard]] bool may_explain_silence(int socket, Instant heard) const;

 private:
  static constexpr Milliseconds usual_limit{1000};

  Milliseconds limit_ = usual_limit;
  std::uint64_t acknowledged_ = 0;
  Instant next_look_;
  std::atomic<Instant> last_cut_;
};

}  // namespace kestrel
