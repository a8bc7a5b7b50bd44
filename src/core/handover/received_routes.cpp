// What neighbors have sent, before policy, as messages that would send it again; and what the
// operator has announced.

#include <fmt/format.h>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/handover/attributes.hpp"
#include "core/handover/parts.hpp"
#include "core/wire/attribute_encoder.hpp"
#include "core/wire/path_sets.hpp"
#include "core/wire/update_encoder.hpp"

namespace kestrel::handover {
namespace {

// Neighbors take turns, so that the rows of these pages are still in the cache for the next.
constexpr PageId pages_in_a_record = 64;

struct Routes {
  NeighborNumber neighbor = 0;
  Bytes updates;
  Bytes records;  // PATH with the neighbor's number, and ANNOUNCE with our number for the catalog

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("updates", updates);
    archive("catalog records", records);
  }
};

// A path that came with two-byte AS numbers may fit no UPDATE with four.
struct LongRoute {
  NeighborNumber neighbor = 0;
  Attributes route;
  Family family{};
  Buffer prefixes;

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("route", route);
    archive("family", family);
    archive("prefixes", prefixes);
  }
};

struct Announced {
  Attributes route;
  Instant lease_ends = never;
  std::vector<Prefix> prefixes;

  void carry(auto& archive) {
    archive("route", route);
    archive("lease ends", lease_ends);
    archive("prefix", prefixes);
  }
};

// It lacks ORIGIN and AS_PATH, so its routes count as withdrawn (RFC 7606).
void write_withdrawing_specimen(Family family, Buffer& out) {
  Buffer attributes;
  if (family == Family::ipv6) {
    Buffer value;
    value.u16(afi_of(family));
    value.u8(unicast_safi);
    encode_mp_next_hop({.next_hop = Address::ipv4(1)}, value);
    value.u16(0);  // a reserved byte, and the default route
    encode({attribute_flag::optional, AttributeType::mp_reach, value.bytes()}, attributes);
  }
  out.u16(0);
  out.u16(static_cast<std::uint16_t>(attributes.size()));
  out.append(attributes.bytes());
  if (family == Family::ipv4) out.u8(0);
}

class RouteSaver {
 public:
  RouteSaver(Rib& rib, Saver& state) : rib_{rib}, state_{state} {}

  void save() {
    for (PageId page = 0; page < table_.page_count(); ++page) {
      add_page(page);
      if ((page + 1) % pages_in_a_record == 0) flush_updates();
    }
    flush_updates();
    for (Slot source = 1; source < static_cast<Slot>(table_.sources.size()); ++source)
      save_named(source);
  }

 private:
  struct Part {
    OfferId offer = OfferId::none;
    PrefixMask prefixes = 0;
  };
  struct NamedPart {
    OfferId offer = OfferId::none;
    PageRole role;
    PrefixMask places = 0;

    [[nodiscard]] auto key() const { return std::pair{offer, role.catalog}; }
  };

  // In the order of their first prefixes, so that the next table numbers them as this one does.
  void add_page(PageId page) {
    for_each_row_in(table_, page, [&](PrefixGroup ids, RowId row) {
      for (const OfferId offer : table_.rows[row].offers()) add_part({offer, ids.prefixes});
    });
    for (const Slot source : sources_in_page_) {
      for (const Part part : parts_[source]) table_.offers.prefetch_words(part.offer);
    }
    for (const Slot source : sources_in_page_) {
      for (const Part part : parts_[source]) add_route(source, part.offer, {page, part.prefixes});
      parts_[source].clear();
    }
    sources_in_page_.clear();
  }

  void add_part(Part part) {
    const Slot source = table_.offers.source_of(part.offer);
    if (source == local_slot) return;
    std::vector<Part>& parts = parts_[source];
    if (parts.empty()) sources_in_page_.push_back(source);
    const auto same = std::ranges::find(parts, part.offer, &Part::offer);
    if (same != parts.end()) {
      same->prefixes |= part.prefixes;
      return;
    }
    parts.push_back(part);
    table_.offers.prefetch(part.offer);
  }

  void add_route(Slot source, OfferId offer, PrefixGroup ids) {
    table_.for_each_place(offer, ids, [&](PrefixGroup /*ids*/, PrefixGroup places) {
      const auto spell_out = [&](PrefixMask part, Label label) {
        prefixes_.clear();
        table_.prefixes.append_nlri({places.page, part}, prefixes_);
        if (write_update(offer, label, prefixes_.bytes(), updates_[source])) return;
        LongRoute route{source, attributes_, family_of(offer)};
        route.prefixes.append(prefixes_.bytes());
        state_("long route", route);
      };
      if (is_named(offer) && table_.sources[source].takes_catalogs) {
        named_[source].push_back(
            {without_name(offer), table_.catalogs.role(places.page), places.prefixes});
      } else if (table_.offers[offer].is_labelled()) {
        table_.prefixes.labels(places.page).for_each(places.prefixes, spell_out);
      } else {
        spell_out(places.prefixes, {});
      }
    });
  }

  // False if one of the prefixes does not fit.
  bool write_update(OfferId offer, Label label, Bytes prefixes, Buffer& out) {
    table_.unpack_received(offer, attributes_, label);
    message_.set(attributes_, family_of(offer), true);
    const std::size_t room =
        extended_message_limit - std::min(message_.size(), extended_message_limit);
    bool fits = true;
    if (room < largest_encoded_prefix) {
      for_each_prefix({family_of(offer), prefixes},
                      [&](const Prefix& prefix) { fits &= encoded_size(prefix.length()) <= room; });
    }
    if (fits) message_.write(prefixes, extended_message_limit, out);
    return fits;
  }

  void flush_updates() {
    for (Slot source = 0; Buffer & updates : updates_) {
      if (!updates.empty()) state_("routes", Routes{source, updates.bytes()});
      updates.clear();
      ++source;
    }
  }

  void write_path(std::uint16_t number, OfferId offer, Family family, Buffer& out) {
    constexpr std::array<std::uint8_t, 1> default_route{0};
    Buffer specimen;
    if (offer == OfferId::none) {
      write_withdrawing_specimen(family, specimen);
    } else {
      if (!write_update(offer, {}, default_route, specimen))
        throw Error{"a catalog's route is too long to be saved"};
      specimen.drop_front(header_size);
    }
    encode({.kind = RecordKind::path, .bytes = specimen.bytes(), .path = number}, out);
  }

  // A route outlasts its path's number. So each is freed again, and those in force come last.
  void save_named(Slot source) {
    std::vector<NamedPart>& parts = named_[source];
    boost::sort::pdqsort(parts.begin(), parts.end(), [](const auto& one, const auto& other) {
      return one.key() < other.key();
    });
    Buffer out;
    for (auto next = parts.begin(); next != parts.end();) {
      const OfferId offer = next->offer;
      const std::uint16_t number = table_.offers.path_number(offer);
      write_path(number, offer, family_of(offer), out);
      while (next != parts.end() && next->offer == offer) {
        const CatalogId catalog = next->role.catalog;
        EntrySet entries;
        for (const auto key = next->key(); next != parts.end() && next->key() == key; ++next)
          entries.add(next->role.block, next->places);
        encode({.kind = RecordKind::announce, .number = catalog, .path = number}, out);
        encode(entries, table_.catalogs[catalog].size, out);
      }
      encode({.kind = RecordKind::path, .path = number}, out);
    }
    rib_.catalog_importer().for_each_path(source,
                                          [&](std::uint16_t number, OfferId offer, Family family) {
                                            write_path(number, offer, family, out);
                                          });
    if (!out.empty()) state_("routes", Routes{source, {}, out.bytes()});
  }

  Rib& rib_;
  Saver& state_;
  const Table& table_ = rib_.table();
  // These three are by slot.
  std::vector<std::vector<Part>> parts_{table_.sources.size()};
  std::vector<std::vector<NamedPart>> named_{table_.sources.size()};
  std::vector<Buffer> updates_{table_.sources.size()};
  std::vector<Slot> sources_in_page_;
  Attributes attributes_;
  UpdateTemplate message_;
  Buffer prefixes_;
};

void load_updates(Loading& loading, Slot source, Bytes messages) {
  Rib& rib = loading.router.rib();
  while (!messages.empty()) {
    const Bytes body = whole_update(messages);
    if (body.empty()) throw Error{"an UPDATE in the state is faulty"};
    messages = messages.subspan(header_size + body.size());
    rib.importer().add(rib.import_profile(source), loading.decode(source, body), body,
                       {true, true});
    rib.importer().add_alike(messages);
    if ((messages.empty() || rib.importer().wants_commit()) && !rib.importer().commit(source))
      throw Error{"it has no room for the routes"};
  }
}

void load_long_route(Loading& loading, LongRoute& saved) {
  Rib& rib = loading.router.rib();
  const Slot source = loading.slot_of(saved.neighbor);
  const Attributes& route = saved.route;
  saved.prefixes.prepare(padding);
  Update update{.attributes = route};
  // Allowing for a default route has each prefix judged by itself, which needs no message.
  update.announced[0] = {.nlri = {saved.family, saved.prefixes.bytes()},
                         .next_hop = route.next_hop,
                         .link_local_next_hop = route.link_local_next_hop,
                         .has_default_route = true};
  if (!path_with_sets(route).empty()) update.path_fault = PathFault::as_set;
  if (route.path_contains(Asn{0})) update.path_fault = PathFault::as_zero;
  rib.importer().add(rib.import_profile(source), update, {}, {true, true});
  if (!rib.importer().commit(source)) throw Error{"it has no room for the routes"};
}

void load_record(Loading& loading, Slot source, const Record& record) {
  CatalogImporter& importer = loading.router.rib().catalog_importer();
  const ImportProfile& profile = loading.router.import_profile(source);
  if (record.kind == RecordKind::path) {
    importer.forget_path(source, record.path);
    if (!record.bytes.empty())
      value_or_throw(importer.define(profile, record.path, loading.decode(source, record.bytes)));
    return;
  }
  const Catalog* catalog = loading.find_catalog(record.number);
  EntrySet entries;
  if (catalog == nullptr || !record.set.decode(catalog->size, entries))
    throw Error{"an announcement in the state is faulty"};
  importer.take(profile, value_or_throw(importer.route_of(profile, record, catalog->family)),
                catalog->id, entries);
}

std::map<NeighborNumber, std::size_t> received_counts(const Router& router) {
  std::map<NeighborNumber, std::size_t> counts;
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->is_established()) counts[neighbor->slot()] = neighbor->received();
  }
  return counts;
}

void save_announcements(Router& router, Saver& state) {
  std::map<std::pair<const LiveRoute*, Instant>, std::size_t> places;
  std::vector<Announced> announced;
  for (const auto& [prefix, one] : router.live_routes().announced()) {
    const auto [place, is_new] =
        places.try_emplace({one.route.get(), one.lease_ends()}, announced.size());
    if (is_new) announced.push_back({one.route->attributes, one.lease_ends()});
    announced[place->second].prefixes.push_back(prefix);
  }
  state("announcement", announced);
}

void load_announcements(Loading& loading) {
  std::vector<Announced> announced;
  loading.state("announcement", announced);
  for (const auto& [attributes, lease_ends, prefixes] : announced) {
    const OwnAnnouncement one = LiveRoutes::make_announcement(attributes, lease_ends);
    for (const Prefix& prefix : prefixes) loading.router.live_routes().announce(prefix, one);
  }
}

}  // namespace

void save_received_routes(Router& router, Saver& state) {
  save_announcements(router, state);
  RouteSaver{router.rib(), state}.save();
  state("count of routes", received_counts(router));
}

void load_received_routes(Loading& loading) {
  load_announcements(loading);
  std::vector<Routes> all;
  loading.state("routes", all);
  for (const auto& [neighbor, updates, records] : all) {
    const Slot source = loading.slot_of(neighbor);
    load_updates(loading, source, updates);
    for_each_record(records, [&](const Record& record) { load_record(loading, source, record); });
    if (records.empty()) continue;
    loading.router.rib().catalog_importer().commit(source);
    ++loading.router.rib().installer().dropped_of(source);  // the offers of the freed paths
  }
  loading.state.group("long route", [&](Loader& record) {
    LongRoute saved;
    saved.carry(record);
    load_long_route(loading, saved);
  });
  std::map<NeighborNumber, std::size_t> counts;
  loading.state("count of routes", counts);
  for (const auto& [number, count] : counts) {
    const Neighbor& neighbor = *loading.router.neighbor_at(loading.slot_of(number));
    if (neighbor.received() == count) continue;
    throw Error{fmt::format("it takes {} of the {} routes of neighbor {}", neighbor.received(),
                            count, neighbor.config().name)};
  }
}

}  // namespace kestrel::handover
