#pragma once

#include "core/add_path/due_paths.hpp"

// An iBGP neighbor ranks our paths by their attributes. Where that could lead it to another path
// than the one that our packets take, the further path leaves with a lower LOCAL_PREF.

namespace kestrel {

class SpareRank {
 public:
  // For one recipient, and a prefix whose installed route has that label.
  SpareRank(const Table& table, const Recipients& bank, unsigned position, OfferId installed,
            Label label)
      : table_{table}, bank_{bank}, position_{position}, installed_{installed}, label_{label} {}

  // The highest LOCAL_PREF for `path`, or nothing if even 0 is too high for it to be sent.
  // `in_use` is scratch space.
  std::optional<std::uint32_t> ceiling_of(const DuePath& path, std::span<const DuePath> earlier,
                                          Attributes& in_use) const;

 private:
  // The preference that it must stay below, if any.
  std::optional<std::uint32_t> behind_exit_in_use(const DuePath& path, Attributes& in_use) const;

  const Table& table_;
  const Recipients& bank_;
  unsigned position_;
  OfferId installed_;
  Label label_;
};

}  // namespace kestrel
