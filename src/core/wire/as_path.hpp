#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/buffer.hpp"
#include "core/base/identity.hpp"

namespace kestrel {

// What a path held besides plain sequences of ordinary ASes.
struct PathOddities {
  bool has_set = false;
  bool has_confederation = false;
  bool has_zero = false;
};

// Appends the path's ASes to `path`, a set's as if they were a sequence, and leaves out
// confederation segments. Nothing if it is malformed (RFC 7606 §7.2).
std::optional<PathOddities> decode_as_path(Bytes value, bool four_byte_as, std::vector<Asn>& path);

std::size_t encoded_as_path_size(std::size_t length, bool four_byte_as);
void encode_as_path(std::span<const Asn> path, bool four_byte_as, Buffer& out);

}  // namespace kestrel
