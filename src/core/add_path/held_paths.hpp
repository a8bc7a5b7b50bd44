#pragma once

#include <array>
#include <span>
#include <vector>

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

// One recipient's Adj-RIB-Out, at 8 bytes a path. The prefixes of a page have equally many cells.
class HeldPaths {
 public:
  HeldPaths(Budget& budget, Slot recipient) : budget_{budget}, recipient_{recipient} {}

  [[nodiscard]] std::size_t count() const { return count_; }
  // Those that have any path.
  [[nodiscard]] PrefixMask prefixes_in(PageId page) const {
    return page < pages_.size() ? pages_[page].held : 0;
  }
  [[nodiscard]] bool has_any(PrefixId id) const {
    return (prefixes_in(page_of(id)) & bit(place_of(id))) != 0;
  }
  [[nodiscard]] std::size_t cells_of(PrefixId id) const {
    return page_of(id) < pages_.size() ? pages_[page_of(id)].layers.size() : 0;
  }
  [[nodiscard]] Cell at(PrefixId id, std::size_t cell) const {
    return cell < cells_of(id) ? pages_[page_of(id)].layers[cell][place_of(id)] : Cell{};
  }

  // Those of the prefixes that have the same cells as the lowest.
  [[nodiscard]] PrefixMask like_the_first(PrefixGroup ids) const;
  [[nodiscard]] bool agrees_with(const HeldPaths& other, PrefixGroup ids) const;
  void copy(const HeldPaths& other, PrefixGroup ids);

  void set(PrefixId id, std::size_t cell, Cell path);
  // The cell must not be empty.
  void clear(PrefixId id, std::size_t cell);
  void mark_for_resending(PageId page);

 private:
  using Layer = std::array<Cell, page_size>;
  struct Page {
    PrefixMask held = 0;
    std::vector<Layer> layers;
  };

  [[nodiscard]] std::span<const Layer> layers_of(PageId page) const {
    return page < pages_.size() ? pages_[page].layers : std::span<const Layer>{};
  }
  Page& make_room(PageId id, std::size_t cells);
  void free_if_empty(Page& page);

  Budget& budget_;
  Slot recipient_;
  std::vector<Page> pages_;
  std::size_t count_ = 0;
};

}  // namespace kestrel
