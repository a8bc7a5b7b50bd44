#pragma once

#include "policy/covering_index.hpp"

namespace kestrel {

// The prefixes inside `prefix` whose length is from `shortest` to `longest`.
struct PrefixRange {
  Prefix prefix;
  unsigned shortest = 0;
  unsigned longest = 0;

  static PrefixRange exactly(const Prefix& prefix) {
    return {prefix, prefix.length(), prefix.length()};
  }
  static PrefixRange or_longer(const Prefix& prefix) {
    return {prefix, prefix.length(), address_bits(prefix.family())};
  }
  bool operator==(const PrefixRange&) const = default;
};

// An immutable set of prefix ranges.
class PrefixList {
  struct Lengths {
    std::uint8_t shortest;
    std::uint8_t longest;

    auto operator<=>(const Lengths&) const = default;
  };

 public:
  class Builder {
   public:
    void add(const PrefixRange& range);
    [[nodiscard]] std::size_t size() const { return index_.size(); }

   private:
    friend class PrefixList;
    CoveringIndex<Lengths> index_;
  };

  explicit PrefixList(Builder builder);

  [[nodiscard]] bool contains(const Prefix& prefix) const {
    return index_.any_covering(prefix, [length = prefix.length()](Lengths lengths) {
      return lengths.shortest <= length && length <= lengths.longest;
    });
  }
  [[nodiscard]] std::size_t size() const { return index_.size(); }
  // The entries' order and repeats do not count.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  CoveringIndex<Lengths> index_;
  std::uint64_t fingerprint_;
};

}  // namespace kestrel
