// What ADD-PATH and send_backup add: the identifiers of received paths, and the paths that each
// such neighbor holds from us.

#include "core/add_path/path_group.hpp"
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

struct SavedNextHop {
  Address address;
  std::optional<Address> link_local;

  bool operator==(const SavedNextHop&) const = default;
  void carry(auto& archive) {
    archive("address", address);
    archive("link-local", link_local);
  }
};

using SavedNextHops = PerFamily<std::optional<SavedNextHop>>;

template <typename To>
PerFamily<std::optional<To>> next_hops_as(const auto& hops) {
  const auto convert = [](const auto& hop) { return To{hop.address, hop.link_local}; };
  return {hops.ipv4.transform(convert), hops.ipv6.transform(convert)};
}

// A group's "shared paths" are listed under its first member. Each member holds those, except that
// it has its own "sent paths" for its "unshared prefixes".
struct Membership {
  NeighborNumber first_member = 0;
  SavedNextHops digested;
  SavedNextHops sent;

  void carry(auto& archive) {
    archive("first member", first_member);
    archive("next hops in digests", digested);
    archive("next hops sent", sent);
  }
};

struct SavedSender {
  NeighborNumber neighbor = 0;
  std::uint64_t seed = 0;
  bool is_owed_end_of_rib = false;
  std::optional<Membership> membership{};

  void carry(auto& archive) {
    archive("neighbor", neighbor);
    archive("seed of digests", seed);
    archive("owed End-of-RIB", is_owed_end_of_rib);
    archive("group", membership);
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

// `record_of(id)` gives the cells of each of `prefixes_in(page)`.
void save_held_paths(const Table& table, Saver& state, std::string_view name, Slot slot,
                     const auto& prefixes_in, const auto& record_of) {
  const auto add_page = [&](PageId page, Buffer& paths, Buffer& digests) {
    for (const unsigned place : SetBits{prefixes_in(page)}) {
      const PrefixId id = prefix_id(page, place);
      const HeldPaths& held = record_of(id);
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
  save_lists(table, state, name, slot, add_page);
}

void save_record(const Table& table, Saver& state, std::string_view name, Slot slot,
                 const HeldPaths& held) {
  save_held_paths(
      table, state, name, slot, [&](PageId page) { return held.prefixes_in(page); },
      [&](PrefixId /*id*/) -> const HeldPaths& { return held; });
}

using FirstMembers = std::map<const PathGroup*, Slot>;

// One that shares nothing is saved as one that is in no group.
void save_sender(const Table& table, Saver& state, Slot slot, PathSender& sender,
                 FirstMembers& first_members) {
  sender.go_on_resending(SIZE_MAX);
  const DigestBasis& basis = sender.due().basis();
  const auto& next_hops = sender.recipient().profile.next_hop;
  SavedSender saved{slot, basis.seed, sender.owes_end_of_rib()};
  const PathGroup* group = sender.group();
  if (group == nullptr || (group->size() == 1 && basis.next_hop == next_hops)) {
    state("recipient of paths", saved);
    save_held_paths(
        table, state, "sent paths", slot, [&](PageId page) { return table.prefixes.used(page); },
        [&](PrefixId id) -> const HeldPaths& { return sender.record_of(id); });
    return;
  }
  const HeldPaths& shared = group->model().own_record();
  const auto [first, is_first] = first_members.try_emplace(group, slot);
  saved.membership = {first->second, next_hops_as<SavedNextHop>(basis.next_hop),
                      next_hops_as<SavedNextHop>(next_hops)};
  state("recipient of paths", saved);
  if (is_first) save_record(table, state, "shared paths", slot, shared);
  save_record(table, state, "sent paths", slot, sender.own_record());
  save_lists(table, state, "unshared prefixes", slot,
             [&](PageId page, Buffer& paths, Buffer& /*digests*/) {
               const PrefixMask held =
                   shared.prefixes_in(page) | sender.own_record().prefixes_in(page);
               for (const unsigned place : SetBits{sender.apart().in_page(page) & held}) {
                 paths.u32(0);
                 table.prefixes.append_nlri({page, bit(place)}, paths);
               }
             });
}

void load_membership(Loading& loading, PathSender& sender, const SavedSender& saved) {
  PathSenders& senders = loading.router.rib().path_senders();
  const PathSender* first = senders.find(loading.slot_of(saved.membership->first_member));
  if (first == nullptr || (first != &sender && first->group() == nullptr))
    throw Error{"a group of recipients in the state is faulty"};
  PathGroup& group = first == &sender ? senders.found_group(sender) : *first->group();
  group.model().due().set_basis({saved.seed, next_hops_as<NextHop>(saved.membership->digested)});
  group.enrol(sender);
}

void load_held_paths(Loading& loading) {
  const auto sender_at = [&](Slot slot, bool is_member) -> PathSender& {
    PathSender* sender = loading.router.rib().path_senders().find(slot);
    if (sender == nullptr || (is_member && sender->group() == nullptr))
      throw Error{"a list of paths in the state is faulty"};
    return *sender;
  };
  const auto hold = [](PathSender& sender, PrefixId id, PathIdentifier path, Reader& digests) {
    const std::uint64_t high = digests.u32();
    const Cell cell{high << 32 | digests.u32()};
    if (cell.is_empty() || path == 0 || path > most_paths_of_a_prefix)
      throw Error{"a list of paths in the state is faulty"};
    sender.own_record().set(id, path - 1, cell);
  };
  load_lists(loading, "shared paths",
             [&](Slot slot, PrefixId id, PathIdentifier path, Reader& digests) {
               hold(sender_at(slot, true).group()->model(), id, path, digests);
             });
  load_lists(loading, "sent paths",
             [&](Slot slot, PrefixId id, PathIdentifier path, Reader& digests) {
               hold(sender_at(slot, false), id, path, digests);
             });
  load_lists(loading, "unshared prefixes",
             [&](Slot slot, PrefixId id, PathIdentifier /*none*/, Reader& /*none*/) {
               PathSender& member = sender_at(slot, true);
               member.group()->set_apart(member, group_of(id));
             });
}

}  // namespace

void save_path_lists(Router& router, Saver& state) {
  const Table& table = router.rib().table();
  FirstMembers first_members;
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->families_with_path_ids() != PerFamily<bool>{}) {
      for (const Slot slot : neighbor->slots())
        save_path_ids(table, *neighbor->received_paths(), slot, state);
    }
    if (PathSender* sender = router.rib().path_senders().find(neighbor->slot()))
      save_sender(table, state, neighbor->slot(), *sender, first_members);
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
  for (const SavedSender& one : saved) {
    PathSender& sender = senders.adopt(loading.slot_of(one.neighbor));
    sender.due().set_basis({one.seed});
    if (one.membership) load_membership(loading, sender, one);
  }
  load_held_paths(loading);
  for (const SavedSender& one : saved) {
    PathSender& sender = senders.adopt(loading.slot_of(one.neighbor));
    senders.begin(sender, one.is_owed_end_of_rib);
    if (!one.membership) continue;
    sender.group()->resume(one.is_owed_end_of_rib);
    const auto next_hops = next_hops_as<SavedNextHop>(sender.recipient().profile.next_hop);
    for (const Family family : all_families) {
      if (next_hops[family] != one.membership->sent[family]) sender.resend(family);
    }
  }
}

}  // namespace kestrel::handover
