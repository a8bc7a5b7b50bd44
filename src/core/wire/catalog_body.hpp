#pragma once

#include <array>
#include <expected>
#include <span>
#include <vector>

#include "core/base/entry_set.hpp"
#include "core/base/label.hpp"
#include "core/wire/nlri.hpp"

// A catalog as docs/catalogs.md spells it. A list has one spelling, so that a router can make the
// body again from its table, and keeps no copy.

namespace kestrel {

inline constexpr std::size_t largest_body = 60'000;

struct CatalogName {
  std::array<std::uint8_t, 32> digest{};
  std::uint16_t size = 0;
  Family family = Family::ipv4;

  bool operator==(const CatalogName&) const = default;
};

// Up to 64 entries.
struct BodyBlock {
  std::uint64_t places = 0;
  std::uint64_t starts = 0;
  Bytes prefixes;
  Bytes labels;          // for each start, a count and the communities
  unsigned longest = 0;  // no prefix is longer, and some take as many bytes
  std::uint16_t last_label_at = 0;
  bool has_empty_label = false;  // among those that start

  // Calls `visit(places, label)` for each start.
  template <typename Visit>
  void for_each_label(const Visit& visit) const {
    Reader reader{labels};
    for (std::uint64_t rest = starts; rest != 0;) {
      const std::uint64_t start = rest & -rest;
      rest &= ~start;
      visit(places & ((rest & -rest) - start), reader.take(reader.u8() * community_size));
    }
  }
};

// It is well-formed, though a prefix may be in it twice, and points into the bytes that were read.
struct CatalogBody {
  CatalogName name;
  std::vector<BodyBlock> blocks;
  bool has_default_route = false;
  bool has_tails = false;  // in every label, or else in none
};

decltype(CatalogName::digest) digest_of(Bytes body);

// An error names the rule that is broken.
std::expected<CatalogBody, std::string_view> read_body(Bytes bytes);

// Spells a body, block by block.
inline void begin_body(Family family, std::size_t size, Buffer& out) {
  out.u8(family == Family::ipv4 ? 1 : 2);
  out.u16(static_cast<std::uint16_t>(size));
}

struct ListedPrefix {
  Prefix prefix;
  Label label;
};

// The entries must be of one family.
void write_body(std::span<const ListedPrefix> entries, Buffer& out);
// How many of them, from the first, fit in a body.
std::size_t entries_that_fit(std::span<const ListedPrefix> entries);

}  // namespace kestrel
