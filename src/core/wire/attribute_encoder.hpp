#pragma once

#include "core/base/attributes.hpp"
#include "core/base/buffer.hpp"
#include "core/wire/attribute_types.hpp"

namespace kestrel {

void encode(const RawAttribute& attribute, Buffer& out);

// Whether the next hop goes in NEXT_HOP, and not in MP_REACH_NLRI.
inline bool has_classic_next_hop(const Attributes& attributes, Family family) {
  return family == Family::ipv4 && attributes.next_hop.family() == Family::ipv4;
}
// The next hop as MP_REACH_NLRI holds it: its length, and then one or two IPv6 addresses.
void encode_mp_next_hop(const Attributes& attributes, Buffer& out);

// Appends the attributes in order of type. The next hop is among them only as a classic NEXT_HOP,
// if `with_next_hop` is set; the offset of its value in `out` is then returned.
std::size_t encode_attributes(const Attributes& attributes, bool four_byte_as, bool with_next_hop,
                              Buffer& out);

}  // namespace kestrel
