#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/base/attributes.hpp"

namespace kestrel {

// The prefixes for which one session has offered a route that would cut a neighbor off. Import asks
// the kernel's table about each of its routes for them. Other sessions' imports stay free to ignore
// the prefix. It only grows, and only by prefixes that hold a neighbor's address.
class GuardedPrefixes {
 public:
  using Test = std::function<bool(const Prefix&, const Attributes&, bool discards)>;

  explicit GuardedPrefixes(Test is_refused) : is_refused_{std::move(is_refused)} {}

  void add(const Prefix& prefix) {
    if (numbers_.emplace(prefix, prefixes_.size() + 1).second) prefixes_.push_back(prefix);
  }

  [[nodiscard]] bool empty() const { return prefixes_.empty(); }
  // 0 if it is none of them.
  [[nodiscard]] std::uint32_t number_of(const Prefix& prefix) const {
    const auto found = numbers_.find(prefix);
    return found == numbers_.end() ? 0 : found->second;
  }
  [[nodiscard]] bool refuses(std::uint32_t number, const Attributes& route, bool discards) const {
    return is_refused_(prefixes_.at(number - 1), route, discards);
  }

 private:
  Test is_refused_;
  std::vector<Prefix> prefixes_;
  std::map<Prefix, std::uint32_t> numbers_;
};

}  // namespace kestrel
