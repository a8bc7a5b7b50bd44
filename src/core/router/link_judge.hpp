#pragma once

#include <algorithm>
#include <optional>

#include "core/base/heartbeat.hpp"
#include "core/session/host.hpp"

namespace kestrel {

// Decides whether the link under an established session is usable or suspect (docs/links.md).
//
// There is one kind of proof: the neighbor's TCP leaves our bytes unacknowledged. Its kernel
// answers even while its daemon is paused, and no filter stops that without stopping the session.
// BFD only says when to ask, and how long to wait for the answer.
class LinkJudge {
 public:
  void set_heartbeat(Heartbeat heartbeat, Instant now);
  // A keepalive is a question too.
  void note_keepalive(Instant now);
  [[nodiscard]] Instant welcomes_look_at() const { return std::min(due_, welcome_); }
  [[nodiscard]] bool wants_look(Instant now) const { return now >= welcomes_look_at(); }
  // Returns whether to send a probe: any byte that the neighbor's TCP has to acknowledge.
  [[nodiscard]] bool look(const ConnectionHealth& health, Instant now);

  // When look() must be called at the latest.
  [[nodiscard]] Instant deadline() const { return due_; }
  // Without a heartbeat, only frequent keepalives can find a cut.
  [[nodiscard]] bool wants_keepalives() const { return heartbeat_ != Heartbeat::heard; }
  [[nodiscard]] bool is_suspect() const { return reason_ != nullptr; }
  // Suspect still, but answering again.
  [[nodiscard]] bool is_on_probation() const { return usable_at_ != never; }
  // Null unless suspect.
  [[nodiscard]] const char* reason() const;

 private:
  // Bytes of ours that have not been acknowledged.
  struct Question {
    Instant looked_at;
    Duration waited{};
    bool is_queued = false;  // behind others, so that probes cannot leave
  };

  [[nodiscard]] Duration patience(const ConnectionHealth& health) const;
  void answered(Instant now);
  void suspect(Instant now);
  void schedule(const ConnectionHealth& health, Instant now);

  Heartbeat heartbeat_ = Heartbeat::absent;
  bool is_alarmed_ = false;  // the heartbeat faltered, and TCP has not answered since
  Instant alarm_at_ = never;
  std::optional<Question> question_;
  std::uint32_t delivered_ = 0;
  Instant due_ = never;
  Instant welcome_ = never;  // a look that is not worth a wake-up of its own

  const char* reason_ = nullptr;
  Instant usable_at_ = never;
  Instant forgiven_at_;  // each suspicion moves it on, and time catches up
  Duration probation_{};
};

}  // namespace kestrel
