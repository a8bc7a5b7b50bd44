#pragma once

#include "core/policy/rule.hpp"

namespace kestrel {

// What the rules before some point in a list may have done to a route.
class EarlierChanges {
 public:
  // They must outlive this.
  void add(const Changes& changes) {
    if (!changes.empty()) all_.push_back(&changes);
  }

  // If false, the condition can hold there only if it held as the route reached the first rule.
  [[nodiscard]] bool may_satisfy(const Condition& condition) const;

 private:
  std::vector<const Changes*> all_;
};

}  // namespace kestrel
