#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "catalogs/format.hpp"

// Reads bodies and messages, each by itself. Everything throws Breach.

namespace catalogs {

struct Loss {
  std::uint32_t id = 0;
  std::uint32_t reporter = 0;
  std::uint32_t lost = 0;
  std::uint8_t hops = 0;
};

struct Record {
  Kind kind{};
  std::uint16_t number = 0;  // a catalog's
  std::uint16_t serial = 0;
  std::uint16_t path = 0;  // a path's number
  Name name;               // of a NAME; Bindings adds it to a BODY
  View bytes;              // a body, or the specimen of a PATH
  Set set;
  Body prefix;                 // of an ASK_ROUTE
  std::uint16_t distance = 0;  // the same
  Loss loss;
  std::uint8_t stage = 0;   // of a MARKER
  bool is_outside = false;  // likewise
  // Bindings adds these to a record with a set.
  std::shared_ptr<const Catalog> catalog;
  std::vector<std::uint16_t> entries;
  std::shared_ptr<const Body> specimen;  // of an ANNOUNCE

  [[nodiscard]] bool is_reply() const {
    return kind == Kind::want || kind == Kind::have || kind == Kind::refuse;
  }
};

class Fields {
 public:
  explicit Fields(View bytes) : rest_{bytes} {}

  [[nodiscard]] bool done() const { return rest_.empty(); }
  [[nodiscard]] View rest() const { return rest_; }
  View take(std::size_t size) {
    require(size <= rest_.size(), "a field is cut short");
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }
  std::uint64_t number(std::size_t size) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : take(size)) value = value << 8 | byte;
    return value;
  }

 private:
  View rest_;
};

inline void read_shape(Fields& fields, Name& name) {
  name.family = Family{static_cast<std::uint8_t>(fields.number(1))};
  name.count = fields.number(2);
  require(name.family == Family::ipv4 || name.family == Family::ipv6, "the family is unknown");
  require(name.count >= 1 && name.count <= most_entries, "the count of entries is out of range");
}

inline Body read_prefix(Fields& fields, Family family, bool may_have_stray_bits = false) {
  const View start = fields.rest();
  const std::size_t length = fields.number(1);
  require(length <= (family == Family::ipv4 ? 32 : 128), "a prefix is too long");
  const View address = fields.take((length + 7) / 8);
  require(may_have_stray_bits || length % 8 == 0 || (address.back() & 0xff >> length % 8) == 0,
          "a prefix has bits past its length");
  const View prefix = start.first(1 + address.size());
  return {prefix.begin(), prefix.end()};
}

inline Label read_words(Fields& fields) {
  Label words(fields.number(1));
  for (std::uint32_t& word : words) word = fields.number(4);
  return words;
}

inline void give_label(const Label& words, Entry& entry) {
  const auto mark = std::ranges::find(words, tail_mark);
  entry.label.assign(words.begin(), mark);
  require(entry.label.size() <= longest_label, "a label has too many communities");
  for (const std::uint32_t community : entry.label) {
    require(community < 0xffff0000, "a label has a well-known community");
  }
  if (mark == words.end()) return;
  entry.tail.assign(mark + 1, words.end());
  require(!entry.tail.empty() && entry.tail.size() <= longest_tail, "a tail is empty or too long");
  require(std::ranges::count(entry.tail, 0) == 0, "a tail has AS 0");
}

inline void read_block(Fields& fields, Family family, std::span<Entry> block) {
  std::uint64_t starts = fields.number(8);
  for (Entry& entry : block) entry.prefix = read_prefix(fields, family);
  Label label;
  for (Entry& entry : block) {
    if ((starts & 1) != 0) {
      const Label before = std::exchange(label, read_words(fields));
      require(label != before, "a label starts though it is like the one before");
    }
    give_label(label, entry);
    starts >>= 1;
  }
  require(starts == 0, "a label starts past the last entry");
}

inline Catalog read_body(View body) {
  require(body.size() <= longest_body, "a body is too long");
  Fields fields{body};
  Name shape;
  read_shape(fields, shape);
  Catalog catalog{shape.family, std::vector<Entry>(shape.count)};
  for (std::span rest = catalog.entries; !rest.empty();) {
    const std::size_t size = std::min(block_size, rest.size());
    read_block(fields, shape.family, rest.first(size));
    rest = rest.subspan(size);
  }
  require(fields.done(), "bytes follow a body's last block");
  std::set<Body> seen;
  for (const Entry& entry : catalog.entries) {
    require(seen.insert(entry.prefix).second, "a prefix is listed twice");
    require(entry.tail.empty() == catalog.entries[0].tail.empty(), "only some labels have tails");
  }
  return catalog;
}

inline Set read_set(Fields& fields) {
  const std::uint64_t head = fields.number(2);
  Set set{Form{static_cast<std::uint8_t>(head >> 14)}, std::vector<std::uint64_t>(head & 0x3fff)};
  require(set.form <= Form::words, "a set's form is unknown");
  for (std::uint64_t& item : set.items) item = fields.number(set.form == Form::words ? 8 : 2);
  if (set.form == Form::words) {
    require(set.items.size() <= most_entries / block_size, "a set has too many words");
    require(std::ranges::any_of(set.items, std::identity{}), "a set is empty");
  } else {
    require(std::ranges::adjacent_find(set.items, std::greater_equal{}) == set.items.end(),
            "a set's entries do not rise");
    require(set.form == Form::all_but || !set.items.empty(), "a set is empty");
  }
  return set;
}

// Of a catalog with `count` entries.
inline std::vector<std::uint16_t> entries_of(const Set& set, std::size_t count) {
  std::vector<bool> is_listed(count);
  const auto list = [&](std::size_t entry) {
    require(entry < count, "a set has an entry that the catalog lacks");
    is_listed[entry] = true;
  };
  if (set.form == Form::words) {
    require(set.items.size() <= (count + block_size - 1) / block_size, "a set has too many words");
    for (std::size_t entry = 0; entry < block_size * set.items.size(); ++entry) {
      if ((set.items[entry / block_size] >> entry % block_size & 1) != 0) list(entry);
    }
  } else {
    std::ranges::for_each(set.items, list);
  }
  std::vector<std::uint16_t> entries;
  for (std::size_t entry = 0; entry < count; ++entry) {
    if (is_listed[entry] != (set.form == Form::all_but)) entries.push_back(entry);
  }
  require(!entries.empty(), "a set is empty");
  return entries;
}

inline void read_example(Fields& fields, Record& record) {
  record.serial = fields.number(2);
  record.distance = fields.number(2);
  const Family family{static_cast<std::uint8_t>(fields.number(1))};
  require(family == Family::ipv4 || family == Family::ipv6, "the family is unknown");
  record.prefix = read_prefix(fields, family, true);
}

inline Record read_record(Fields& fields) {
  Record record{.kind = Kind{static_cast<std::uint8_t>(fields.number(1))}};
  const Kind kind = record.kind;
  require(kind >= Kind::name && kind <= Kind::marker, "a record's kind is unknown");
  if (kind <= Kind::forget || kind == Kind::announce || kind == Kind::withdraw)
    record.number = fields.number(2);
  if (kind == Kind::path || kind == Kind::announce || (kind >= Kind::ask && kind <= Kind::wait))
    record.path = fields.number(2);
  switch (kind) {
    case Kind::name:
      record.serial = fields.number(2);
      read_shape(fields, record.name);
      std::ranges::copy(fields.take(record.name.digest.size()), record.name.digest.begin());
      break;
    case Kind::want:
    case Kind::have:
    case Kind::refuse:
    case Kind::sync:
    case Kind::synced:
    case Kind::answer_route:
      record.serial = fields.number(2);
      break;
    case Kind::loss:
      record.loss.id = fields.number(4);
      record.loss.reporter = fields.number(4);
      record.loss.lost = fields.number(4);
      record.loss.hops = fields.number(1);
      break;
    case Kind::marker:
      record.stage = fields.number(1);
      require(record.stage <= last_stage, "a MARKER's stage is unknown");
      fields.take(1);
      record.is_outside = (fields.number(1) & 4) != 0;
      break;
    case Kind::ask_route:
      read_example(fields, record);
      break;
    case Kind::body:
      record.bytes = fields.take(fields.number(2));
      break;
    case Kind::path:
      record.bytes = fields.take(fields.number(2));
      require(record.bytes.size() <= longest_specimen, "a specimen is too long");
      break;
    case Kind::blame:
      fields.take(4);
      require(fields.number(1) <= 1, "a BLAME has an unknown flag");
      fields.take(2);
      break;
    case Kind::announce:
    case Kind::withdraw:
      record.set = read_set(fields);
      break;
    case Kind::forget:
    case Kind::ask:
    case Kind::answer:
    case Kind::wait:
      break;
  }
  return record;
}

// Takes a message without its header. A specimen is left to the caller's decoder of UPDATEs.
inline std::vector<Record> read_records(View message) {
  require(!message.empty(), "a message has no record");
  std::vector<Record> records;
  for (Fields fields{message}; !fields.done();) records.push_back(read_record(fields));
  return records;
}

}  // namespace catalogs
