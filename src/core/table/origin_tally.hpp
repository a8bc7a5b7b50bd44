#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/table/offer.hpp"

namespace kestrel {

// How many different origin ASes each source has on offer. Whatever stores a path adds its origin
// once, however many prefixes use it, and removes it once when the path goes.
class OriginTally {
 public:
  // Above any limit, so a count that starts afresh need go no further.
  static constexpr std::size_t ceiling = 10'000;
  // This one cannot start afresh. So it overflows only at twice the Internet's number.
  static constexpr std::size_t most_kept = 200'000;

  explicit OriginTally(std::uint64_t seed) : seed_{seed} {}

  // Only routes that could go to a provider, were they accepted.
  static bool counts(Assessment assessment) {
    return assessment.reach == Reach::everyone && assessment.rejection != Rejection::route_leak;
  }

  void add(Slot source, Asn origin) {
    if (source >= by_source_.size()) by_source_.resize(source + 1);
    Tally& tally = by_source_[source];
    ++tally.paths;
    if (tally.has_overflowed) return;
    ++tally.paths_by_origin[key_of(origin)];
    if (tally.paths_by_origin.size() == most_kept) tally = {tally.paths, true};
  }
  void remove(Slot source, Asn origin) {
    Tally& tally = by_source_[source];
    if (--tally.paths == 0) {
      tally = {};
    } else if (!tally.has_overflowed) {
      const auto entry = tally.paths_by_origin.find(key_of(origin));
      if (--entry->second == 0) tally.paths_by_origin.erase(entry);
    }
  }
  // After an overflow it may be too high, until the source has no path left.
  [[nodiscard]] std::size_t count(Slot source) const {
    if (source >= by_source_.size()) return 0;
    const Tally& tally = by_source_[source];
    return tally.has_overflowed ? std::min(tally.paths, ceiling) : tally.paths_by_origin.size();
  }
  [[nodiscard]] bool has(Slot source, Asn origin) const {
    return source < by_source_.size() &&
           by_source_[source].paths_by_origin.contains(key_of(origin));
  }

 private:
  struct Tally {
    std::size_t paths = 0;
    bool has_overflowed = false;
    boost::unordered_flat_map<std::uint32_t, std::uint32_t> paths_by_origin;
  };

  // One key for each AS, but a neighbor cannot choose ones that collide.
  [[nodiscard]] std::uint32_t key_of(Asn origin) const {
    return static_cast<std::uint32_t>(std::to_underlying(origin) * (seed_ | 1));
  }

  std::uint64_t seed_;
  std::vector<Tally> by_source_;
};

}  // namespace kestrel
