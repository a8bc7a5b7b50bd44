#pragma once

#include <filesystem>
#include <set>

#include "core/fib/kernel_table.hpp"
#include "shell/io/event_loop.hpp"

namespace kestrel {

// Tells the daemon's next run which next hops have had a specific route. Nothing else can tell one
// that the IGP has lost from one that the default route is meant to reach.
class NextHopFile {
 public:
  NextHopFile(EventLoop& loop, KernelTable& table, const Config& config);

  void load();
  void follow_table();  // saves soon, if anything may have changed
  void save();

 private:
  KernelTable& table_;
  std::filesystem::path path_;
  std::set<Address> saved_;
  std::uint64_t revision_ = 0;
  bool is_due_ = false;
  bool has_failed_ = false;
  EventLoop::Timer timer_;
};

}  // namespace kestrel
