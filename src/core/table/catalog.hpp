#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <vector>

#include "core/base/identity.hpp"
#include "core/table/edition.hpp"
#include "core/table/ids.hpp"
#include "core/table/twin_list.hpp"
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

// A neighbor's number for a catalog.
struct Binding {
  Slot source = local_slot;
  std::uint16_t number = 0;
  std::shared_ptr<const Edition> edition;  // null if it has named the catalog itself
};

// Entries that a policy cannot tell apart, so that one of them stands for all.
struct LabelClass {
  StoredEntries entries;
  std::optional<Label> example;    // nothing for those that must each be judged
  std::uint64_t prefix_tests = 0;  // that they pass
};
using LabelClasses = std::shared_ptr<const std::vector<LabelClass>>;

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
        twins{size},
        spilled{size},
        changed{size},
        name{its_name},
        unwanted{size} {}

  [[nodiscard]] PrefixId place_of_entry(Entry entry) const {
    return prefix_id(pages[entry / block_size], entry % block_size);
  }
  // Takes the twins out of `entries`, and calls `visit(twin)` for each.
  template <typename Visit>
  void take_twins(EntrySet& entries, const Visit& visit) const {
    twins.for_each_in(entries, visit);
    entries -= twins.entries();
  }
  // Takes out all that are spilled, and calls `visit(rows)` with the places at which they are
  // routed. For a twin with another tail it calls `visit_odd(twin)` instead.
  template <typename Visit, typename VisitOdd>
  void take_spilled(EntrySet& entries, const Visit& visit, const VisitOdd& visit_odd) const {
    take_twins(entries, [&](Twin twin) {
      twin.has_other_tail ? visit_odd(twin) : visit(group_of(twin.row));
    });
    if (!has_spilled_in_place) return;
    const EntrySet in_place{entries, spilled};
    for (const unsigned block : SetBits{in_place.blocks()}) {
      visit(PrefixGroup{pages[block], in_place.in_block(block)});
    }
    entries -= in_place;
  }
  // Calls `visit(rows)` for all of them.
  template <typename Visit>
  void for_each_spilled(const Visit& visit) const {
    EntrySet entries = EntrySet::all(size);
    take_spilled(entries, visit, [&](Twin twin) { visit(group_of(twin.row)); });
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
  bool has_tails = false;         // so the offers in its sets are tailed
  bool has_had_editions = false;  // from neighbors
  std::uint8_t idle_rounds = 0;
  TwinList twins;

  StoredEntries spilled;
  StoredEntries changed;  // their offers have, and the decision is yet to follow
  std::vector<CatalogOffer> offers;
  std::vector<Bundle> bundles;  // by their rows in the bundle pages
  std::vector<PageId> pages;
  boost::container::small_vector<PageId, 2> bundle_pages;

  Slot fetched_from = local_slot;
  std::vector<Binding> bindings;
  std::vector<std::uint32_t> own_offer;  // that we have cut it for, if we have
  CatalogName name;
  StoredEntries
      unwanted;  // an import filter has singled them out, whether or not they were offered
  // Only with more than a page of bundles: the one that each entry was last put in, and a bit for
  // each of those pages that is known to have no vacant one.
  std::vector<std::uint16_t> bundle_of_entry;
  std::uint64_t full_bundle_pages = 0;
  // See tails.hpp.
  std::vector<std::uint64_t> ases_in_tails;
  mutable boost::container::flat_map<Asn, bool> ases_looked_for;
  mutable std::vector<std::pair<std::uint64_t, LabelClasses>> classes_by_policy;
};

// Calls `visit(group)` for each block that has some of the entries. A twin's place gives its
// prefix and its label, but may not be its id.
template <typename Entries, typename Visit>
void for_each_block(const Catalog& catalog, const Entries& entries, const Visit& visit) {
  for (const unsigned block : SetBits{entries.blocks()}) {
    visit(PrefixGroup{catalog.pages[block], entries.in_block(block)});
  }
}

}  // namespace kestrel
