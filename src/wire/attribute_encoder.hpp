#pragma once

#include "base/attributes.hpp"
#include "base/buffer.hpp"
#include "wire/attribute_types.hpp"

namespace kestrel {

void encode(const RawAttribute& attribute, Buffer& out);

// Appends the attributes in order of type. The next hop is among them only as a classic NEXT_HOP,
// if `with_next_hop` is set; the offset of its value in `out` is then returned.
std::size_t encode_attributes(const Attributes& attributes, bool four_byte_as, bool with_next_hop,
                              Buffer& out);

}  // namespace kestrel
