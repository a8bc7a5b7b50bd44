#pragma once

#include <array>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <span>
#include <vector>

#include "core/add_path/prefix_queue.hpp"
#include "core/base/add_path.hpp"
#include "core/table/budget.hpp"

namespace kestrel {

// One path that a recipient holds, or none.
struct Cell {
  static constexpr unsigned digest_bits = 48;
  // A path whose digest lacks this bit is sent again.
  static constexpr std::uint64_t is_current = 1;
  static constexpr std::uint64_t unknown_digest = 2;

  std::uint64_t digest : digest_bits = 0;  // of the attributes as they were sent
  std::uint64_t source : 15 = local_slot;
  std::uint64_t is_ranked : 1 = 0;  // its LOCAL_PREF may depend on the other paths

  [[nodiscard]] bool is_empty() const { return digest == 0; }
  bool operator==(const Cell&) const = default;
};

static_assert(most_slots <= 1 << 15);

constexpr PathIdentifier path_id_of(std::size_t cell) {
  return static_cast<PathIdentifier>(cell + 1);
}

// An Adj-RIB-Out, at 8 bytes a path. The prefixes of a page have equally many cells.
//
// A copy borrows the other's cells until either changes one, and a withdrawal changes none. So
// all the members that fall behind their group in one change need at most one more record.
class HeldPaths {
 public:
  HeldPaths(Budget& budget, Slot payer) : budget_{budget}, payer_{payer} {}
  HeldPaths(const HeldPaths&) = delete;
  HeldPaths& operator=(const HeldPaths&) = delete;
  HeldPaths(HeldPaths&&) = delete;
  HeldPaths& operator=(HeldPaths&&) = delete;
  ~HeldPaths();

  // The session that ends if it needs more memory than is left.
  [[nodiscard]] Slot payer() const { return payer_; }
  void charge(Slot payer) { payer_ = payer; }

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] std::size_t count_in(PrefixGroup ids) const;
  // Those that have any path.
  [[nodiscard]] PrefixMask prefixes_in(PageId id) const {
    const Page* page = find(id);
    return page != nullptr ? page->held : 0;
  }
  [[nodiscard]] bool has_any(PrefixId id) const {
    return (prefixes_in(page_of(id)) & bit(place_of(id))) != 0;
  }
  [[nodiscard]] std::size_t cells_of(PrefixId id) const { return layers_of(page_of(id)).size(); }
  [[nodiscard]] Cell at(PrefixId id, std::size_t cell) const {
    const auto layers = layers_of(page_of(id));
    return cell < layers.size() ? layers[cell].at(place_of(id)) : Cell{};
  }

  // Those of the prefixes that have the same cells as the lowest.
  [[nodiscard]] PrefixMask like_the_first(PrefixGroup ids) const;
  // Those that have the same cells in both.
  [[nodiscard]] PrefixMask agreement_with(const HeldPaths& other, PrefixGroup ids) const;
  void copy(const HeldPaths& other, PrefixGroup ids);
  void forget(PrefixGroup ids);

  void set(PrefixId id, std::size_t cell, Cell path);
  // The cell must not be empty.
  void clear(PrefixId id, std::size_t cell);
  void mark_for_resending(PageId page);

 private:
  struct Cells : boost::intrusive_ref_counter<Cells, boost::thread_unsafe_counter> {
    std::array<Cell, page_size> by_place;
    const HeldPaths* lender = nullptr;
    const HeldPaths* borrower = nullptr;  // the last, for as long as it has them
  };
  struct Layer {
    PrefixMask used = 0;
    boost::intrusive_ptr<Cells> cells;  // null if none is used. The others may have any value

    [[nodiscard]] Cell at(unsigned place) const {
      return (used & bit(place)) != 0 ? cells->by_place[place] : Cell{};
    }
    // Those of the places whose values are not the other's.
    [[nodiscard]] PrefixMask differing(const Layer& other, PrefixMask places) const;
  };
  struct Page {
    PrefixMask held = 0;
    std::vector<Layer> layers;
  };

  // Null if it has no path.
  [[nodiscard]] Page* find(PageId id) const {
    if (id == sought_) [[likely]]
      return found_;
    const auto found = pages_.find(sought_ = id);
    return found_ = found == pages_.end() ? nullptr : &found->second;
  }
  [[nodiscard]] std::span<const Layer> layers_of(PageId id) const {
    const Page* page = find(id);
    return page != nullptr ? page->layers : std::span<const Layer>{};
  }
  Page& make_room(PageId id, std::size_t cells);
  Cells& edit(Layer& layer);
  void release(Layer& layer);
  void empty(Layer& layer, PrefixMask places);
  void free_if_empty(PageId id);

  Budget& budget_;
  Slot payer_;
  mutable boost::unordered_flat_map<PageId, Page> pages_;
  mutable PageId sought_ = 0;
  mutable Page* found_ = nullptr;
  std::size_t count_ = 0;
};

}  // namespace kestrel
