#include "model/catalogs.hpp"

#include "catalogs/writer.hpp"

namespace history {
namespace {

enum Capability : std::uint8_t { extended_messages = 6, four_byte_numbers = 65 };

void read_capability(std::uint32_t code, ByteView value, CatalogOffer& offer) {
  offer.extended_messages |= code == extended_messages;
  offer.four_byte_numbers |= code == four_byte_numbers;
  if (code == catalogs::capability_code) offer.features |= catalogs::features_in(value);
  offer.has_capability |=
      code == catalogs::capability_code && std::ranges::equal(value, catalogs::capability_value);
}

Family family_of(const catalogs::Catalog& catalog) {
  return catalog.family == catalogs::Family::ipv4 ? Family::ipv4 : Family::ipv6;
}

UpdateFields read_specimen(ByteView bytes) {
  UpdateFields specimen = split_update(bytes);
  catalogs::require(specimen.withdrawn.empty() && specimen.announced.size() == 1 &&
                        std::ranges::equal(specimen.announced[0].bytes, Bytes{0}),
                    "a specimen is not just the announcement of a default route");
  return specimen;
}

// Each run of entries with one label becomes an UPDATE.
void announce(const catalogs::Record& record, const Prefixes& prefixes, const Shelf& shelf,
              std::vector<Update>& updates) {
  const UpdateFields specimen = read_specimen(*record.specimen);
  catalogs::require(family_of(*record.catalog) == specimen.announced[0].family,
                    "a catalog is not of the specimen's family");
  const std::vector<Listing>& listings = shelf.listings(*record.catalog);
  const Listing* present = nullptr;
  for (const std::uint16_t entry : record.entries) {
    const auto& [prefix, label, tail] = listings[entry];
    if (!prefixes.is_judged(prefix)) continue;
    if (present == nullptr || present->label != label || present->tail != tail) {
      Update& update = updates.emplace_back(specimen.attributes);
      update.communities.insert(update.communities.begin(), label.begin(), label.end());
      update.path.insert(update.path.end(), tail.begin(), tail.end());
      present = &listings[entry];
    }
    updates.back().announced.push_back(prefix);
  }
}

Bytes framed(const Bytes& records) { return frame(MessageType::catalogs, records); }

}  // namespace

void Shelf::collect(ByteView stream, const Prefixes& prefixes) try {
  for (ByteView message; !(message = take_message(stream)).empty();) {
    if (type_of(message) != MessageType::catalogs) continue;
    for (const auto& record : catalogs::read_records(message.subspan(header_size))) {
      if (record.kind == catalogs::Kind::body) add(record.bytes, prefixes);
    }
  }
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
}

void Shelf::add(ByteView body, const Prefixes& prefixes) {
  const catalogs::Catalog& catalog = library_.add(body);
  if (listings_.contains(&catalog)) return;
  std::vector<Listing> listings;
  std::vector<PrefixId> ids;
  for (const catalogs::Entry& entry : catalog.entries) {
    prefixes.decode({family_of(catalog), entry.prefix}, ids);
    Label& label = listings.emplace_back(ids.back(), Label{}, entry.tail).label;
    for (const std::uint32_t one : entry.label)
      label.push_back({one >> 16U, one & 0xffffU, classic_marker});
  }
  listings_[&catalog] = std::move(listings);
}

const std::vector<Listing>& Shelf::listings(const catalogs::Catalog& catalog) const {
  catalogs::require(listings_.contains(&catalog), "a catalog has a prefix that nobody has");
  return listings_.at(&catalog);
}

Meaning RouteDecoder::decode(ByteView message, const Prefixes& prefixes, const Shelf& shelf) {
  Meaning meaning;
  if (type_of(message) == MessageType::update) {
    meaning.updates.push_back(decode_update(message, prefixes));
  }
  if (type_of(message) != MessageType::catalogs) return meaning;
  meaning.records = catalogs::read_records(message.subspan(header_size));
  for (catalogs::Record& record : meaning.records) {
    bindings_.resolve(record, shelf.library());
    if (record.kind == catalogs::Kind::path && !record.bytes.empty()) read_specimen(record.bytes);
    if (record.kind == catalogs::Kind::announce) announce(record, prefixes, shelf, meaning.updates);
    if (record.kind != catalogs::Kind::withdraw) continue;
    const std::vector<Listing>& listings = shelf.listings(*record.catalog);
    std::vector<PrefixId>& withdrawn = meaning.updates.emplace_back().withdrawn;
    for (const std::uint16_t entry : record.entries) {
      if (prefixes.is_judged(listings[entry].prefix)) withdrawn.push_back(listings[entry].prefix);
    }
  }
  return meaning;
}

CatalogOffer decode_catalog_offer(ByteView open) {
  constexpr std::size_t fixed_fields = 9;
  constexpr std::uint32_t capabilities_parameter = 2;
  CatalogOffer offer;
  Reader body{open.subspan(header_size)};
  body.take(fixed_fields);
  for (Reader parameters{body.take(body.big(1))}; !parameters.done();) {
    const auto type = parameters.big(1);
    Reader value{parameters.take(parameters.big(1))};
    while (type == capabilities_parameter && !value.done()) {
      const auto code = value.big(1);
      read_capability(code, value.take(value.big(1)), offer);
    }
  }
  return offer;
}

Detour::Detour(const Update& update, const Prefixes& prefixes, std::uint32_t next_hop) {
  const bool announces = !update.announced.empty();
  const ByteView prefix =
      prefixes.nlri((announces ? update.announced : update.withdrawn).at(0)).bytes;
  catalogs::Entry entry{{prefix.begin(), prefix.end()}};
  for (const Community& one : update.communities) entry.label.push_back((one[0] << 16U) | one[1]);
  const Bytes listed = catalogs::write_body({.entries = {entry}});
  const Bytes specimen = encode_update_body({}, encode_attributes(update.path, next_hop), Bytes{0});
  name = framed(catalogs::name_record(number, 0, catalogs::name_of(listed)));
  body = framed(catalogs::body_record(number, listed));
  routes =
      framed(announces ? catalogs::joined(catalogs::path_record(specimen, number),
                                          set_record(catalogs::Kind::announce, number, {}, number))
                       : set_record(catalogs::Kind::withdraw, number));
  forget = framed(catalogs::forget_record(number));
}

Bytes Detour::reply(catalogs::Kind kind) { return framed(reply_record(kind, number, 0)); }

}  // namespace history
