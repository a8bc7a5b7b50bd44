#include "core/router/catalog_reader.hpp"

#include <boost/container/static_vector.hpp>

namespace kestrel {
namespace {

// A few milliseconds. A record of seven bytes may stand for thousands of rows.
constexpr effort::Steps effort_in_a_step = 400'000;
constexpr effort::Steps steps_for_a_record = 40;  // before its routes are stored
constexpr std::size_t records_in_a_batch = 16;

}  // namespace

CatalogReader::Outcome CatalogReader::read(Bytes message) {
  if (!rib.importer().commit(source)) return table_is_full();
  Reader reader{message.subspan(std::exchange(progress.is_paused, false) ? progress.next : 0)};
  const effort::Meter meter;
  Outcome outcome;
  std::array<Record, records_in_a_batch> records;
  while (outcome && !progress.is_paused) {
    std::size_t count = 0;
    Outcome parsed;
    for (; count < records.size() && (count == 0 || !reader.empty()); ++count) {
      if (parsed = read_record(reader, records[count], features); !parsed) break;
    }
    outcome = take(std::span{records}.first(count));
    if (outcome) outcome = parsed;
    if (reader.empty()) break;
    progress.is_paused = progress.effort + meter.steps() >= effort_in_a_step;
  }
  rib.catalog_importer().commit(source);
  progress.next = message.size() - reader.rest().size();
  progress.effort += meter.steps();
  return outcome;
}

// Most records are short, and nearly all their cost is waiting for memory. So the waits overlap.
CatalogReader::Outcome CatalogReader::take(std::span<const Record> records) {
  effort::spend(steps_for_a_record * records.size());
  const Catalogs& catalogs = rib.table().catalogs;
  boost::container::static_vector<CatalogId, records_in_a_batch> ids;
  for (const Record& record : records) {
    rib.catalog_importer().prefetch_path(source, record.path);
    if (record.kind != RecordKind::announce && record.kind != RecordKind::withdraw) continue;
    const CatalogId id = rib.fetcher().catalog_of(source, record.number);
    if (id != no_catalog) catalogs.prefetch(ids.emplace_back(id));
  }
  for (const CatalogId id : ids) prefetch_bytes(&catalogs[id], 96);
  for (const CatalogId id : ids) {
    prefetch_bytes(catalogs[id].pages.data(), std::span{catalogs[id].pages}.size_bytes());
    catalogs[id].lone_twins.prefetch_blocks();
  }
  for (const Record& record : records) {
    if (Outcome outcome = take(record); !outcome) return outcome;
  }
  return {};
}

CatalogReader::Outcome CatalogReader::take(const Record& record) {
  Exporter& exporter = rib.exporter();
  switch (record.kind) {
    case RecordKind::name:
      if (families[record.name.family]) return rib.fetcher().name(source, record, limits, now);
      return malformed_catalogs("the session does not carry a name's family");
    case RecordKind::body:
      return rib.fetcher().body(source, record, now);
    case RecordKind::forget:
      rib.fetcher().forget(source, record.number, now);
      break;
    case RecordKind::want:
    case RecordKind::have:
    case RecordKind::refuse:
      exporter.take_reply(source, record);
      break;
    case RecordKind::path: {
      rib.catalog_importer().forget_path(source, record.path);
      if (record.bytes.empty()) break;
      const auto specimen = decode(record.bytes);
      if (!specimen) return std::unexpected(specimen.error());
      return rib.catalog_importer().define(rib.import_profile(source), record.path, **specimen);
    }
    case RecordKind::announce:
    case RecordKind::withdraw:
      return take_routes(record);
    case RecordKind::blame:
      exporter.holds().blames().accuse(record.blame, record.time, now);
      break;
    case RecordKind::loss:
      flood.hear(record.loss, source, now);
      break;
    case RecordKind::ask:
      exporter.take_question(source, record.path);
      break;
    case RecordKind::ask_route:
      exporter.take_question(source, record.serial, record.example);
      break;
    case RecordKind::answer_route:
      exporter.holds().questions().take_answer({source, route_question(record.serial)}, now);
      break;
    case RecordKind::wait:
      exporter.holds().questions().take_wait(source, now);
      break;
    case RecordKind::answer:
      exporter.holds().questions().take_answer({source, record.path}, now);
      break;
    case RecordKind::sync:
      sync.owed = record.serial;
      break;
    case RecordKind::synced:
      sync.confirmed = record.serial;
      break;
    case RecordKind::marker:
      rib.catalog_importer().commit(source);
      exporter.take_marker(source, record.marker);
      break;
  }
  return {};
}

CatalogReader::Outcome CatalogReader::take_routes(const Record& record) {
  const CatalogId id = rib.fetcher().catalog_of(source, record.number);
  if (id == no_catalog) return malformed_catalogs("a number is used before our HAVE");
  const Catalog& catalog = rib.table().catalogs[id];
  const Edition* edition =
      catalog.has_had_editions ? rib.fetcher().edition_of(source, record.number) : nullptr;
  const ImportProfile& profile = rib.import_profile(source);
  CatalogImporter& importer = rib.catalog_importer();
  const auto route = importer.route_of(profile, record, catalog.family);
  if (!route) return std::unexpected(route.error());
  EntrySet named;
  if (!record.set.decode(edition != nullptr ? edition->name().size : catalog.size, named))
    return malformed_catalogs("a set is faulty");
  ++updates;
  if (edition == nullptr) {
    importer.take(profile, *route, id, named);
    return {};
  }
  importer.take(profile, *route, id, edition->to_catalog(named));
  return importer.take_extras(profile, *route, *edition, named);
}

}  // namespace kestrel
