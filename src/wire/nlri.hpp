#pragma once

#include "base/address.hpp"
#include "base/buffer.hpp"

// Prefixes as UPDATEs list them: a length in bits, then just enough bytes (RFC 4271 §4.3).

namespace kestrel {

struct Nlri {
  Family family = Family::ipv4;
  Bytes bytes;
};

constexpr std::size_t encoded_size(unsigned prefix_length) { return (prefix_length + 15) / 8; }
inline constexpr std::size_t largest_encoded_prefix = encoded_size(128);

inline bool is_well_formed(Nlri nlri) {
  const unsigned longest = address_bits(nlri.family);
  std::size_t offset = 0;
  while (offset < nlri.bytes.size()) {
    const unsigned length = nlri.bytes[offset];
    // Nearly all of IPv4. As a predicted branch, it spares waiting for each length in turn.
    if (length - 17 < 8) [[likely]] {
      offset += 4;
      continue;
    }
    if (length > longest) return false;
    offset += encoded_size(length);
  }
  return offset == nlri.bytes.size();
}

// The functions below take only well-formed input.

inline Prefix decode_prefix(Family family, const std::uint8_t* encoded) {
  return {Address{family, {encoded + 1, encoded_size(*encoded) - 1}}, *encoded};
}

inline void encode(const Prefix& prefix, Buffer& out) {
  out.u8(static_cast<std::uint8_t>(prefix.length()));
  out.append(prefix.address().bytes().first(encoded_size(prefix.length()) - 1));
}

template <typename Visit>
void for_each_prefix(Nlri nlri, const Visit& visit) {
  for (std::size_t at = 0; at < nlri.bytes.size(); at += encoded_size(nlri.bytes[at])) {
    visit(decode_prefix(nlri.family, &nlri.bytes[at]));
  }
}

// As many whole prefixes from the front as fit in `room` bytes.
inline Bytes leading_prefixes(Bytes prefixes, std::size_t room) {
  if (prefixes.size() <= room) return prefixes;
  std::size_t size = 0;
  while (size + encoded_size(prefixes[size]) <= room) size += encoded_size(prefixes[size]);
  return prefixes.first(size);
}

}  // namespace kestrel
