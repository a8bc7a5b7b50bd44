#include "core/wire/as_path.hpp"

#include <utility>

#include "core/wire/attribute_types.hpp"
#include "core/wire/open.hpp"

namespace kestrel {
namespace {

constexpr std::size_t segment_capacity = 255;

constexpr std::size_t width(bool four_byte_as) { return four_byte_as ? 4 : 2; }

}  // namespace

std::optional<PathOddities> decode_as_path(Bytes value, bool four_byte_as, std::vector<Asn>& path) {
  PathOddities oddities;
  for (Reader reader{value}; !reader.empty();) {
    const SegmentType type{reader.u8()};
    const Bytes members = reader.take(reader.u8() * width(four_byte_as));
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

std::size_t encoded_as_path_size(std::size_t length, bool four_byte_as) {
  const std::size_t segments = (length + segment_capacity - 1) / segment_capacity;
  return 2 * segments + length * width(four_byte_as);
}

void encode_as_path(std::span<const Asn> path, bool four_byte_as, Buffer& out) {
  std::uint8_t* at = out.extend(encoded_as_path_size(path.size(), four_byte_as));
  while (!path.empty()) {
    // The first segment is the short one, as if each AS had been prepended in turn.
    const std::size_t count = (path.size() - 1) % segment_capacity + 1;
    *at++ = std::to_underlying(SegmentType::sequence);
    *at++ = static_cast<std::uint8_t>(count);
    for (const Asn asn : path.first(count)) {
      if (four_byte_as) {
        store_big_u32(at, std::to_underlying(asn));
      } else {
        store_big_u16(at, two_byte_form(asn));
      }
      at += width(four_byte_as);
    }
    path = path.subspan(count);
  }
}

}  // namespace kestrel
