#pragma once

#include <latch>

#include "neighbors/crowd.hpp"

namespace kestrel::bench {

// A thread for each feed. They start before the clock does, as hundreds take a while.
class Senders {
 public:
  // Returns what sets them sending their tables, which must be called.
  std::function<void()> prepare(Crowd& crowd, const Workload& workload) {
    const auto go = std::make_shared<std::latch>(1);
    for (std::size_t index = 0; index < workload.feeds.size(); ++index) {
      threads_.emplace_back([&crowd, &workload, go, index] {
        go->wait();
        crowd.send(index, workload.feeds[index].stream);
      });
    }
    return [go] { go->count_down(); };
  }

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::bench
