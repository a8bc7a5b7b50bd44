#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"
#include "core/wire/catalog_records.hpp"

namespace kestrel {

using CatalogId = std::uint16_t;
inline constexpr CatalogId no_catalog = 0xffff;

static_assert(block_size == page_size);

// What one source offers for some entries. The offer is labelled.
struct CatalogOffer {
  StoredEntries entries;
  OfferId id = OfferId::none;
  Slot source = local_slot;
  bool is_named = false;  // it came under the catalog's name, and not in UPDATEs that happen to fit
  bool has_med = false;
  bool is_eligible = false;
};

// Where a route stands with the questions of docs/output.md.
struct Inquiry {
  boost::container::small_vector<Slot, 4> askers;  // sorted. They wait for our answer
  Blame blame;                                     // for the last change
  bool has_asked = false;                          // the installed route's source
  Instant trusted_until;                           // its answer holds for so long
};

// Entries that have the same installed route, and stand alike with every neighbor. To output a
// bundle is what a prefix is: it has an id, and that has a row.
struct Bundle {
  StoredEntries entries;
  unsigned count = 0;  // zero while it is vacant
  Inquiry inquiry;
};

enum class HomeRef : std::uint32_t { none };

// An entry whose prefix is also in another catalog, or had its id before the catalog came. Such a
// prefix is a *twin*. Its homes form a ring, which has all that a contest between them needs.
struct Home {
  OfferId best = OfferId::none;  // of its catalog's offers
  HomeRef next = HomeRef::none;
  CatalogId catalog = no_catalog;
  Entry entry : 12 = 0;
  bool knows_best : 1 = true;
  bool has_med : 1 = false;        // some offer here has, so `best` does not speak for the others
  bool has_state : 1 = false;      // no other home has a bundle with the prefix
  bool has_own_label : 1 = false;  // it is not the one beside the prefix's id

  [[nodiscard]] EntrySet entries() const { return {entry / block_size, bit(entry % block_size)}; }
};

// What a catalog keeps of each of its twins, so that most changes need not visit their homes.
struct Twin {
  HomeRef home = HomeRef::none;
  PrefixId id = 0;
  OfferId best = OfferId::none;  // as in the home, once that has been told
};

// A neighbor's number for a catalog.
struct Binding {
  Slot source = local_slot;
  std::uint16_t number = 0;
};

// A fixed list of prefixes, and all that the router knows about them. Offers and bundles are sets of
// entries, so a change costs the same for one prefix and for thousands.
//
// Each block's prefixes and labels are a page of the prefix index. An entry's place there is its
// prefix's id, unless the prefix had one before. The entry is then an *alias*.
struct Catalog {
  Catalog(CatalogId its_id, const CatalogName& its_name)
      : id{its_id},
        size{its_name.size},
        family{its_name.family},
        changed{size},
        twinned{size},
        away{size},
        loose{size},
        aliases{size},
        name{its_name} {}

  [[nodiscard]] PrefixId place_of_entry(Entry entry) const {
    return prefix_id(pages[entry / block_size], entry % block_size);
  }
  [[nodiscard]] const Twin& twin_at(Entry entry) const { return twins[twinned.rank_of(entry)]; }
  // Calls `visit(entry, index in twins)` for those of the entries that are twins.
  template <typename Visit>
  void for_each_twin(const EntrySet& entries, const Visit& visit) const {
    const std::uint64_t wanted = entries.blocks() & twinned.blocks();
    if (wanted == 0) return;
    std::size_t index = 0;
    for (const unsigned block : SetBits{twinned.blocks() & bit_run(0, std::bit_width(wanted))}) {
      const std::uint64_t places = entries.in_block(block);
      if (places == 0) {
        index += count_bits(twinned.in_block(block));
        continue;
      }
      for (const unsigned place : SetBits{twinned.in_block(block)}) {
        if ((places & bit(place)) != 0) visit(entry_at(block, place), index);
        ++index;
      }
    }
  }
  [[nodiscard]] const Binding* binding_of(Slot source) const {
    const auto found = std::ranges::find(bindings, source, &Binding::source);
    return found == bindings.end() ? nullptr : &*found;
  }
  [[nodiscard]] std::uint64_t all_blocks() const { return bit_run(0, blocks_for(size)); }
  void prefetch_twins() const {
    if (!twins.empty()) prefetch_bytes(twins.data(), std::min(twins.size(), 64UZ) * sizeof(Twin));
  }
  [[nodiscard]] bool is_unused() const { return offers.empty() && bundles.empty(); }

  static constexpr std::size_t hot_bytes = 256;  // those that a change reads

  CatalogId id;
  std::uint16_t size;
  Family family;
  bool is_changed = false;
  bool has_had_meds = false;
  std::uint8_t idle_rounds = 0;
  StoredEntries changed;  // their offers have, and the decision is yet to follow
  std::vector<CatalogOffer> offers;
  StoredEntries twinned;
  std::vector<Twin> twins;  // in the order of those entries
  StoredEntries away;       // twins whose state is not in this home
  StoredEntries loose;      // the prefix's own row may have offers, or its state
  std::vector<Bundle> bundles;  // by their rows in the bundle pages
  boost::container::small_vector<PageId, 2> bundle_pages;
  StoredEntries aliases;
  std::vector<PageId> pages;

  Slot fetched_from = local_slot;
  std::vector<Binding> bindings;
  std::vector<std::uint32_t> own_offer;  // that we have cut it for, if we have
  CatalogName name;
};

}  // namespace kestrel
