#pragma once

#include "core/base/address.hpp"
#include "core/base/buffer.hpp"

// Prefixes as UPDATEs list them: a length in bits, then just enough bytes (RFC 4271 §4.3).

namespace kestrel {

struct Nlri {
  Family family = Family::ipv4;
  Bytes bytes;
};

constexpr std::size_t encoded_size(unsigned prefix_length) { return (prefix_length + 15) / 8; }
inline constexpr std::size_t largest_encoded_prefix = encoded_size(128);

// Nearly all IPv4 prefixes take four bytes, so loops step over four of those at once.
inline constexpr std::size_t quartet_size = 16;

// Whether four prefixes of 17 to 24 bits start here.
inline bool is_quartet(const std::uint8_t* encoded) {
  constexpr std::uint64_t both = 0x1'0000'0001;
  const auto excess = [](const std::uint8_t* pair) {
    return (boost::endian::load_little_u64(pair) & 0xff * both) - 17 * both;
  };
  return ((excess(encoded) | excess(encoded + 8)) & ~(7 * both)) == 0;
}

// Where the quartets that start at `offset` end, within the first `size` bytes.
inline std::size_t skip_quartets(Bytes prefixes, std::size_t offset, std::size_t size) {
  while (offset + quartet_size <= size && is_quartet(&prefixes[offset])) offset += quartet_size;
  return offset;
}

struct NlriSurvey {
  std::uint32_t prefix_count = 0;
  bool is_well_formed = false;  // if not, the rest means nothing
  bool has_default_route = false;
};

inline NlriSurvey survey(Nlri nlri) {
  const std::size_t size = nlri.bytes.size();
  std::size_t at = 0;
  std::size_t count = 0;
  unsigned shortest = 1;
  unsigned longest = 0;
  for (; at < size; ++count) {
    // In a short list, a wrong guess at a quartet costs more than the right ones save.
    if (size - at > 3 * quartet_size) {
      const std::size_t start = std::exchange(at, skip_quartets(nlri.bytes, at, size - 1));
      count += (at - start) / 4;
    }
    const unsigned length = nlri.bytes[at];
    shortest = std::min(shortest, length);
    longest = std::max(longest, length);
    at += encoded_size(length);
  }
  return {static_cast<std::uint32_t>(count), at == size && longest <= address_bits(nlri.family),
          shortest == 0};
}

inline bool is_well_formed(Nlri nlri) { return survey(nlri).is_well_formed; }

// The functions below take only well-formed input.

inline Prefix decode_prefix(Family family, const std::uint8_t* encoded) {
  return {Address{family, {encoded + 1, encoded_size(*encoded) - 1}}, *encoded};
}

inline std::size_t count_prefixes(Bytes prefixes) {
  return survey({Family::ipv6, prefixes}).prefix_count;
}

inline bool has_default_route(Nlri nlri) { return survey(nlri).has_default_route; }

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
  while (true) {
    size = skip_quartets(prefixes, size, room);
    const std::size_t next = size + encoded_size(prefixes[size]);
    if (next > room) return prefixes.first(size);
    size = next;
  }
}

}  // namespace kestrel
