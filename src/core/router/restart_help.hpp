#pragma once

#include "core/session/connection.hpp"

namespace kestrel {

// The terms on which a restarting neighbor's routes are kept: RFC 4724 §4.2 and RFC 8538 §4, within
// promise 2 unless the operator has traded that away (journal/helping-a-restart.md).
struct RestartHelp {
  // Nothing if the session's end means that its routes must go.
  static std::optional<RestartHelp> after(const Connection& ended, GracefulRestart setting,
                                          Instant last_heard, Instant now);

  // The wait for its End-of-RIB begins, but the deadline stays.
  void note_return(const Connection& connection, Instant now);

  // Otherwise the operator trusts the neighbor to go on forwarding, and its routes keep their rank.
  [[nodiscard]] bool is_wary() const { return deadline != never; }

  // These two are of its latest session, by which its routes are judged.
  Link link;
  Agreement agreement;
  PerFamily<bool> families;  // whose routes may stay
  Instant last_heard;        // before the restart
  Instant deadline = never;  // if promise 2 holds
  Instant until;
  Instant until_if_lost_again;  // for what is still stale then
};

}  // namespace kestrel
