#pragma once

#include <algorithm>
#include <utility>

#include "catalogs/format.hpp"

// Writes bodies and records. Nothing is checked, so that they can also be wrong.

namespace catalogs {

inline Body number(std::uint64_t value, std::size_t size) {
  Body bytes;
  while (size-- > 0) bytes.push_back(static_cast<std::uint8_t>(value >> 8 * size));
  return bytes;
}

inline void append(Body& out, View more) {
  for (const std::uint8_t byte : more) out.push_back(byte);
}

// A message, without its header, is records that are joined.
template <typename... Parts>
Body joined(const Parts&... parts) {
  Body out;
  (append(out, parts), ...);
  return out;
}

inline Body write_block(std::span<const Entry> block) {
  std::uint64_t starts = 0;
  Body prefixes;
  Body labels;
  Label label;
  for (std::size_t at = 0; at < block.size(); ++at) {
    append(prefixes, block[at].prefix);
    Label words = block[at].label;
    if (!block[at].tail.empty()) words.push_back(tail_mark);
    words.insert(words.end(), block[at].tail.begin(), block[at].tail.end());
    if (std::exchange(label, words) == words) continue;
    starts |= std::uint64_t{1} << at;
    append(labels, number(label.size(), 1));
    for (const std::uint32_t word : label) append(labels, number(word, 4));
  }
  return joined(number(starts, 8), prefixes, labels);
}

inline Body write_body(const Catalog& catalog) {
  const std::span entries = catalog.entries;
  Body body = joined(number(std::to_underlying(catalog.family), 1), number(entries.size(), 2));
  for (std::size_t at = 0; at < entries.size(); at += block_size) {
    append(body, write_block(entries.subspan(at, std::min(block_size, entries.size() - at))));
  }
  return body;
}

inline Body begin_record(Kind kind, std::size_t first_field) {
  return joined(number(std::to_underlying(kind), 1), number(first_field, 2));
}

inline Body name_record(std::uint16_t bound, std::uint16_t serial, const Name& name) {
  return joined(begin_record(Kind::name, bound), number(serial, 2),
                number(std::to_underlying(name.family), 1), number(name.count, 2), name.digest);
}

// A WANT, HAVE or REFUSE.
inline Body reply_record(Kind kind, std::uint16_t bound, std::uint16_t serial) {
  return joined(begin_record(kind, bound), number(serial, 2));
}

inline Body body_record(std::uint16_t bound, View body) {
  return joined(begin_record(Kind::body, bound), number(body.size(), 2), body);
}

inline Body forget_record(std::uint16_t bound) { return begin_record(Kind::forget, bound); }

// Without a specimen, it frees the number.
inline Body path_record(View specimen, std::uint16_t path = 0) {
  return joined(begin_record(Kind::path, path), number(specimen.size(), 2), specimen);
}

inline Body blame_record(std::uint32_t asn, std::uint8_t flags = 0,
                         std::uint16_t milliseconds = 4000) {
  return joined(number(std::to_underlying(Kind::blame), 1), number(asn, 4), number(flags, 1),
                number(milliseconds, 2));
}

inline Body marker_record(std::uint8_t stage, std::uint8_t hops = 0, std::uint8_t flags = 0) {
  return {std::to_underlying(Kind::marker), stage, hops, flags};
}
inline Body ask_record(std::uint16_t path) { return begin_record(Kind::ask, path); }
inline Body wait_record(std::uint16_t path) { return begin_record(Kind::wait, path); }
inline Body answer_record(std::uint16_t path) { return begin_record(Kind::answer, path); }
inline Body ask_route_record(std::uint16_t serial, std::uint16_t distance, View prefix,
                             Family family = Family::ipv4) {
  return joined(begin_record(Kind::ask_route, serial), number(distance, 2),
                number(std::to_underlying(family), 1), prefix);
}
inline Body answer_route_record(std::uint16_t serial) {
  return begin_record(Kind::answer_route, serial);
}
inline Body loss_record(std::uint32_t id, std::uint32_t reporter, std::uint32_t lost,
                        std::uint8_t hops = 100) {
  return joined(number(std::to_underlying(Kind::loss), 1), number(id, 4), number(reporter, 4),
                number(lost, 4), number(hops, 1));
}

// An ANNOUNCE with that path, or a WITHDRAW. Without a set, of all entries.
inline Body set_record(Kind kind, std::uint16_t bound, const Set& set = {},
                       std::uint16_t path = 0) {
  const std::size_t form = std::to_underlying(set.form);
  Body record = joined(begin_record(kind, bound), kind == Kind::announce ? number(path, 2) : Body{},
                       number(form << 14 | set.items.size(), 2));
  for (const std::uint64_t item : set.items) {
    append(record, number(item, set.form == Form::words ? 8 : 2));
  }
  return record;
}

}  // namespace catalogs
