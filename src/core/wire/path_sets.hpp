#pragma once

#include <vector>

#include "core/base/attributes.hpp"
#include "core/base/buffer.hpp"

// Paths with an AS_SET. Such a route is always rejected, so its true shape serves only to show it.
// It is kept as an AS_PATH among the opaque attributes, where it costs other routes nothing.

namespace kestrel {

// What counts as one in a path's length (RFC 4271 §9.1.2.2): an AS, or a whole set.
struct PathElement {
  std::vector<Asn> members;
  bool is_set = false;
};

// Of a well-formed path, less its confederation segments.
std::vector<PathElement> decode_path_elements(Bytes value, bool four_byte_as);
void encode_path_elements(std::span<const PathElement> path, bool four_byte_as, Buffer& out);

// Empty unless the route's path has a set.
std::vector<PathElement> path_with_sets(const Attributes& route);

}  // namespace kestrel
