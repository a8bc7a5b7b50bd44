#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// How many different origin ASes each source has on offer. Whatever stores a path adds its origin
// once, however many prefixes use it, and removes it once when the path goes.
class OriginTally {
 public:
  explicit OriginTally(std::uint64_t seed) : seed_{seed} {}

  void add(Slot source, Asn origin) {
    if (source >= by_source_.size()) by_source_.resize(source + 1);
    ++by_source_[source][key_of(origin)];
  }
  void remove(Slot source, Asn origin) {
    Paths& paths = by_source_[source];
    const auto entry = paths.find(key_of(origin));
    if (--entry->second == 0) paths.erase(entry);
  }
  [[nodiscard]] std::size_t count(Slot source) const {
    return source < by_source_.size() ? by_source_[source].size() : 0;
  }

 private:
  using Paths = boost::unordered_flat_map<std::uint32_t, std::uint32_t>;  // how many, by origin

  // One key for each AS, but a neighbor cannot choose ones that collide.
  [[nodiscard]] std::uint32_t key_of(Asn origin) const {
    return static_cast<std::uint32_t>(std::to_underlying(origin) * (seed_ | 1));
  }

  std::uint64_t seed_;
  std::vector<Paths> by_source_;
};

}  // namespace kestrel
