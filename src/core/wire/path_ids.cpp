#include "core/wire/path_ids.hpp"

#include <algorithm>
#include <cassert>

#include "core/wire/message.hpp"

namespace kestrel {
namespace {

// The encoder reads a list only to divide it, so it can be given any part that fits in a message.
template <typename Write>
std::size_t write_in_parts(Bytes paths, std::size_t room, const Write& write) {
  std::size_t count = 0;
  while (!paths.empty()) {
    std::size_t size = paths.size() <= room ? paths.size() : 0;
    while (size < paths.size()) {
      const std::size_t next =
          size + sizeof(PathIdentifier) + encoded_size(paths[size + sizeof(PathIdentifier)]);
      if (next > room) break;
      size = next;
    }
    assert(size != 0);
    count += write(paths.first(size));
    paths = paths.subspan(size);
  }
  return count;
}

}  // namespace

bool split_path_ids(Bytes paths, Buffer& prefixes, std::vector<PathIdentifier>& ids) {
  prefixes.clear();
  ids.clear();
  for (Reader reader{paths}; !reader.empty();) {
    ids.push_back(reader.u32());
    if (!reader.ok() || reader.empty()) return false;
    prefixes.append(reader.take(encoded_size(reader.rest().front())));
    if (!reader.ok()) return false;
  }
  return true;
}

void add_path_id(PathIdentifier id, Bytes prefixes, Buffer& out) {
  for (Reader reader{prefixes}; !reader.empty();) {
    out.u32(id);
    out.append(reader.take(encoded_size(reader.rest().front())));
  }
}

std::size_t announce_paths(EncodedRoute route, std::size_t size, Bytes paths,
                           std::size_t message_limit, Buffer& out) {
  return write_in_parts(paths, room_for_prefixes(size, message_limit),
                        [&](Bytes part) { return route.write(part, message_limit - size, out); });
}

std::size_t withdraw_paths(Nlri paths, Buffer& out) {
  return write_in_parts(paths.bytes, room_for_withdrawals(),
                        [&](Bytes part) { return encode_withdrawals({paths.family, part}, out); });
}

Family family_of_update(Bytes body) {
  Reader fields{body};
  fields.take(fields.u16());
  for (Reader reader{fields.take(fields.u16())}; reader.ok() && !reader.empty();) {
    const RawAttribute attribute = read_attribute(reader);
    if (attribute.type != AttributeType::mp_reach && attribute.type != AttributeType::mp_unreach)
      continue;
    return family_of(Reader{attribute.value}.u16(), unicast_safi).value_or(Family::ipv4);
  }
  return Family::ipv4;
}

}  // namespace kestrel
