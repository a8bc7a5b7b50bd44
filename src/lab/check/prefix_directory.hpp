#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <vector>

#include "lab/scenario/prefix_hash.hpp"
#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// Finds a scenario's prefixes from their wire form. A check of the whole exchange does so two
// billion times, which is why prefixes of up to 56 bits have a table of their own.
class PrefixDirectory {
 public:
  static constexpr PrefixIndex unknown = std::numeric_limits<PrefixIndex>::max();

  struct Found {
    PrefixIndex index = unknown;
    std::uint32_t offset = 0;  // of the prefix in the NLRI
  };

  explicit PrefixDirectory(const std::vector<Prefix>& prefixes);

  // Replaces `found` with one entry for each prefix. Throws a Refusal if `nlri` is malformed.
  void find_all(Family family, Bytes nlri, std::vector<Found>& found) const;

 private:
  PerFamily<boost::unordered_flat_map<std::uint64_t, PrefixIndex>> short_;
  boost::unordered_flat_map<Prefix, PrefixIndex, PrefixHash> long_;
};

// The prefix at the start of `nlri`, which must be well formed.
Prefix first_prefix(Family family, Bytes nlri);

}  // namespace kestrel::lab
