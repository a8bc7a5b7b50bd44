#pragma once

#include <span>
#include <vector>

#include "core/add_path/ghosts.hpp"
#include "core/add_path/held_paths.hpp"
#include "core/add_path/likeness.hpp"

namespace kestrel {

struct DuePath {
  OfferId offer = OfferId::none;
  Cell cell;
  ExportedRoute route;
};

// What digests are made with. Neighbors choose what is digested, so the seed must be secret.
struct DigestBasis {
  std::uint64_t seed = 0;
  // In place of ours, so that recipients on many links have one digest.
  PerFamily<std::optional<NextHop>> next_hop{};

  bool operator==(const DigestBasis&) const = default;
};

// Whether they are one path, though the first may have left with a lowered LOCAL_PREF.
bool is_form_of(Cell sent, Cell unlowered);

// Works out the paths that one recipient should hold, in the bytes that it would get.
class DuePaths {
 public:
  DuePaths(const Table& table, const Recipients& bank, unsigned position, const HeldPaths& held,
           Ghosts& ghosts, std::uint64_t seed)
      : table_{table},
        bank_{bank},
        position_{position},
        held_{held},
        ghosts_{ghosts},
        basis_{seed} {}

  // Narrows some prefixes of the row to those that are due the same paths as the lowest. The
  // result is valid until the next call.
  std::span<const DuePath> find(RowId row, PrefixGroup& ids);
  // Whether the source of a path that was sent still offers it, and with at least that reach.
  bool works(Cell path, RowId row, PrefixId id, Reach least = Reach::nobody);
  // The reach that a path needs to stand in for this one. With less, an iBGP neighbor that turned
  // to it would withdraw the prefix from some of its own neighbors.
  [[nodiscard]] Reach reach_to_stand_in_for(const DuePath& path) const;
  [[nodiscard]] Traits traits(RowId row, PrefixGroup ids) const {
    return {table_, ghosts_, row, ids, bank_, position_};
  }

  [[nodiscard]] const DigestBasis& basis() const { return basis_; }
  void set_basis(const DigestBasis& basis) { basis_ = basis; }

 private:
  bool is_new_ghost(OfferId offer, PrefixGroup& ids);
  [[nodiscard]] bool depends_on_us(const Row& routes, PrefixId id) const;
  bool add(OfferId offer, const Row& routes, PrefixGroup& ids);
  bool encode(OfferId offer, PrefixGroup& ids, DuePath& path);
  void lower_local_pref(DuePath& path, std::uint32_t value) const;
  Cell cell_for(const DuePath& path);

  const Table& table_;
  const Recipients& bank_;
  unsigned position_;
  const HeldPaths& held_;
  Ghosts& ghosts_;
  DigestBasis basis_;
  std::vector<DuePath> paths_;  // they keep their memory, so only the first few count
  std::size_t count_ = 0;
  DuePath checked_;
  Attributes unfiltered_;
  Attributes in_use_;
  Attributes on_basis_;
  UpdateTemplate digested_;
};

}  // namespace kestrel
