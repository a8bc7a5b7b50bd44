#pragma once

#include <optional>
#include <set>

#include "core/fib/kernel_table.hpp"
#include "shell/io/file_job.hpp"

namespace kestrel {

// Asks by ARP whether the resolver's stray next hops are on their senders' links.
class NextHopSearch {
 public:
  NextHopSearch(EventLoop& loop, KernelTable& table) : loop_{loop}, table_{table} {}

  void follow_table();

 private:
  void ask();

  EventLoop& loop_;
  KernelTable& table_;
  std::uint64_t revision_ = 0;
  std::set<Gateway> sought_;
  Duration pause_{};
  std::optional<FileJob> job_;  // since a request may wait long for Linux's routing lock
  EventLoop::Timer timer_{loop_, [this] { ask(); }};
};

}  // namespace kestrel
