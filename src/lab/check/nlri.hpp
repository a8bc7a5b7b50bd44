#pragma once

#include "core/base/address.hpp"
#include "lab/support/refusal.hpp"

// BGP's form of a list of prefixes: each is a length in bits, and only the bytes that it covers.

namespace kestrel::lab {

constexpr std::size_t bytes_for(unsigned length) { return (length + 7) / 8; }

inline Bytes significant_bytes(const Prefix& prefix) {
  return prefix.address().bytes().first(bytes_for(prefix.length()));
}

// Calls `visit` with each prefix's length and bytes. Throws a Refusal if `nlri` is malformed.
template <typename Visit>
void for_each_prefix(Family family, Bytes nlri, const Visit& visit) {
  for (Reader reader{nlri}; !reader.empty();) {
    const unsigned length = reader.u8();
    const Bytes address = reader.take(bytes_for(length));
    if (!reader.ok() || length > address_bits(family)) refuse("a dump holds a malformed prefix");
    visit(length, address);
  }
}

}  // namespace kestrel::lab
