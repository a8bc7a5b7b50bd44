#pragma once

#include <algorithm>
#include <map>

#include "core/base/address.hpp"

namespace kestrel {

// Linux's settings that let it forward packets, by link.
class ForwardingSwitches {
 public:
  void set(Family family, unsigned link, bool is_on) { switches_[family][link] = is_on; }
  void remove_link(unsigned link) {
    for (const Family family : all_families) switches_[family].erase(link);
  }
  // On any link. A host that has told us nothing is taken to forward.
  [[nodiscard]] bool is_on(Family family) const {
    return switches_[family].empty() ||
           std::ranges::any_of(switches_[family], [](const auto& one) { return one.second; });
  }

 private:
  PerFamily<std::map<unsigned, bool>> switches_;
};

}  // namespace kestrel
