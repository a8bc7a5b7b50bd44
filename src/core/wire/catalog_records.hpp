#pragma once

#include <expected>

#include "core/base/time.hpp"
#include "core/wire/catalog_body.hpp"
#include "core/wire/features.hpp"
#include "core/wire/marker.hpp"
#include "core/wire/message.hpp"

// The records of docs/catalogs.md.

namespace kestrel {

enum class RecordKind : std::uint8_t {
  name = 1,
  want,
  body,
  have,
  refuse,
  forget,
  path,
  announce,
  withdraw,
  blame,
  ask,
  answer,
  wait,
  sync,
  synced,
  ask_route,
  answer_route,
  loss,
  marker
};

inline constexpr std::uint8_t catalogs_version = 3;

// The receiver may have to copy a specimen for each entry, so a few bytes could cost it megabytes.
inline constexpr std::size_t largest_specimen = 1024;

// Why routes have changed, as far as is known.
struct Blame {
  Asn asn{};             // a link to it was lost. Zero if none is known
  bool several = false;  // so were links to others, lately

  bool operator==(const Blame&) const = default;
};

// A link that has fallen silent, as it is told to the whole mesh.
struct Loss {
  // It ends a loss that has outlived everyone's memory of it. Few meshes are half as wide.
  static constexpr std::uint8_t most_hops = 127;

  std::uint32_t id = 0;
  Asn reporter{};
  Asn lost{};                       // at the link's far end
  std::uint8_t hops = 0;            // how often it may still be passed on
  bool has_other_provider = false;  // the reporter's AS does, and can use it
};

// Names a route that has no path number, by one of its prefixes.
struct RouteExample {
  Prefix prefix;
  std::uint16_t distance = 0;  // from the origin. It falls with each router that is asked
};

// A set as it was read. Its meaning depends on the size of its catalog.
struct EncodedSet {
  enum class Form : std::uint8_t { list, exceptions, bitmap };

  Form form = Form::list;
  Bytes bytes;

  // Adds to `entries` those that a catalog of this size has. False if the set breaks a rule.
  bool decode(std::size_t size, EntrySet& entries) const;
};

// Which fields count depends on the kind. It points into the message.
struct Record {
  RecordKind kind{};
  std::uint16_t number = 0;
  std::uint16_t serial = 0;
  CatalogName name;
  Bytes bytes;  // a body or a specimen
  EncodedSet set;
  Blame blame;
  Milliseconds time{};  // for which a blame lasts
  std::uint16_t path = 0;
  RouteExample example{};
  Loss loss{};
  Marker marker{};
};

std::unexpected<Notification> malformed_catalogs(std::string_view why);
std::expected<void, Notification> read_record(Reader& reader, Record& record,
                                              Features features = {});

// Without its set, which must follow.
void encode(const Record& record, Buffer& out);
// In the shortest form. `size` is its catalog's.
void encode(const EntrySet& entries, std::size_t size, Buffer& out);

}  // namespace kestrel
