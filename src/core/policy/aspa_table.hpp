#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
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

  // A table with none of this one's entries, to which they can be restored. It takes a bit for
  // each.
  [[nodiscard]] AspaTable emptied() const;
  // For such a table. It ignores an entry that the original never had.
  void restore(Aspa entry);

  // The path is nearest first. Whether it starts with the neighbor is for the caller to check.
  [[nodiscard]] PathValidity verify(std::span<const Asn> path, PathDirection direction) const;
  // The first hop that a record rules out, from the origin and, downstream, from the near end too.
  [[nodiscard]] std::vector<Aspa> refuted_hops(std::span<const Asn> path,
                                               PathDirection direction) const;

  [[nodiscard]] bool empty() const { return size_ == 0; }
  // The entries' order and repeats do not count.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  // In ASes from one end of a path, repeats included.
  struct Ramp {
    std::size_t proven = 0;
    std::size_t possible = 0;
  };

  struct Index {
    std::vector<Aspa> entries;  // sorted
    boost::unordered_flat_map<Asn, std::span<const Aspa>> by_customer;
  };
  enum class Hop : std::uint8_t { no_attestation, provider, not_provider };

  explicit AspaTable(std::shared_ptr<const Index> index)
      : index_{std::move(index)}, counts_(index_->entries.size()) {}
  static std::shared_ptr<const Index> index_of(std::span<const Aspa> entries);
  void count(const Aspa& indexed);
  [[nodiscard]] Hop check(Aspa hop) const;
  template <typename Path>
  [[nodiscard]] Ramp climb(const Path& path) const;

  std::shared_ptr<const Index> index_;
  std::vector<bool> counts_;  // by position in that
  std::size_t size_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace kestrel
