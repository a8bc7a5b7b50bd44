#pragma once

#include <span>

#include "policy/covering_index.hpp"

namespace kestrel {

// One validated RPKI record: `asn` may originate `prefix`, and its parts up to `max_length`.
struct Roa {
  Prefix prefix;
  std::uint8_t max_length = 0;
  Asn asn{};

  auto operator<=>(const Roa&) const = default;
};

enum class Validity : std::uint8_t { valid, invalid, not_found };

// Origin validation (RFC 6811) against an immutable set of records.
class RoaTable {
 public:
  explicit RoaTable(std::span<const Roa> records);

  [[nodiscard]] Validity validate(const Prefix& prefix, Asn origin) const;
  [[gnu::always_inline]] void prefetch(const Prefix& prefix) const { index_.prefetch(prefix); }
  [[nodiscard]] std::size_t size() const { return index_.size(); }

 private:
  // Unaligned, so that an IPv4 entry takes 16 bytes.
  struct Grant {
    std::uint8_t max_length;
    std::array<std::uint8_t, 4> asn;

    auto operator<=>(const Grant&) const = default;
  };

  CoveringIndex<Grant> index_;
};

}  // namespace kestrel
