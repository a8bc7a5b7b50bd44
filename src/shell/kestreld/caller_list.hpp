#pragma once

#include <filesystem>

#include "core/router/router.hpp"
#include "shell/io/file_job.hpp"

namespace kestrel {

// Tells the next run which neighbors from a range hold our routes through a graceful restart, so
// that it can call them. The list is a file beside the control socket, with an address on each
// line, and exists only while there are such neighbors. Without it, the next run waits for calls.
class CallerList : private NeighborObserver {
 public:
  CallerList(EventLoop& loop, Router& router);
  CallerList(const CallerList&) = delete;
  CallerList& operator=(const CallerList&) = delete;
  CallerList(CallerList&&) = delete;
  CallerList& operator=(CallerList&&) = delete;
  ~CallerList() override { router_.remove_observer(*this); }

  // At a start: calls those that the last run has listed.
  void call_back();

 private:
  struct Draft {
    std::string text;
    std::string error;
  };

  void neighbor_up(const Neighbor& neighbor) override { follow(neighbor); }
  void neighbor_down(const Neighbor& neighbor) override { follow(neighbor); }
  void neighbors_changed() override { timer_.set(Clock::now()); }
  void follow(const Neighbor& neighbor);
  void update();
  void try_again(const std::string& error);

  EventLoop& loop_;
  Router& router_;
  std::filesystem::path path_;
  // What the file has or is being given, if we know.
  std::optional<std::string> text_{""};
  std::weak_ptr<Draft> under_way_;  // until the disk has answered
  std::optional<FileJob> writer_;
  RateLimit complaints_{1, Seconds{3600}};
  EventLoop::Timer timer_{loop_, [this] { update(); }};
};

}  // namespace kestrel
