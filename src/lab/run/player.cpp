#include "lab/run/player.hpp"

#include "lab/report/report.hpp"
#include "lab/run/harm.hpp"
#include "lab/run/least_work.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

// By the clock, no check passes before this much of its window is over.
constexpr double settling_share = 0.6;
// After this long without a change, a host takes it that reading its tables slows nobody's repair.
constexpr double quiet_seconds = 5;
// A lab that starts this long after the agreed time takes the exchange to be under way.
constexpr double late_seconds = 10;

Record blank_record(const Scenario& scenario, const RunOptions& options) {
  return {.scenario = options.scenario,
          .digest = scenario.digest,
          .routers = scenario.routers.size(),
          .members = scenario.members.size(),
          .sessions = scenario.sessions.size(),
          .prefixes = scenario.prefixes.size(),
          .checks_planned = 1 + static_cast<std::size_t>(
                                    std::ranges::count_if(scenario.events, &Event::is_check)),
          .hold_seconds = options.hold_seconds,
          .bfd = options.bfd,
          .plain = options.plain,
          .equal_shares = options.fleet.equal_shares,
          .hosts = std::max<std::size_t>(1, options.hosts.size()),
          .host = options.fleet.host,
          .launched = unix_now()};
}

}  // namespace

Player::Player(Exchange& exchange, const RunOptions& options, const std::vector<Step>& steps)
    : exchange_{exchange},
      options_{options},
      steps_{steps},
      stopwatch_{exchange},
      audit_{exchange, options},
      withdrawals_{exchange, options.hold_seconds},
      record_{blank_record(exchange.scenario(), options)} {}

Record Player::play() {
  record_.began = last_event_ = options_.by_the_clock() ? options_.start_at : unix_now();
  zero_ = record_.began + options_.start_window;
  for (const Step& step : unix_now() > record_.began + late_seconds ? join_late() : start()) {
    withdrawals_.look_ahead(std::span{steps_}.subspan(step.number - 1));
    wait_until(zero_ + step.at());
    if (step.kind != Step::Kind::check) {
      play(step);
      continue;
    }
    check(step.number, zero_ + step.at(), options_.check_window,
          step.events[0].verb == Verb::check);
    zero_ = options_.by_the_clock() ? zero_ + options_.check_window : unix_now() - step.at();
  }
  update_record();
  report_punctuality();
  exchange_.meanwhile([&] { count_least_work(exchange_.scenario(), steps_, record_); });
  store_record();
  // Other hosts may still be checking, and would see our routers vanish.
  if (options_.by_the_clock()) wait_until(zero_ + (steps_.empty() ? 0 : steps_.back().at()));
  return record_;
}

std::span<const Step> Player::start() {
  wait_until(record_.began);
  say(fmt::format("starting {} daemons: {}", exchange_.fleet().routers().size(),
                  describe_exchange(record_)));
  stopwatch_.open(0, "cold start", false);
  stopwatch_.started(record_.began, {});
  exchange_.start();
  check(0, record_.began, options_.start_window, true);
  exchange_.meanwhile([&] { exchange_.meter().measure_settled(); });
  exchange_.monitor().start_tracking();
  exchange_.refresh(late_seconds);
  if (!options_.by_the_clock()) zero_ = unix_now();
  return steps_;
}

std::span<const Step> Player::join_late() {
  std::span rest{steps_};
  const Step* last_fault = nullptr;  // since the last check
  for (; !rest.empty(); rest = rest.subspan(1)) {
    const bool is_check = rest[0].kind == Step::Kind::check;
    const double window = is_check ? options_.check_window : 0;
    if (zero_ + rest[0].at() + window * settling_share > unix_now()) break;
    if (!is_check) exchange_.play(rest[0]);
    if (rest[0].kind == Step::Kind::fault) last_fault = rest.data();
    if (is_check) last_fault = nullptr;
    zero_ += window;
  }
  if (rest.empty()) refuse("by --start-at, this run is already over");
  say("joining the running exchange");
  if (last_fault != nullptr) {
    stopwatch_.open(*last_fault);
    stopwatch_.started(zero_ + last_fault->at(), {});
  }
  exchange_.monitor().start_tracking();
  exchange_.start();
  audit_.excuse_all();
  restarted_ = {exchange_.fleet().routers().begin(), exchange_.fleet().routers().end()};
  record_.restarts += restarted_.size();
  last_event_ = unix_now();
  return rest;
}

void Player::play(const Step& step) {
  if (step.kind == Step::Kind::fault && stopwatch_.is_open()) {
    record_.episodes.push_back(stopwatch_.close_early());
  }
  const bool opens = step.kind != Step::Kind::background && !stopwatch_.is_open();
  if (opens) stopwatch_.open(step);
  const Effect effect = exchange_.play(step);
  last_event_ = options_.by_the_clock() ? zero_ + step.at() : effect.at;
  if (opens) {
    stopwatch_.started(last_event_, effect.lost);
    say(step.label());
  } else if (step.kind == Step::Kind::change) {
    stopwatch_.extend(last_event_);
  }
  audit_.note(step, effect);
  withdrawals_.note(step, effect);
  restarted_.insert(effect.restarted.begin(), effect.restarted.end());
  record_.restarts += effect.restarted.size();
  record_.sessions_lost += effect.lost.size();
}

void Player::check(std::size_t step, UnixTime begins, double window, bool awaits_expiry) {
  Verification verification{exchange_, last_event_, awaits_expiry};
  verification_ = &verification;
  if (options_.by_the_clock()) {
    converge_by_the_clock(verification, begins, begins + window);
  } else {
    converge(verification);
  }
  verification_ = nullptr;
  conclude(verification, step);
}

// Past the deadline the promise is broken already, but a mesh still at work may finish, so that
// the report can say how long it took.
void Player::converge(Verification& verification) {
  const UnixTime gives_up = unix_now() + options_.timeout;
  const auto is_overdue = [&] {
    const UnixTime now = unix_now();
    return now > gives_up || (now > last_event_ + options_.deadline &&
                              now > verification.last_activity() + options_.deadline / 6);
  };
  const auto is_time_to_look = [&] { return verification.looks_final() || is_overdue(); };
  wait(is_time_to_look, gives_up);
  verification.solve();
  for (double pause = 0.25;; pause = std::min(2 * pause, 5.0)) {
    wait(is_time_to_look, gives_up);
    const bool is_last = is_overdue();
    if (verification.round() || is_last) return;
    wait_until(unix_now() + pause);
  }
}

// Other hosts may still be at work when ours is quiet, so an early round only spares the later ones
// the tables that stay as they are.
void Player::converge_by_the_clock(Verification& verification, UnixTime begins, UnixTime ends) {
  const double window = ends - begins;
  const UnixTime last_round = ends - window * (1 - settling_share) / 2;
  // A host that overran would play its half of the next cuts late, and spoil the rest of the run.
  const UnixTime last_read = (last_round + ends) / 2;
  const UnixTime settled = begins + window * settling_share;
  const auto is_quiet = [&] {
    return verification.looks_final() && unix_now() > verification.last_activity() + quiet_seconds;
  };
  wait(is_quiet, settled);
  // A host that was paused gets here late, with nothing to check and events to catch up on.
  if (!exchange_.fleet().present().empty()) verification.solve();
  if (unix_now() < settled) verification.round(last_read);
  wait_until(settled);
  while (true) {
    wait([&] { return verification.looks_final(); }, last_round);
    if (verification.round(last_read) || unix_now() >= last_round) break;
    wait_until(std::min(unix_now() + 1, last_round));
  }
  if (unix_now() > ends && !exchange_.fleet().present().empty()) {
    record_.findings.note(Flaw::unchecked,
                          fmt::format("host {} overran a check's window by {:.1f} s",
                                      options_.fleet.host, unix_now() - ends));
  }
}

void Player::conclude(const Verification& verification, std::size_t step) {
  Check& check = record_.checks.emplace_back(verification.summary());
  check.step = step;
  Findings findings = verification.findings(std::exchange(restarted_, {}));
  // A check that could not read every table has failed anyway, and may have no time left.
  const bool reads_tables = findings.count(Flaw::unchecked) == 0;
  findings.merge(findings.empty() ? withdrawals_.all_is_right(verification.awaits_expiry())
                                  : withdrawals_.search_overdue(reads_tables));
  // A slow link moves the deadline, since the changes may not fit through it in the time. A lossy
  // one is a change that goes on.
  const Conditions& conditions = exchange_.conditions();
  if (check.convergence > options_.deadline && conditions.rate_limits().empty() &&
      !conditions.has_lossy_links()) {
    findings.note(Flaw::slow_convergence, fmt::format("check {} took {:.1f} s to converge",
                                                      record_.checks.size(), check.convergence));
  }
  const bool was_timed = stopwatch_.is_open();
  if (was_timed) record_.episodes.push_back(stopwatch_.close_at_check(verification.sessions()));
  const auto episodes = std::span{record_.episodes}.subspan(
      std::exchange(episodes_checked_, record_.episodes.size()));
  const SessionAudit::Review review = audit_.review(verification.sessions());
  findings.merge(review.findings);
  count_false_suspicions(review.false_suspicions, episodes);
  if (step != 0) measure_harm(exchange_, episodes);
  record_.findings.merge(findings);

  std::string text = findings.empty() ? "all right" : "WRONG";
  if (was_timed) {
    text += fmt::format(", clean {:.3f} s after {}", record_.episodes.back().clean(),
                        record_.episodes.back().label);
  }
  say(fmt::format("checked {} routes on {} routers: {}", format_count(check.routes), check.routers,
                  text));
  for (const auto& [flaw, entry] : findings.entries) {
    say(fmt::format("  {}: {}", meaning_of(flaw).name, entry.examples.front()));
  }
  if (!options_.record_folder.empty()) update_record();
}

bool Player::wait(const std::function<bool()>& done, UnixTime deadline) {
  const auto done_or_talk = [&] {
    show_progress();
    return done();
  };
  while (!exchange_.wait(done_or_talk, std::min(deadline, withdrawals_.next_deadline()))) {
    if (unix_now() < withdrawals_.next_deadline()) return false;
    record_.findings.merge(withdrawals_.search_overdue(true));
  }
  return true;
}

void Player::wait_until(UnixTime time) {
  wait([] { return false; }, time);
}

void Player::update_record() {
  record_.updates = exchange_.monitor().totals().updates_sent;
  record_.last_resort_withdrawals = exchange_.monitor().totals().last_resort_withdrawals;
  record_.latest_keepalive_ms = exchange_.monitor().totals().latest_keepalive_ms;
  record_.longest_search = withdrawals_.longest_search();
  record_.cpu_seconds = exchange_.cpu_seconds();
  record_.bytes_between_hosts = exchange_.network().bytes_from_other_hosts();
  exchange_.meter().write_to(record_);
  store_record();
}

void Player::store_record() const {
  if (options_.record_folder.empty()) return;
  std::filesystem::create_directories(options_.record_folder);
  save_record(record_, options_.record_folder /
                           fmt::format("host{}-{:.0f}.json", record_.host, record_.launched));
}

void Player::say(std::string_view text) {
  last_said_ = unix_now();
  fmt::print(stderr, "{:7.1f} s  {}\n", last_said_ - record_.began, text);
}

void Player::report_punctuality() {
  DelayLine* line = exchange_.network().delay_line();
  if (line == nullptr) return;
  const Punctuality links = line->punctuality();
  say(
      fmt::format("the links carried {} packets: half at most {:.2f} ms late, 99% {:.2f} ms, all "
                  "{:.2f} ms",
                  format_count(links.packets), 1000 * links.median, 1000 * links.slowest_percent,
                  1000 * links.slowest));
  if (links.overflows > 0) {
    say(fmt::format("warning: they lost {} more, as this host could not keep up",
                    format_count(links.overflows)));
  }
}

void Player::show_progress() {
  constexpr double interval = 2;
  if (unix_now() < std::max(last_said_, record_.began) + interval) return;
  const std::uint64_t changes = exchange_.monitor().totals().changes;
  say(fmt::format("  {} more route changes{}{}",
                  format_count(changes - std::exchange(changes_said_, changes)),
                  verification_ == nullptr ? "" : "; ",
                  verification_ == nullptr ? "" : verification_->progress()));
}

}  // namespace kestrel::lab
