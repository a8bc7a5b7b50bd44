// The numbers by which neighbors know our catalogs and our paths. Without them every later repair
// would spell out its withdrawals, and leave the neighbors' questions unanswered.

#include "core/handover/entry_words.hpp"
#include "core/handover/parts.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel::handover {
namespace {

struct KnownCatalog {
  std::uint16_t number = 0;
  Reach reach = Reach::internal;  // of the route for which it was named
  EntryWords shown;               // none, unless it was named an edition

  void carry(auto& archive) {
    archive("number", number);
    archive("reach", reach);
    archive("shown", shown);
  }
};

struct OurNames {
  NeighborNumber neighbor = 0;
  std::vector<KnownCatalog> known;
  std::vector<std::uint16_t> unanswered;

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("known", known);
    archive("unanswered", unanswered);
  }
};

// It stands for the route that `source` offers for `example`.
struct SentPath {
  std::uint16_t number = 0;
  NeighborSet neighbors;
  NeighborNumber source = 0;
  std::optional<Prefix> example;
  std::uint64_t variant = 0;

  void carry(auto& archive) {
    archive("number", number);
    archive("neighbors", neighbors);
    archive("source", source);
    archive("example", example);
    archive("variant?", variant);
  }
};

OurNames names_known_to(const Outbox& outbox, unsigned position) {
  const CatalogNames& names = outbox.writer().names();
  OurNames ours{slot_at(outbox.recipients().bank(), position)};
  for (CatalogId id = 0; id < static_cast<CatalogId>(names.numbers_used()); ++id) {
    if ((names.unanswered(id) & bit(position)) != 0) ours.unanswered.push_back(id);
    if ((names.knowing(id) & bit(position)) == 0) continue;
    KnownCatalog& known = ours.known.emplace_back(KnownCatalog{id});
    for (const Reach reach : {Reach::customers, Reach::everyone}) {
      if ((names.named_for(id, reach) & bit(position)) != 0) known.reach = reach;
    }
    if (const Edition* edition = names.edition_of(id, position))
      known.shown = words_of(edition->shared());
  }
  return ours;
}

void save_paths(Router& router, Saver& state) {
  const Table& table = router.rib().table();
  boost::unordered_flat_map<OfferId, PrefixId> examples;
  for (const auto& outbox : router.output().outboxes()) {
    outbox->writer().paths().for_each(
        [&](OfferId offer, auto... /*rest*/) { examples[offer] = PrefixIndex::absent; });
  }
  for (PageId page = 0; !examples.empty() && page < table.page_count(); ++page) {
    for_each_row_in(table, page, [&](PrefixGroup ids, RowId row) {
      for (const OfferId offer : table.rows[row].offers()) {
        const auto example = examples.find(without_name(offer));
        if (example != examples.end() &&
            (is_named(offer) || example->second == PrefixIndex::absent))
          example->second = first_of(ids);
      }
    });
  }
  for (const auto& outbox : router.output().outboxes()) {
    outbox->writer().paths().for_each([&](OfferId offer, std::uint64_t key, SentPaths::Path path) {
      std::optional<Prefix> example;
      if (examples[offer] != PrefixIndex::absent) example = table.prefixes.prefix(examples[offer]);
      NeighborSet neighbors(outbox->recipients().bank() + 1);
      neighbors.back() = path.sent_to;
      state("our path number?",
            SentPath{path.number, neighbors, table.offers.source_of(offer), example, key});
    });
  }
}

void load_paths(Loading& loading) {
  const Table& table = loading.router.rib().table();
  std::vector<SentPath> paths;
  loading.state("our path number?", paths);
  std::ranges::stable_sort(paths, {}, &SentPath::number);
  for (const SentPath& path : paths) {
    const PrefixId id = path.example ? table.prefixes.find(*path.example) : PrefixIndex::absent;
    const OfferId offer = id == PrefixIndex::absent
                              ? OfferId::none
                              : offer_of(table, id, loading.slot_of(path.source));
    for (Bank bank = 0; const SlotMask recipients : loading.slots_of(path.neighbors)) {
      RouteWriter& writer = loading.router.output().outboxes()[bank++]->writer();
      const SentPaths::Path sent{.number = path.number, .sent_to = recipients};
      if (recipients == 0) continue;
      if (offer != OfferId::none && writer.paths().take_over(offer, path.variant, sent)) continue;
      writer.records().write({.kind = RecordKind::path, .path = path.number},
                             recipients);  // frees it
      writer.records().finish();
    }
  }
}

void save_questions(Router& router, Saver& state) {
  const auto save = [&](Questions::Party asker) {
    state("question?", std::pair{asker.slot, asker.path});
  };
  router.rib().exporter().holds().questions().for_each_asker(save);
  for (const auto& outbox : router.output().outboxes()) {
    outbox->owed_answers().for_each(~SlotMask{0}, [&](unsigned position, QuestionId path) {
      save({slot_at(outbox->recipients().bank(), position), path});
    });
  }
}

// The askers have heard nothing during the pause, so they get a WAIT at once.
void load_questions(Loading& loading) {
  Exporter& exporter = loading.router.rib().exporter();
  std::vector<std::pair<NeighborNumber, QuestionId>> questions;
  loading.state("question?", questions);
  for (const auto& [asker, path] : questions) exporter.take_question(loading.slot_of(asker), path);
  for (const auto& [asker, path] : std::map(questions.begin(), questions.end())) {
    const Slot slot = loading.slot_of(asker);
    exporter.outboxes()[bank_of(slot)]->owe(RecordKind::wait, position_of(slot), path);
  }
}

// Each is named again and answered for the neighbor, who sees none of that. Those without a reply
// are forgotten, and will be named anew.
void load_names(Loading& loading, OurNames ours) {
  const Slot slot = loading.slot_of(ours.neighbor);
  RouteWriter& writer = loading.router.output().outboxes()[bank_of(slot)]->writer();
  for (const auto& [number, reach, shown] : ours.known) {
    if (const Catalog* catalog = loading.find_catalog(number)) {
      writer.names().name(
          *catalog, shown.empty() ? EntrySet::all(catalog->size) : entries_in(shown, catalog->size),
          reach, mask_of(slot));
    }
    const Record reply{RecordKind::have, number, writer.names().serial(number)};
    if (!writer.names().take_reply(position_of(slot), reply)) ours.unanswered.push_back(number);
  }
  writer.records().finish();
  loading.router.neighbor_at(slot)->session().established()->output().clear();
  for (const std::uint16_t number : ours.unanswered)
    writer.records().write({RecordKind::forget, number}, mask_of(slot));
  writer.records().finish();
}

}  // namespace

void save_our_numbers(Router& router, Saver& state) {
  std::vector<std::uint16_t> serials;  // the highest for each number
  std::size_t path_numbers = 0;
  for (const auto& outbox : router.output().outboxes()) {
    path_numbers = std::max(path_numbers, outbox->writer().paths().numbers_used());
    const CatalogNames& names = outbox->writer().names();
    serials.resize(std::max(serials.size(), names.numbers_used()));
    for (CatalogId id = 0; id < static_cast<CatalogId>(names.numbers_used()); ++id)
      serials[id] = std::max(serials[id], names.serial(id));
    for (const unsigned position : SetBits{names.takers()})
      state("our catalog numbers", names_known_to(*outbox, position));
  }
  state("serial", serials);
  state("path numbers used?", path_numbers);
  save_paths(router, state);
  save_questions(router, state);
}

void load_our_numbers(Loading& loading) {
  std::vector<std::uint16_t> serials;
  loading.state("serial", serials);
  // A reply that is on its way must not match a later name.
  for (const auto& outbox : loading.router.output().outboxes()) {
    for (CatalogId id = 0; const std::uint16_t serial : serials)
      outbox->writer().names().set_serial(id++, serial + 1);
  }
  std::vector<OurNames> names;
  loading.state("our catalog numbers", names);
  for (OurNames& ours : names) load_names(loading, std::move(ours));
  load_paths(loading);
  std::size_t path_numbers = 0;
  loading.state("path numbers used?", path_numbers);
  for (const auto& outbox : loading.router.output().outboxes())
    outbox->writer().paths().skip_to(path_numbers);
  load_questions(loading);
}

}  // namespace kestrel::handover
