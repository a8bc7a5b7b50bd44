#pragma once

#include <thread>

#include "core/router/flow_router.hpp"
#include "core/router/router.hpp"
#include "shell/io/event_loop.hpp"
#include "shell/nftables/ruleset.hpp"

namespace kestrel::nftables {

// Keeps the kernel's table in step with the router's best rules. A thread writes one change at a
// time, and whatever happens meanwhile goes into the next.
class Enforcer {
 public:
  // Makes the table, or throws std::runtime_error. With the socket that owned it before an upgrade,
  // it leaves the kernel alone until the loop runs.
  Enforcer(EventLoop& loop, Router& router, std::optional<int> inherited = {});
  Enforcer(const Enforcer&) = delete;
  Enforcer& operator=(const Enforcer&) = delete;
  Enforcer(Enforcer&&) = delete;
  Enforcer& operator=(Enforcer&&) = delete;
  ~Enforcer() { flows_.follow(nullptr); }

  [[nodiscard]] int descriptor() const { return ruleset_.descriptor(); }
  // Of a rule that is in use. Nothing if the kernel has it.
  [[nodiscard]] std::optional<std::string> why_not_installed(const flow::Match& match) const;
  [[nodiscard]] std::size_t installed_count() const;
  // The changes are numbered. The first that has all that is known now, and the last that is done.
  [[nodiscard]] std::uint64_t awaited_change() const { return started_ + (has_news_ ? 1 : 0); }
  [[nodiscard]] std::uint64_t finished_change() const { return finished_; }

 private:
  struct Standing {
    std::uint64_t id = 0;
    flow::Action action;
    std::uint64_t change = 0;  // that brings it
    std::string obstacle{};
  };
  // The thread's, while it runs.
  struct Job {
    Ruleset::Changes changes;
    Ruleset::Refusals refused{};
    std::string error{};
  };

  void note(const flow::Match& match);
  void start();
  void finish();

  EventLoop& loop_;
  FlowRouter& flows_;
  Ruleset ruleset_;
  std::set<flow::Match> changed_;
  bool has_news_ = true;
  std::map<flow::Match, Standing> standings_;
  std::uint64_t started_ = 0;
  std::uint64_t finished_ = 0;
  std::uint64_t succeeded_ = 0;
  std::string error_;
  EventLoop::Timer timer_{loop_, [this] { start(); }};
  std::shared_ptr<Job> job_;
  std::jthread writer_;
};

}  // namespace kestrel::nftables
