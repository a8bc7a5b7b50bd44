#pragma once

#include "lab/check/alike_routes.hpp"
#include "lab/check/oracle.hpp"

namespace kestrel::lab {

// Looking up every prefix of every table is mostly waiting for memory. A table's digest needs no
// look-up: it is the sum, over its routes, of hash(prefix) x hash(neighbor and path), so order and
// grouping do not matter. A path's tail is hashed apart, as a third factor, which keeps the
// expected digest a short sum. The hashes are seeded afresh for each check, and a wrong table has
// the right digest with a chance of about 2^-60.
class TableDigests {
 public:
  explicit TableDigests(const Oracle& oracle);

  // What the group adds to its table's digest.
  [[nodiscard]] std::uint64_t of(const AlikeRoutes& routes) const;
  [[nodiscard]] std::uint64_t expected(RouterIndex router) const { return expected_[router]; }

 private:
  // A router's path for the class that last needed it.
  struct KnownPath {
    OriginClass origins = Oracle::without_origin;
    std::uint64_t hash = 0;
  };

  [[nodiscard]] std::uint64_t hash(Family family, unsigned length, Bytes address) const;
  [[nodiscard]] std::uint64_t hash(std::span<const Asn> path) const;
  void add_class(const Oracle& oracle, OriginClass origins, std::uint64_t prefix_sum,
                 std::vector<KnownPath>& paths, std::vector<std::uint64_t>& digests) const;

  std::uint64_t seed_;
  std::vector<std::uint64_t> expected_;  // by router
};

}  // namespace kestrel::lab
