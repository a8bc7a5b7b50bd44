#include "shell/kestreld/reloader.hpp"

#include <algorithm>

#include "shell/config_file/load.hpp"
#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {
namespace {

constexpr const char* nothing_awaits =
    "no reload awaits confirmation; one that was not confirmed in time is rolled back";

}  // namespace

void Reloader::request(control::ReloadOptions options, Done done) {
  add({options}, std::move(done));
}

Reloader::Outcome Reloader::confirm() {
  // After a stall, this may come before a timer that is overdue.
  if (!earlier_ || Clock::now() >= status_.confirm_by) return std::unexpected(nothing_awaits);
  stop_waiting();
  log_line("the reload is confirmed");
  return {};
}

void Reloader::roll_back(Done done) {
  if (!earlier_) {
    done(std::unexpected(nothing_awaits));
    return;
  }
  add({{.force = true}, stop_waiting()}, std::move(done));
}

Reloader::SharedConfig Reloader::stop_waiting() {
  expiry_.set(never);
  status_.confirm_by.reset();
  return std::exchange(earlier_, nullptr);
}

void Reloader::add(Job job, Done done) {
  if (jobs_.size() > 1 && jobs_.back().is_plain() && job.is_plain()) {
    jobs_.back().options.force |= job.options.force;
  } else {
    jobs_.push_back(std::move(job));
  }
  if (done) jobs_.back().waiting.push_back(std::move(done));
  if (jobs_.size() == 1) start();
}

void Reloader::start() {
  if (earlier_) {
    loaded_ = std::unexpected(control::awaits_confirmation);
    finish();
    return;
  }
  if (Clock::now() < pause_until_()) {
    pause_.set(pause_until_());
    return;
  }
  reader_ =
      run_in_background([this, running = config_().get(), restored = jobs_.front().restored.get()] {
        const auto load = [&] {
          loaded_ = restored != nullptr ? *restored : load_config(path_, {}, running);
        };
        if (!run_if_memory_allows(load))
          loaded_ = std::unexpected("there is not enough memory to read " + path_.string());
        loop_.post([this] { finish(); });
      });
}

void Reloader::finish() {
  reader_ = {};
  if (loaded_ && Clock::now() < pause_until_()) {
    start();  // afresh, since the file may have been mended by then
    return;
  }
  const Job job = std::move(jobs_.front());
  jobs_.pop_front();
  const Outcome outcome = apply(job);
  status_.last_succeeded = outcome && !job.restored;
  if (outcome) std::ranges::for_each(outcome->warnings, log_line);
  if (job.restored) {
    log_line(outcome
                 ? "rolled back an unconfirmed reload; the files still have its settings"
                 : "the rollback failed, and the unconfirmed settings stay: " + outcome.error());
  } else {
    log_line(outcome ? "reloaded " + path_.string() + (earlier_ ? ", subject to confirmation" : "")
                     : "reload refused, nothing changed: " + outcome.error());
  }
  if (is_busy()) start();
  for (const Done& done : job.waiting) done(outcome);
}

Reloader::Outcome Reloader::apply(const Job& job) {
  if (!loaded_) return std::unexpected(loaded_.error());
  SharedConfig earlier = job.options.confirm_within ? config_() : nullptr;
  Outcome outcome = apply_(std::move(*loaded_), job.options.force);
  if (!outcome) return outcome;
  status_.last_applied = Clock::now();
  if (earlier) {
    earlier_ = std::move(earlier);
    status_.confirm_by = Clock::now() + *job.options.confirm_within;
    expiry_.set(*status_.confirm_by);
  }
  return outcome;
}

}  // namespace kestrel
