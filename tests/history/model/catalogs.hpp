// Catalogs, in terms of the scenario's prefixes. tests/catalogs reads the bytes.
#pragma once

#include "catalogs/naming.hpp"
#include "model/bgp.hpp"

namespace history {

using Label = std::vector<Community>;
struct Listing {
  PrefixId prefix;
  Label label;
  std::vector<std::uint32_t> tail;
};

// Every body in a record. A catalog is mostly used on sessions that its body never crossed.
class Shelf {
 public:
  // Skips what is malformed, for which its sender is blamed elsewhere.
  void collect(ByteView stream, const Prefixes& prefixes);
  void add(ByteView body, const Prefixes& prefixes);
  [[nodiscard]] const catalogs::Library& library() const { return library_; }
  [[nodiscard]] const std::vector<Listing>& listings(const catalogs::Catalog& catalog) const;

 private:
  catalogs::Library library_;
  std::map<const catalogs::Catalog*, std::vector<Listing>> listings_;
};

// What one message means, whether it is an UPDATE or about catalogs.
struct Meaning {
  std::vector<Update> updates;  // to be applied in turn
  std::vector<catalogs::Record> records;
};

// Follows one direction of a connection. Throws on a message that breaks a rule of the page.
class RouteDecoder {
 public:
  Meaning decode(ByteView message, const Prefixes& prefixes, const Shelf& shelf);

 private:
  catalogs::Bindings bindings_;
};

// What an OPEN says about catalogs.
struct CatalogOffer {
  bool has_capability = false;
  bool four_byte_numbers = false;
  bool extended_messages = false;
  std::uint16_t features = 0;

  [[nodiscard]] bool is_usable() const {
    return has_capability && four_byte_numbers && extended_messages;
  }
};
CatalogOffer decode_catalog_offer(ByteView open);

// An UPDATE about one IPv4 prefix, as whole messages about a catalog of that prefix alone. No
// router of a campaign has enough catalogs or paths to need its number.
struct Detour {
  static constexpr std::uint16_t number = 65'535;

  Detour(const Update& update, const Prefixes& prefixes, std::uint32_t next_hop);
  static Bytes reply(catalogs::Kind kind);

  Bytes name, body, routes, forget;
};

}  // namespace history
