#pragma once

#include <map>
#include <thread>

#include "run/routers.hpp"

namespace history {

// Records routers' tables: on request at the moments that matter, and of each in turn otherwise.
class Inspector {
 public:
  Inspector(const Scenario& scenario, const Routers& routers, RecordWriter& record);

  void sample_after(Millis delay, RouterId router);
  void record_table(RouterId router, TableKind kind);

 private:
  void record_answer(RouterId router, TableKind kind, const char* verb, const char* object);
  void run(const std::stop_token& stop);
  std::optional<RouterId> next_due();

  const Prefixes& prefixes_;
  const Routers& routers_;
  RecordWriter& record_;
  std::size_t router_count_;
  std::mutex mutex_;
  std::multimap<Millis, RouterId> requests_;
  RouterId next_in_turn_ = 0;
  Millis next_turn_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace history
