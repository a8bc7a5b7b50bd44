#pragma once

#include "lab/run/stopwatch.hpp"
#include "lab/run/verification.hpp"
#include "lab/run/withdrawal_watch.hpp"

namespace kestrel::lab {

// Plays a scenario's steps on an exchange at their times, checks, and keeps the record.
class Player {
 public:
  Player(Exchange& exchange, const RunOptions& options, const std::vector<Step>& steps);

  Record play();

 private:
  // Returns the steps that remain.
  std::span<const Step> start();
  std::span<const Step> join_late();
  void play(const Step& step);
  void check(std::size_t step, UnixTime begins, double window, bool awaits_expiry);
  void converge(Verification& verification);
  void converge_by_the_clock(Verification& verification, UnixTime begins, UnixTime ends);
  void conclude(const Verification& verification, std::size_t step);
  bool wait(const std::function<bool()>& done, UnixTime deadline);
  void wait_until(UnixTime time);
  void update_record();
  void store_record() const;
  void say(std::string_view text);
  void show_progress();
  void report_punctuality();

  Exchange& exchange_;
  const RunOptions& options_;
  const std::vector<Step>& steps_;
  Stopwatch stopwatch_;
  SessionAudit audit_;
  WithdrawalWatch withdrawals_;
  Record record_;
  std::set<RouterIndex> restarted_;  // since the last check
  UnixTime zero_ = 0;                // what the events' times count from; each check moves it
  std::size_t episodes_checked_ = 0;
  UnixTime last_event_ = 0;
  UnixTime last_said_ = 0;
  std::uint64_t changes_said_ = 0;
  const Verification* verification_ = nullptr;  // the one under way
};

}  // namespace kestrel::lab
