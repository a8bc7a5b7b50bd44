#include "shell/nftables/enforcer.hpp"

#include <fcntl.h>

#include <ranges>

#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::nftables {

Enforcer::Enforcer(EventLoop& loop, Router& router, std::optional<int> inherited)
    : loop_{loop},
      flows_{router.use_flows()},
      ruleset_{inherited
                   ? Ruleset{FileDescriptor{checked(fcntl(*inherited, F_DUPFD_CLOEXEC, 0), "dup")}}
                   : Ruleset{}} {
  flows_.follow(std::bind_front(&Enforcer::note, this));
  for (const auto& [match, entry] : flows_.table().entries()) changed_.insert(match);
  timer_.set(Clock::now());
}

void Enforcer::note(const flow::Match& match) {
  changed_.insert(match);
  if (!std::exchange(has_news_, true) && !job_) timer_.set(Clock::now());
}

void Enforcer::start() {
  flows_.decide();
  timer_.set(never);
  has_news_ = false;
  ++started_;
  job_ = std::make_shared<Job>();
  const flow::RuleTable::Entries& entries = flows_.table().entries();
  for (const flow::Match& match : std::exchange(changed_, {})) {
    const auto entry = entries.find(match);
    if (entry == entries.end() || entry->second.best() == nullptr) {
      if (standings_.erase(match) != 0) job_->changes[match];
      continue;
    }
    Standing wanted{entry->second.id, flow::action_in(*entry->second.best()->attributes), started_};
    Standing& standing = standings_[match];
    if (standing.id == wanted.id && standing.action == wanted.action && standing.obstacle.empty())
      continue;
    standing = std::move(wanted);
    job_->changes[match] = Filter{standing.id, standing.action};
  }
  writer_ = run_in_background([this, job = job_.get(), alive = std::weak_ptr{job_}] {
    try {
      ruleset_.apply(std::move(job->changes), job->refused);
    } catch (const std::exception& error) {
      job->error = error.what();
    }
    loop_.post([this, alive] {
      if (!alive.expired()) finish();
    });
  });
}

void Enforcer::finish() {
  writer_ = {};
  const std::shared_ptr<Job> job = std::move(job_);
  finished_ = started_;
  for (auto& [match, obstacle] : job->refused) standings_.at(match).obstacle = std::move(obstacle);
  if (std::exchange(error_, job->error) != error_)
    log_line("nftables: " + (error_.empty() ? "the table is up to date again" : error_));
  if (error_.empty()) succeeded_ = finished_;
  has_news_ |= !error_.empty();
  if (has_news_) timer_.set(Clock::now() + Seconds{error_.empty() ? 0 : 1});
}

std::optional<std::string> Enforcer::why_not_installed(const flow::Match& match) const {
  const auto found = standings_.find(match);
  if (found != standings_.end() && !found->second.obstacle.empty()) return found->second.obstacle;
  if (found != standings_.end() && found->second.change <= succeeded_) return std::nullopt;
  return error_.empty() ? "it is about to be installed" : "nftables: " + error_;
}

std::size_t Enforcer::installed_count() const {
  return std::ranges::count_if(std::views::values(standings_), [&](const Standing& standing) {
    return standing.obstacle.empty() && standing.change <= succeeded_;
  });
}

}  // namespace kestrel::nftables
