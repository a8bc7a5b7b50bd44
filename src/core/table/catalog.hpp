#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "core/table/ids.hpp"
#include "core/wire/catalog_body.hpp"

namespace kestrel {

static_assert(block_size == page_size);

// What one source offers for some entries. The offer is labelled.
struct CatalogOffer {
  StoredEntries entries;
  OfferId id = OfferId::none;
  Slot source = local_slot;
  bool has_med = false;
  bool is_eligible = false;
};

// Entries that have the same installed route, and stand alike with every neighbor. To output a
// bundle is what a prefix is: it has an id, and that has a row.
struct Bundle {
  StoredEntries entries;
  unsigned count = 0;  // zero while it is vacant
};

// An entry whose prefix is in another catalog too, or had its id before this one came.
struct Twin {
  PrefixId row : 31 = 0;           // where it is routed
  bool has_own_label : 1 = false;  // the label there is another
};

// A neighbor's number for a catalog.
struct Binding {
  Slot source = local_slot;
  std::uint16_t number = 0;
};

// A fixed list of prefixes. Their offers and bundles are sets of entries, so a change costs the
// same for one prefix and for thousands.
//
// Each block's prefixes and labels are a page of the prefix index, and an entry's place there is
// its prefix's id, unless the prefix had one before. Sets can only hold routes that have the
// entry's label, for a prefix that no other catalog has. Any other entry is *spilled*: it is in no
// set, and is routed in a row like any loose prefix. That is its twin's row, or else the one of its
// own place.
struct Catalog {
  Catalog(CatalogId its_id, const CatalogName& its_name)
      : id{its_id},
        size{its_name.size},
        family{its_name.family},
        spilled{size},
        twinned{size},
        changed{size},
        name{its_name} {}

  [[nodiscard]] PrefixId place_of_entry(Entry entry) const {
    return prefix_id(pages[entry / block_size], entry % block_size);
  }
  [[nodiscard]] Twin twin_at(Entry entry) const { return twins[twinned.rank_of(entry)]; }
  // Calls `visit(entry, twin)` for those of the entries that are twins.
  template <typename Visit>
  void for_each_twin(const EntrySet& entries, const Visit& visit) const {
    const std::uint64_t wanted = entries.blocks() & twinned.blocks();
    if (wanted == 0) return;
    std::size_t index = 0;
    for (const unsigned block : SetBits{twinned.blocks() & bit_run(0, std::bit_width(wanted))}) {
      const std::uint64_t places = entries.in_block(block);
      for (const unsigned place : SetBits{twinned.in_block(block)}) {
        if ((places & bit(place)) != 0) visit(entry_at(block, place), twins[index]);
        ++index;
      }
    }
  }
  // Calls `visit(rows)` with the places at which those of the entries that are spilled are routed.
  // For a twin with a label of its own it calls `visit_odd(entry, row)` instead.
  template <typename Visit, typename VisitOdd>
  void for_each_spilled(const EntrySet& entries, const Visit& visit,
                        const VisitOdd& visit_odd) const {
    for_each_twin(entries, [&](Entry entry, Twin twin) {
      twin.has_own_label ? visit_odd(entry, PrefixId{twin.row}) : visit(group_of(twin.row));
    });
    if (!has_spilled_in_place) return;
    for (const unsigned block : SetBits{entries.blocks() & spilled.blocks()}) {
      const PrefixMask places =
          entries.in_block(block) & spilled.in_block(block) & ~twinned.in_block(block);
      if (places != 0) visit(PrefixGroup{pages[block], places});
    }
  }
  template <typename Visit>
  void for_each_spilled(const EntrySet& entries, const Visit& visit) const {
    for_each_spilled(entries, visit, [&](Entry /*entry*/, PrefixId row) { visit(group_of(row)); });
  }
  [[nodiscard]] const Binding* binding_of(Slot source) const {
    const auto found = std::ranges::find(bindings, source, &Binding::source);
    return found == bindings.end() ? nullptr : &*found;
  }
  [[nodiscard]] std::uint64_t all_blocks() const { return bit_run(0, blocks_for(size)); }

  CatalogId id;
  std::uint16_t size;
  Family family;
  bool is_changed = false;
  bool has_spilled_in_place = false;
  std::uint8_t idle_rounds = 0;
  StoredEntries spilled;
  StoredEntries twinned;    // of those
  std::vector<Twin> twins;  // in the order of their entries

  StoredEntries changed;  // their offers have, and the decision is yet to follow
  std::vector<CatalogOffer> offers;
  std::vector<Bundle> bundles;  // by their rows in the bundle pages
  std::vector<PageId> pages;
  boost::container::small_vector<PageId, 2> bundle_pages;

  Slot fetched_from = local_slot;
  std::vector<Binding> bindings;
  std::vector<std::uint32_t> own_offer;  // that we have cut it for, if we have
  CatalogName name;
};

}  // namespace kestrel
