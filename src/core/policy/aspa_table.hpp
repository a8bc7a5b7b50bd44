#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <span>
#include <vector>

#include "core/base/identity.hpp"

namespace kestrel {

// One entry of an ASPA record. An AS that has no providers names AS 0.
struct Aspa {
  Asn customer{};
  Asn provider{};

  auto operator<=>(const Aspa&) const = default;
};

enum class PathValidity : std::uint8_t { valid, invalid, unknown };

// From a customer or a peer, a route may only have climbed. From a provider it may also have
// crossed one peering and come down.
enum class PathDirection : std::uint8_t { upstream, downstream };

// AS_PATH verification (draft-ietf-sidrops-aspa-verification §5) against an immutable set of
// records. Several records of one customer count as their union.
class AspaTable {
 public:
  explicit AspaTable(std::span<const Aspa> entries);
  static const std::shared_ptr<const AspaTable>& none();

  // The path is nearest first. Whether it starts with the neighbor is for the caller to check.
  [[nodiscard]] PathValidity verify(std::span<const Asn> path, PathDirection direction) const;
  // The first hop that a record rules out, from the origin and, downstream, from the near end too.
  [[nodiscard]] std::vector<Aspa> refuted_hops(std::span<const Asn> path,
                                               PathDirection direction) const;

  [[nodiscard]] std::size_t size() const { return customers_.size(); }
  // The entries' order and repeats do not count.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  // In ASes from one end of a path, repeats included.
  struct Ramp {
    std::size_t proven = 0;
    std::size_t possible = 0;
  };

  template <typename Path>
  [[nodiscard]] Ramp climb(const Path& path) const;

  boost::unordered_flat_set<Asn> customers_;
  boost::unordered_flat_set<std::uint64_t> pairs_;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace kestrel
