#pragma once

#include <vector>

#include "core/base/add_path.hpp"
#include "core/wire/update_encoder.hpp"

// Lists in which a path identifier comes before each prefix (RFC 7911 §3).
namespace kestrel {

// Makes a plain list, and one of the identifiers. False if the last entry is cut short.
bool split_path_ids(Bytes paths, Buffer& prefixes, std::vector<PathIdentifier>& ids);

// Appends the prefixes of a plain list, each with this identifier.
void add_path_id(PathIdentifier id, Bytes prefixes, Buffer& out);

// Both append messages for all the paths, and return how many. Each path must fit in one.
// `size` is that of a message without any.
std::size_t announce_paths(EncodedRoute route, std::size_t size, Bytes paths,
                           std::size_t message_limit, Buffer& out);
std::size_t withdraw_paths(Nlri paths, Buffer& out);

// That of an UPDATE's first multiprotocol attribute, or else IPv4. The body may be malformed.
Family family_of_update(Bytes body);

}  // namespace kestrel
