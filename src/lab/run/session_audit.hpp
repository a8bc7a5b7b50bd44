#pragma once

#include "lab/run/exchange.hpp"

namespace kestrel::lab {

// For each router of the scenario that could be asked, the status of each of its links.
using SessionStatuses = std::vector<std::vector<SessionStatus>>;
SessionStatuses read_sessions(Exchange& exchange, const std::vector<RouterIndex>& routers);

// Finds the sessions that restarted, and the links that were suspected, although no event touched
// them.
class SessionAudit {
 public:
  SessionAudit(const Exchange& exchange, const RunOptions& options);

  void note(const Step& step, const Effect& effect);
  // For a host that joins a running exchange, whose neighbors may still hold its old sessions.
  void excuse_all();
  struct Review {
    Findings findings;
    std::vector<UnixTime> false_suspicions;  // where an end had several, all have the last's time
  };
  // Call at each check.
  Review review(const SessionStatuses& statuses);

 private:
  // One spell of faults. Each explains one reset, while it lasts or shortly after, when the hold
  // timer can still expire. A short cut or pause explains none.
  struct Excuse {
    static constexpr std::uint64_t any_number = 1U << 30;

    std::uint64_t resets = 0;
    UnixTime from = 0;
    UnixTime until = 0;
  };
  using Excuses = std::vector<Excuse>;
  struct Entry {
    void add(const Excuse& excuse, bool continues_a_spell);

    std::array<std::uint64_t, 2> starts{1, 1};  // as each end last counted them
    Excuses excuses{Excuse{}};                  // since the last check, in order; never empty
    std::array<Excuses, 2> unread;              // from the checks at which that end was paused
    std::array<std::uint64_t, 2> suspicions{};
    UnixTime silent_since = 0;     // 0 if the disturbance is more than a silence
    UnixTime disturbed_until = 0;  // when the last disturbance ended
    bool is_choked = false;        // as of its last `slow` or `lossy`
  };

  [[nodiscard]] static bool explain(const Excuses& excuses, std::uint64_t resets,
                                    UnixTime last_down);
  void carry_over(SessionIndex session);
  void note_loss(SessionIndex session, UnixTime at);
  void note_return(SessionIndex session, UnixTime excused_until);
  [[nodiscard]] bool breaks(const Event& event, SessionIndex session) const;
  // As that end last counted them.
  std::uint64_t& suspicions_at(RouterIndex end, SessionIndex session);
  void review_suspicions(RouterIndex router, SessionIndex session, const SessionStatus& status,
                         Review& review);
  [[nodiscard]] bool is_disturbed(SessionIndex session) const;
  [[nodiscard]] const SessionStatus* status_at(RouterIndex end, SessionIndex session,
                                               const SessionStatuses& statuses) const;
  [[nodiscard]] std::string describe_reset(SessionIndex session,
                                           const SessionStatuses& statuses) const;
  [[nodiscard]] bool is_birds_collision(RouterIndex router, const Link& link,
                                        const SessionStatuses& statuses) const;

  const Fleet& fleet_;
  const Conditions& conditions_;
  const Scenario& scenario_;
  unsigned hold_seconds_;
  bool has_bfd_;
  bool is_on_one_host_;
  std::vector<Entry> entries_;
};

}  // namespace kestrel::lab
