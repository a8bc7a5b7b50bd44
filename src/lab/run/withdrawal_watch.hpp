#pragma once

#include "lab/check/path_rules.hpp"
#include "lab/run/exchange.hpp"

namespace kestrel::lab {

// The second promise. Unless a check has found everything right by then, hold time + 5 s after a
// session is lost the tables of its two ends, and of their neighbors, are searched for its routes.
class WithdrawalWatch {
 public:
  WithdrawalWatch(Exchange& exchange, unsigned hold_seconds)
      : exchange_{exchange}, allowance_{hold_seconds + 5.0} {}

  void note(const Step& step, const Effect& effect);
  void all_is_right() { losses_.clear(); }

  [[nodiscard]] UnixTime next_deadline() const;
  // Call once the next deadline has passed.
  Findings search();
  // In seconds past the deadline. A route that was late by less may have been missed.
  [[nodiscard]] double longest_search() const { return longest_search_; }

 private:
  struct Loss {
    UnixTime at = 0;
    std::set<SessionIndex> sessions;
    // With another fault close by, a neighbor may rightly not have heard the withdrawal yet.
    bool alone = true;
  };
  // Routes that a router must no longer have: from `sender`, and starting with `path`.
  struct Ban {
    RouterId sender{};
    std::vector<Asn> path;
  };
  using Bans = std::map<RouterIndex, std::vector<Ban>>;

  [[nodiscard]] Bans bans_after(const Loss& loss) const;
  void ban_at_neighbors(RouterIndex end, Asn lost, Bans& bans) const;

  Exchange& exchange_;
  double allowance_;
  double longest_search_ = 0;
  std::deque<Loss> losses_;
  std::map<RouterIndex, UnixTime> resumed_;
};

}  // namespace kestrel::lab
