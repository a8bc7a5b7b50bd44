// What ADD-PATH and send_backup add: the identifiers of received paths, and the paths that each
// such neighbor holds from us.

#include "core/add_path/path_sender.hpp"
#include "core/handover/parts.hpp"
#include "core/router/received_paths.hpp"
#include "core/wire/path_ids.hpp"

namespace kestrel::handover {
namespace {

constexpr std::size_t bytes_in_a_record_of_paths = 256 << 10;

struct PathList {
  NeighborNumber neighbor = 0;
  std::uint16_t afi = 0;
  Bytes paths;    // as in an UPDATE
  Bytes digests;  // of sent paths only, 8 bytes each

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("afi", afi);
    archive("paths", paths);
    archive("digests", digests);
  }
};

struct SavedSender {
  NeighborNumber neighbor = 0;
  std::uint64_t seed = 0;
  bool is_owed_end_of_rib = false;

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("seed of digests", seed);
    archive("owed End-of-RIB", is_owed_end_of_rib);
  }
};

// Calls `add_page(page, paths, digests)` for each page.
void save_lists(const Table& table, Saver& state, std::string_view name, Slot slot,
                const auto& add_page) {
  for (const Family family : all_families) {
    Buffer paths;
    Buffer digests;
    for (PageId page = 0; page < table.page_count(); ++page) {
      if (table.prefixes.family(page) == family) add_page(page, paths, digests);
      if (paths.size() < (page + 1 == table.page_count() ? 1 : bytes_in_a_record_of_paths))
        continue;
      state(name, PathList{slot, afi_of(family), paths.bytes(), digests.bytes()});
      paths.clear();
      digests.clear();
    }
  }
}

// Calls `take(slot, prefix id, path id, reader of the digests)` for each path.
void load_lists(Loading& loading, std::string_view name, const auto& take) {
  std::vector<PathList> lists;
  loading.state(name, lists);
  Buffer prefixes;
  std::vector<PathIdentifier> ids;
  for (const PathList& list : lists) {
    const std::optional<Family> family = family_of(list.afi, unicast_safi);
    if (!family || !split_path_ids(list.paths, prefixes, ids) ||
        !is_well_formed({*family, prefixes.bytes()}))
      throw Error{"a list of paths in the state is faulty"};
    const Slot slot = loading.slot_of(list.neighbor);
    Reader digests{list.digests};
    auto path = ids.begin();
    for_each_prefix({*family, prefixes.bytes()}, [&](const Prefix& prefix) {
      const PrefixId id = loading.router.reserve_id(prefix);
      if (id == PrefixIndex::absent) throw Error{"it has no room for the prefixes"};
      take(slot, id, *path++, digests);
    });
  }
}

void save_path_ids(const Table& table, const ReceivedPaths& received, Slot slot, Saver& state) {
  const auto add_page = [&](PageId page, Buffer& paths, Buffer& /*digests*/) {
    for_each_row_in(table, page, [&](PrefixGroup ids, RowId row) {
      if (table.offer_of(slot, row) == OfferId::none) return;
      for (const unsigned place : SetBits{ids.prefixes}) {
        paths.u32(received.path_id(slot, prefix_id(page, place)));
        table.prefixes.append_nlri({page, bit(place)}, paths);
      }
    });
  };
  save_lists(table, state, "received paths", slot, add_page);
}

void save_held_paths(const Table& table, const HeldPaths& held, Slot slot, Saver& state) {
  const auto add_page = [&](PageId page, Buffer& paths, Buffer& digests) {
    for (const unsigned place : SetBits{held.prefixes_in(page)}) {
      const PrefixId id = prefix_id(page, place);
      for (std::size_t cell = 0; cell < held.cells_of(id); ++cell) {
        const std::uint64_t digest = held.at(id, cell).digest;
        if (digest == 0) continue;
        paths.u32(path_id_of(cell));
        table.prefixes.append_nlri(group_of(id), paths);
        digests.u32(static_cast<std::uint32_t>(digest >> 32));
        digests.u32(static_cast<std::uint32_t>(digest));
      }
    }
  };
  save_lists(table, state, "sent paths", slot, add_page);
}

}  // namespace

void save_path_lists(Router& router, Saver& state) {
  const Table& table = router.rib().table();
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->families_with_path_ids() != PerFamily<bool>{}) {
      for (const Slot slot : neighbor->slots())
        save_path_ids(table, *neighbor->received_paths(), slot, state);
    }
    if (PathSender* sender = router.rib().path_senders().find(neighbor->slot())) {
      state("recipient of paths",
            SavedSender{neighbor->slot(), sender->due().seed(), sender->owes_end_of_rib()});
      save_held_paths(table, sender->held(), neighbor->slot(), state);
    }
  }
}

// Each sender then compares all that is held with what it would send, and sends the difference.
void load_path_lists(Loading& loading) {
  load_lists(loading, "received paths",
             [&](Slot slot, PrefixId id, PathIdentifier path, Reader& /*none*/) {
               Neighbor* neighbor = loading.router.neighbor_at(slot);
               ReceivedPaths* received = neighbor == nullptr ? nullptr : neighbor->received_paths();
               if (received == nullptr || !received->set_path_id(slot, id, path))
                 throw Error{"it cannot keep the identifiers of the received paths"};
             });

  PathSenders& senders = loading.router.rib().path_senders();
  std::vector<SavedSender> saved;
  loading.state("recipient of paths", saved);
  for (const SavedSender& one : saved)
    senders.adopt(loading.slot_of(one.neighbor)).due().set_seed(one.seed);
  load_lists(
      loading, "sent paths", [&](Slot slot, PrefixId id, PathIdentifier path, Reader& digests) {
        const std::uint64_t high = digests.u32();
        const Cell cell{high << 32 | digests.u32()};
        PathSender* sender = senders.find(slot);
        if (sender == nullptr || cell.is_empty() || path == 0 || path > most_paths_of_a_prefix)
          throw Error{"a list of paths in the state is faulty"};
        sender->held().set(id, path - 1, cell);
      });
  for (const SavedSender& one : saved)
    senders.adopt(loading.slot_of(one.neighbor)).begin(one.is_owed_end_of_rib);
}

}  // namespace kestrel::handover
