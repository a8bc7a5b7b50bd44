#include "core/wire/path_sets.hpp"

#include "core/wire/as_path.hpp"
#include "core/wire/attribute_types.hpp"

namespace kestrel {

std::vector<PathElement> decode_path_elements(Bytes value, bool four_byte_as) {
  std::vector<PathElement> path;
  for (Reader reader{value}; !reader.empty();) {
    const SegmentType type{reader.u8()};
    if (type == SegmentType::set) path.push_back({.is_set = true});
    for (unsigned count = reader.u8(); count > 0; --count) {
      const Asn asn{four_byte_as ? reader.u32() : reader.u16()};
      if (type == SegmentType::set) path.back().members.push_back(asn);
      if (type == SegmentType::sequence) path.push_back({{asn}});
    }
  }
  return path;
}

void encode_path_elements(std::span<const PathElement> path, bool four_byte_as, Buffer& out) {
  std::vector<Asn> sequence;
  for (const PathElement& element : path) {
    if (!element.is_set) {
      sequence.push_back(element.members.front());
      continue;
    }
    encode_as_path(std::exchange(sequence, {}), four_byte_as, out);
    const std::size_t start = out.size();
    encode_as_path(element.members, four_byte_as, out);  // one segment, as it came in one
    out.data()[start] = std::to_underlying(SegmentType::set);
  }
  encode_as_path(sequence, four_byte_as, out);
}

std::vector<PathElement> path_with_sets(const Attributes& route) {
  for (Reader reader{route.opaque}; !reader.empty();) {
    const RawAttribute kept = read_attribute(reader);
    if (kept.type == AttributeType::as_path) return decode_path_elements(kept.value, true);
  }
  return {};
}

}  // namespace kestrel
