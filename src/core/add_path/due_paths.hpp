#pragma once

#include <span>
#include <vector>

#include "core/add_path/ghosts.hpp"
#include "core/add_path/held_paths.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

struct DuePath {
  OfferId offer = OfferId::none;
  Cell cell;
  ExportedRoute route;
};

// Whether they are one path, though the first may have left with a lowered LOCAL_PREF.
bool is_form_of(Cell sent, Cell unlowered);

// Works out the paths that one recipient should hold, in the bytes that it would get.
class DuePaths {
 public:
  // Neighbors choose what is digested, so the seed must be secret.
  DuePaths(const Table& table, const Recipients& bank, unsigned position, const HeldPaths& held,
           Ghosts& ghosts, std::uint64_t seed)
      : table_{table},
        bank_{bank},
        position_{position},
        held_{held},
        ghosts_{ghosts},
        seed_{seed} {}

  // Narrows some prefixes of the row to those that are due the same paths as the lowest. The
  // result is valid until the next call.
  std::span<const DuePath> find(RowId row, PrefixGroup& ids);
  // Whether the source of a path that was sent still offers it, and with at least that reach.
  bool works(Cell path, RowId row, PrefixId id, Reach least = Reach::nobody);
  // The reach that a path needs to stand in for this one. With less, an iBGP neighbor that turned
  // to it would withdraw the prefix from some of its own neighbors.
  [[nodiscard]] Reach reach_to_stand_in_for(const DuePath& path) const;
  // Those of `among`, who have the recipient's profile, that are due the same for these prefixes.
  [[nodiscard]] SlotMask due_alike(RowId row, PrefixGroup ids, SlotMask among) const;

  [[nodiscard]] std::uint64_t seed() const { return seed_; }
  void set_seed(std::uint64_t seed) { seed_ = seed; }

 private:
  bool is_new_ghost(OfferId offer, PrefixGroup& ids);
  [[nodiscard]] SlotMask sender_of(OfferId offer) const;
  [[nodiscard]] bool depends_on_us(const Row& routes, PrefixId id) const;
  bool add(OfferId offer, const Row& routes, PrefixGroup& ids);
  bool encode(OfferId offer, PrefixGroup& ids, DuePath& path);
  void lower_local_pref(DuePath& path, std::uint32_t value) const;
  [[nodiscard]] Cell cell_for(const DuePath& path) const;

  const Table& table_;
  const Recipients& bank_;
  unsigned position_;
  const HeldPaths& held_;
  Ghosts& ghosts_;
  std::uint64_t seed_;
  std::vector<DuePath> paths_;  // they keep their memory, so only the first few count
  std::size_t count_ = 0;
  DuePath checked_;
  Attributes unfiltered_;
  Attributes in_use_;
};

}  // namespace kestrel
