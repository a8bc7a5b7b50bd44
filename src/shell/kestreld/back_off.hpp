#pragma once

#include <atomic>

#include "core/base/time.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {

// Keeps TCP's exponential back-off from ending a session, or from prolonging a cut.
//
// A stalled socket resends at least once a second (TCP_RTO_MAX_MS, from Linux 6.15). But Linux
// measures its own patience by that limit. So the limit is raised in time, which takes a look every
// second while bytes are under way. Between stalls it suits the hold time, in case we are paused.
//
// The exception is a write whose bytes have all left. If we were paused then and they were lost,
// nothing could bring their next try forward. So the writer itself lowers the limit until they are
// acknowledged (journal/bugs/174-link-back-late-after-pause.md).
//
// TCP_USER_TIMEOUT lengthens that patience, but is set only while Linux resends, or is about to.
// Linux 6.1 counts it from a connection's first stall, and would end the connection at the second.
//
// An older kernel has no such limit. There we probe a closed window ourselves, and save TCP's few
// linear timeouts for when its gaps have grown long
// (journal/bugs/030-short-cuts-on-old-kernels.md).
class BackOff {
 public:
  // For a new socket.
  static void limit(int socket);

  explicit BackOff(Duration hold_time);

  // `written` is the socket's bytes_written(), or more. Returns when to look again.
  Instant look(int socket, std::uint64_t written, Instant now);
  // For the thread that is about to write so many bytes, and has just done so.
  void expect_write(int socket, std::size_t bytes);
  void note_write(int socket, std::size_t bytes);
  // Whether the link was cut after `heard`, and may be back with the neighbor's TCP yet to resend.
  // Any thread may ask, here and below.
  [[nodiscard]] bool may_explain_silence(int socket, Instant heard) const;
  // Whether our own probes of a closed window go unanswered.
  [[nodiscard]] bool is_probing_in_vain(int socket, Instant now) const;

 private:
  static constexpr Milliseconds usual_limit{1000};

  [[nodiscard]] bool is_concerned_by(std::size_t bytes) const;
  void hasten(int socket, bool is_safe);
  [[nodiscard]] Milliseconds limit_for(const tcp_info& info) const;
  void time_linear_timeouts(int socket, const tcp_info& info);
  void probe_window(int socket, const tcp_info& info, Instant now);

  Milliseconds longest_pause_;  // that must end no session
  Milliseconds resting_limit_;
  Milliseconds limit_{};     // the first look sets it
  bool is_limited_ = false;  // Linux took the last change of the limit
  bool is_patient_ = false;
  std::atomic<bool> may_hasten_ = false;    // the limit is at rest, and is a long one
  std::atomic<bool> is_hastened_ = false;   // by the writer
  std::atomic<bool> is_overruled_ = false;  // the writer has set the options since the last look
  bool is_linear_ = false;
  Instant first_probe_ = never;  // since the last acknowledgement
  std::atomic<Instant> probed_in_vain_at_{never};
  std::uint64_t acknowledged_ = 0;
  Instant next_look_;
  std::atomic<Instant> last_cut_;
};

}  // namespace kestrel
