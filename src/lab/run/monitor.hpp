#pragma once

#include <deque>
#include <utility>

#include "lab/routers/fleet.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel::lab {

// Whether a poor link has come back into full use between two answers.
bool has_ended_a_penalty(const Status& before, const Status& now);

// Keeps asking every daemon for its status. Each has at most one question open and its own timer,
// so that a busy one delays no other.
class Monitor {
 public:
  struct View {
    Status status;
    UnixTime asked = 0;         // when the question behind `status` was put; 0 before the first
    UnixTime active = 0;        // when it was last seen to have changed or sent something
    bool has_settled = false;   // since then
    UnixTime lacked_link = 0;   // the last question before it had more links in use
    UnixTime avoided_link = 0;  // and the last before a penalty ended
  };
  struct Totals {
    std::uint64_t changes = 0;
    std::uint64_t updates_sent = 0;
    std::uint64_t prefixes_sent = 0;
    std::uint64_t last_resort_withdrawals = 0;
    double latest_keepalive_ms = 0;
  };
  // The time between two answers in a row that a daemon has work pending.
  struct Spell {
    RouterIndex router = 0;
    UnixTime from = 0;
    UnixTime to = 0;
    std::size_t suspect = 0;  // links, at most
  };

  Monitor(EventLoop& loop, const Fleet& fleet);

  // Begins with a daemon that has just been started.
  void watch(RouterIndex router);
  void forget(RouterIndex router);
  // Has the daemon read its files again, but not before it has shown that it can take that.
  void reload(RouterIndex router);
  // From now on, every daemon is told which prefixes churn.
  void start_tracking();
  // Changes first seen from now on are dated no earlier than this.
  void note_event(UnixTime at) { last_event_ = at; }
  // A paused daemon's keepalives are late through no fault of its own.
  void note_absence(RouterIndex router) { daemons_[router].was_absent = true; }
  // In a crowd, leaves the processors to a repair: for a while, daemons that keep their own times
  // are not asked.
  void hush();
  // Asks every daemon again now.
  void hurry();

  [[nodiscard]] const View& view(RouterIndex router) const { return daemons_[router].view; }
  [[nodiscard]] const Totals& totals() const { return totals_; }
  // Those since the last call.
  std::vector<Spell> take_spells() { return std::exchange(spells_, {}); }

 private:
  enum class Purpose : std::uint8_t { status, tracking, reload };
  struct Daemon {
    View view;
    Status incoming;
    UnixTime call_began = 0;
    bool is_tracking = false;
    Purpose purpose = Purpose::status;  // of the call
    bool owes_reload = false;
    bool was_absent = false;
    bool is_confirming = false;
    std::optional<Call> call;
    std::optional<EventLoop::Watch> watch;
    std::optional<EventLoop::Timer> timer;
  };

  void ask(RouterIndex router);
  void advance(RouterIndex router);
  [[nodiscard]] Duration interval(const Daemon& daemon) const;
  static void end_call(Daemon& daemon, Duration pause);
  [[nodiscard]] Duration pause_after_status(Daemon& daemon, const Status& before) const;
  void accept_status(Daemon& daemon);

  EventLoop& loop_;
  const Fleet& fleet_;
  std::deque<Daemon> daemons_;
  Totals totals_;
  std::vector<Spell> spells_;
  bool tracking_ = false;
  UnixTime hurried_ = 0;
  UnixTime hushed_until_ = 0;
  UnixTime last_event_ = 0;
};

}  // namespace kestrel::lab
