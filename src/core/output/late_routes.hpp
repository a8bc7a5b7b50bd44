#pragma once

#include <map>
#include <vector>

#include "core/output/deliveries.hpp"

namespace kestrel {

// The routes that a first transfer has passed over, since a hold or the kernel kept them back.
// End-of-RIB follows them. It waits for none that comes later, so churn cannot put it off.
class LateRoutes {
 public:
  LateRoutes(const Table& table, const Deliveries& deliveries)
      : table_{table}, deliveries_{deliveries} {}

  // Their transfers have ended otherwise.
  void begin(SlotMask recipients);
  void forget(unsigned position);
  // Those that lack some.
  [[nodiscard]] SlotMask waiting() const { return waiting_; }
  // Those that have got the last since the previous call.
  SlotMask take_served();

 private:
  struct Wait {
    std::vector<PrefixGroup> prefixes;
    std::size_t next = 0;  // to look at
  };

  [[nodiscard]] SlotMask lacking(RowRef row) const;
  void note(RowRef row, SlotMask recipients);
  void prune(unsigned position, Wait& wait) const;

  const Table& table_;
  const Deliveries& deliveries_;
  std::map<unsigned, Wait> waits_;  // by position
  SlotMask waiting_ = 0;
};

}  // namespace kestrel
