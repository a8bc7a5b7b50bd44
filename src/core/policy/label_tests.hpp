#pragma once

#include "core/policy/rule.hpp"

namespace kestrel {

// All that some rules can make of a label, whatever the rest of the route is. The rules must
// outlive it.
class LabelTests {
 public:
  void add(const Rule& rule);
  [[nodiscard]] bool empty() const { return tests_.empty() && changes_.empty(); }
  // See Filter::classify().
  [[nodiscard]] std::optional<std::uint64_t> classify(LabelParts label) const;

 private:
  std::vector<const Condition::Test*> tests_;
  std::vector<const Changes*> changes_;  // to communities
};

}  // namespace kestrel
