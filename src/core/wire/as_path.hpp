#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/buffer.hpp"
#include "core/base/identity.hpp"
#include "core/wire/attribute_types.hpp"
#include "core/wire/open.hpp"

namespace kestrel {

// What a path held besides plain sequences of ordinary ASes.
struct PathOddities {
  bool has_set = false;
  bool has_confederation = false;
  bool has_zero = false;
};

inline constexpr std::size_t segment_capacity = 255;

constexpr std::size_t asn_size(bool four_byte_as) { return four_byte_as ? 4 : 2; }

// Appends the path's ASes to `path`, a set's as if they were a sequence, and leaves out
// confederation segments. Nothing if it is malformed (RFC 7606 §7.2).
inline std::optional<PathOddities> decode_as_path(Bytes value, bool four_byte_as,
                                                  std::vector<Asn>& path) {
  PathOddities oddities;
  for (Reader reader{value}; !reader.empty();) {
    const SegmentType type{reader.u8()};
    const Bytes members = reader.take(reader.u8() * asn_size(four_byte_as));
    if (members.empty() || type < SegmentType::set || type > SegmentType::confed_set) {
      return std::nullopt;
    }
    if (type == SegmentType::set || type == SegmentType::confed_set) oddities.has_set = true;
    if (type >= SegmentType::confed_sequence) {
      oddities.has_confederation = true;
      continue;
    }
    if (four_byte_as) [[likely]] {
      oddities.has_zero |= append_numbers(members, path) == 0;
      continue;
    }
    for (std::size_t at = 0; at < members.size(); at += 2) {
      path.push_back(Asn{load_big_u16(&members[at])});
      oddities.has_zero |= path.back() == Asn{0};
    }
  }
  return oddities;
}

inline std::size_t encoded_as_path_size(std::size_t length, bool four_byte_as) {
  const std::size_t segments = (length + segment_capacity - 1) / segment_capacity;
  return 2 * segments + length * asn_size(four_byte_as);
}

// Returns its end.
inline std::uint8_t* encode_as_path(std::span<const Asn> path, bool four_byte_as,
                                    std::uint8_t* at) {
  while (!path.empty()) {
    // The first segment is the short one, as if each AS had been prepended in turn.
    const std::size_t count =
        path.size() <= segment_capacity ? path.size() : (path.size() - 1) % segment_capacity + 1;
    *at++ = std::to_underlying(SegmentType::sequence);
    *at++ = static_cast<std::uint8_t>(count);
    for (const Asn asn : path.first(count)) {
      if (four_byte_as) {
        store_big_u32(at, std::to_underlying(asn));
      } else {
        store_big_u16(at, two_byte_form(asn));
      }
      at += asn_size(four_byte_as);
    }
    path = path.subspan(count);
  }
  return at;
}

inline void encode_as_path(std::span<const Asn> path, bool four_byte_as, Buffer& out) {
  encode_as_path(path, four_byte_as, out.extend(encoded_as_path_size(path.size(), four_byte_as)));
}

}  // namespace kestrel
