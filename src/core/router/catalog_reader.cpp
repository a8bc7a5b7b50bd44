#include "core/router/catalog_reader.hpp"

namespace kestrel {
namespace {

// A few milliseconds.
constexpr std::uint64_t effort_in_a_step = 4096;

}  // namespace

CatalogReader::Outcome CatalogReader::read(Bytes message) {
  CatalogImporter* importer = rib.importer().catalogs_after_updates(source);
  if (importer == nullptr) return table_is_full();
  if (!std::exchange(progress.is_paused, false)) progress = {.effort = progress.effort};
  Outcome outcome;
  if (progress.head) {
    Reader head{message.subspan(*progress.head)};
    outcome = read_one(head, *importer);
    progress.effort = 0;  // each step must get past it
  }
  for (Reader reader{message.subspan(progress.next)}; outcome;) {
    progress.is_paused = progress.effort >= effort_in_a_step && !reader.empty();
    if (progress.is_paused) break;
    if (!reader.empty() && RecordKind{reader.rest().front()} == RecordKind::head)
      progress.head = progress.next;
    outcome = read_one(reader, *importer);
    progress.next = message.size() - reader.rest().size();
    if (reader.empty()) break;
  }
  const Outcome stored = importer->end_message();
  return stored ? outcome : stored;
}

CatalogReader::Outcome CatalogReader::read_one(Reader& reader, CatalogImporter& importer) {
  Record record;
  if (Outcome read = read_record(reader, record); !read) return read;
  const std::uint64_t before = importer.effort();
  const effort::Meter meter;
  Outcome outcome = take(record, importer);
  progress.effort += importer.effort() - before + meter.rows();
  return outcome;
}

CatalogReader::Outcome CatalogReader::take(const Record& record, CatalogImporter& importer) {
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
      rib.exporter().take_reply(source, record);
      break;
    case RecordKind::head: {
      const auto specimen = decode(record.bytes);
      if (!specimen) return std::unexpected(specimen.error());
      return importer.head(rib.import_profile(source), **specimen);
    }
    case RecordKind::announce:
    case RecordKind::withdraw:
    case RecordKind::answer:
      return take_set(record, importer);
    case RecordKind::blame:
      rib.exporter().holds().take_blame(progress.blame = record.blame);
      break;
    case RecordKind::wait:
      rib.exporter().pacer().patience().take_wait(source, record.time, now);
      break;
    case RecordKind::ask:
      if (EntrySet any; !record.set.decode(most_entries, any))
        return malformed_catalogs("a set is faulty");
      rib.exporter().take_question(source, record);
      break;
  }
  return {};
}

CatalogReader::Outcome CatalogReader::take_set(const Record& record, CatalogImporter& importer) {
  const CatalogId catalog = rib.fetcher().catalog_of(source, record.number);
  if (catalog == no_catalog) return malformed_catalogs("a number is used before our HAVE");
  const Edition* edition = rib.fetcher().edition_of(source, record.number);
  if (record.kind != RecordKind::answer) ++updates;
  if (edition == nullptr) return take_entries(catalog, record, importer);
  EntrySet named;
  if (!record.set.decode(edition->name().size, named)) return malformed_catalogs("a set is faulty");
  if (const EntrySet ours = edition->to_catalog(named); !ours.empty()) {
    Record translated = record;
    translated.set =
        as_read(ours, rib.table().catalogs[catalog].size, translated_sets.emplace_front());
    if (Outcome taken = take_entries(catalog, translated, importer); !taken) return taken;
  }
  if (record.kind == RecordKind::answer) return {};
  return importer.take_extras(source, *edition, record.kind, named);
}

CatalogReader::Outcome CatalogReader::take_entries(CatalogId catalog, const Record& record,
                                                   CatalogImporter& importer) {
  Holds& holds = rib.exporter().holds();
  if (record.kind == RecordKind::announce) holds.take_announcement(catalog, progress.blame);
  record.kind == RecordKind::withdraw ? holds.take_withdrawal(catalog, progress.blame)
                                      : holds.take_answer(source, catalog, record);
  if (record.kind == RecordKind::answer) {
    EntrySet entries;
    if (record.set.decode(rib.table().catalogs[catalog].size, entries)) return {};
    return malformed_catalogs("a set is faulty");
  }
  return importer.take(source, catalog, record);
}

}  // namespace kestrel
