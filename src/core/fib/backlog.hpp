#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "core/table/ids.hpp"

namespace kestrel {

// Why a prefix's kernel route must be looked at, the most pressing first.
enum class Chore : std::uint8_t {
  clearing,    // it keeps many others from moving in one request
  removal,     // the kernel holds a route that should not be there
  correction,  // it sends the traffic the wrong way
  addition,    // it has no route
  grooming,    // it forwards correctly, but the backup may be out of date
};

// The prefixes that wait for the kernel. Each waits once, however often it changes.
class Backlog {
 public:
  void add(Chore chore, PrefixGroup group) {
    if (group.prefixes == 0) return;
    Queue& queue = queues_.at(std::to_underlying(chore));
    if (group.page >= queue.waiting.size()) queue.waiting.resize(group.page + 1);
    if (queue.waiting[group.page] == 0) queue.pages.push_back(group.page);
    queue.waiting[group.page] |= group.prefixes;
  }

  std::optional<std::pair<Chore, PrefixGroup>> take() {
    for (Queue& queue : queues_) {
      if (queue.pages.empty()) continue;
      const PageId page = queue.pages.front();
      queue.pages.pop_front();
      return {{static_cast<Chore>(&queue - queues_.data()),
               {page, std::exchange(queue.waiting[page], 0)}}};
    }
    return {};
  }

  [[nodiscard]] bool empty() const {
    return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.pages.empty(); });
  }

 private:
  struct Queue {
    std::deque<PageId> pages;
    std::vector<PrefixMask> waiting;
  };

  std::array<Queue, 5> queues_;
};

}  // namespace kestrel
