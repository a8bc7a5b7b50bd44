#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "core/base/zeroed_array.hpp"
#include "core/table/prefix_index.hpp"

namespace kestrel {

// An entry of a catalog.
struct Home {
  CatalogId catalog = no_catalog;
  Entry entry = 0;
};
using Homes = boost::container::small_vector<Home, 8>;

// The way back from a twin's row to the catalogs that list it.
//
// Twins are strewn over all of a catalog's pages, and a row in each would cost every change several
// waits for memory. So they are routed in *annexes*: pages that have copies of their prefixes and
// labels, side by side. A place there is not the prefix's id, and only the three stages see it.
class Twins {
 public:
  // The page's places at which twins are routed.
  [[nodiscard]] PrefixMask in_page(PageId page) const {
    const Page* found = find(page);
    return found == nullptr ? 0 : found->places;
  }
  // Those of them whose catalogs may differ in their labels.
  [[nodiscard]] PrefixMask with_several_labels(PageId page) const {
    const Page* found = find(page);
    return found == nullptr ? 0 : found->with_several_labels;
  }
  void note_other_label(PrefixId row) {
    pages_[page_of(row)]->with_several_labels |= bit(place_of(row));
  }
  // The one by which its route last left comes first.
  [[nodiscard]] Homes homes_of(PrefixId row) const;
  // That one. The row must be a twin's.
  [[nodiscard]] Home first_home(PrefixId row) const {
    return pages_[page_of(row)]->at[place_of(row)].homes.front();
  }
  // Its entry in that catalog, which becomes the first of its homes.
  std::optional<Entry> leave_by(PrefixId row, CatalogId catalog);
  void add_home(PrefixId row, Home home);
  // Returns whether it has another.
  bool remove_home(PrefixId row, CatalogId catalog);
  void prefetch(PrefixId row) const {
    if (const Page* page = find(page_of(row)))
      prefetch_bytes(&page->at[place_of(row)], sizeof(Place));
  }
  // The same for adding a home.
  void prefetch_homes(PrefixId row) const {
    prefetch(row);
    if (const Page* page = find(page_of(row))) prefetch_line(page);
  }
  // No twin has more, unless this is `countless`.
  [[nodiscard]] unsigned most_homes() const { return most_homes_; }
  static constexpr unsigned countless = 127;
  void prefetch_page(PageId id) const {
    if (const Page* page = find(id)) prefetch_bytes(page, sizeof(Page));
  }

  // Gives the prefix a place in an annex. It must get a home next.
  PrefixId annex(PrefixIndex& prefixes, PrefixId id);
  // The prefix's id, for a place in an annex.
  [[nodiscard]] PrefixId id_at(PrefixId row) const {
    return pages_[page_of(row)]->at[place_of(row)].id;
  }
  // For one that has no home and no row left. Returns whether that was the last of its page.
  bool leave_annex(PrefixIndex& prefixes, PrefixId row);

 private:
  // Observers read the id when a route changes, and output reads the homes just after.
  struct Place {
    std::array<Home, 2> homes;
    PrefixId id : PrefixIndex::id_bits = 0;
    unsigned homes_added : 7 = 0;
    std::uint32_t further = 0;  // the first of its other homes
  };
  // A link of a list, so that adding a home reads none of the others.
  struct FurtherHome {
    Home home;
    std::uint32_t next = 0;
  };
  struct Page {
    PrefixMask places = 0;
    PrefixMask annexed = 0;
    PrefixMask with_several_labels = 0;
    alignas(sizeof(Place)) std::array<Place, page_size> at;
  };

  [[nodiscard]] const Page* find(PageId page) const {
    return page < pages_.size() ? pages_[page].get() : nullptr;
  }
  Page& grow_to(PageId page);

  ZeroedArray<std::unique_ptr<Page>> pages_;
  std::deque<FurtherHome> further_{1};  // zero ends a list
  std::uint32_t vacant_ = 0;            // the list of those
  unsigned most_homes_ = 0;
  std::vector<PageId> open_annexes_;  // those with room
};

}  // namespace kestrel
