#pragma once

#include "core/wire/update_encoder.hpp"
#include "sim/model/group_book.hpp"

// Writes the bodies of group messages from docs/route-groups.md, for tests that play a neighbor.
// Nothing is checked, so that they can also be wrong.

namespace kestrel::sim {

using Body = std::vector<std::uint8_t>;

struct GroupReference {
  std::uint32_t group = 0;
  std::uint64_t mask = 0;
};

struct Definition {
  GroupReference places;
  std::vector<Prefix> prefixes;
  std::uint64_t starts = 0;
  std::vector<Communities> labels;
};

inline void put_mask(std::uint64_t mask, Buffer& out) { store_big_u64(out.extend(8), mask); }

inline void put(GroupReference reference, Buffer& out) {
  out.u32(reference.group);
  put_mask(reference.mask, out);
}

inline Body body_of(const Buffer& buffer) { return {buffer.bytes().begin(), buffer.bytes().end()}; }

inline Body define(const std::vector<Definition>& definitions) {
  Buffer out;
  out.u8(std::to_underlying(GroupKind::define));
  for (const Definition& definition : definitions) {
    put(definition.places, out);
    out.u8(afi_of(definition.prefixes.front().family()));
    put_mask(definition.starts, out);
    Buffer nlri;
    for (const Prefix& prefix : definition.prefixes) encode(prefix, nlri);
    out.u16(nlri.size());
    out.append(nlri.bytes());
    for (const Communities& label : definition.labels) {
      out.u8(label.size());
      for (const Community one : label) out.u32(std::to_underlying(one));
    }
  }
  return body_of(out);
}

inline Body update_body(const Attributes& attributes, const std::vector<Prefix>& prefixes) {
  Buffer nlri;
  for (const Prefix& prefix : prefixes) encode(prefix, nlri);
  UpdateTemplate update;
  update.set(attributes, prefixes.front().family(), true);
  Buffer message;
  update.write(nlri.bytes(), extended_message_limit, message);
  message.drop_front(header_size);
  return body_of(message);
}

inline Body specimen(const Attributes& attributes, Family family = Family::ipv4) {
  return update_body(attributes, {Prefix::default_route(family)});
}

inline Body announce_groups(std::uint8_t flags, Bytes specimen,
                            const std::vector<GroupReference>& references) {
  Buffer out;
  out.u8(std::to_underlying(GroupKind::announce));
  out.u8(flags);
  out.u16(specimen.size());
  out.append(specimen);
  for (const GroupReference reference : references) put(reference, out);
  return body_of(out);
}

// A WITHDRAW or a FORGET.
inline Body refer(GroupKind kind, const std::vector<GroupReference>& references) {
  Buffer out;
  out.u8(std::to_underlying(kind));
  for (const GroupReference reference : references) put(reference, out);
  return body_of(out);
}

}  // namespace kestrel::sim
