#pragma once

#include "core/add_path/due_paths.hpp"

// An iBGP neighbor ranks our paths by their attributes. Where that could lead it to another path
// than the one that our packets take, the further path leaves with a lower LOCAL_PREF.

namespace kestrel {

class SpareRank {
 public:
  // For one recipient, and the offers of one prefix. Without `example`, none may be labelled.
  SpareRank(const Table& table, const Recipients& bank, unsigned position,
            std::span<const OfferId> offers, OfferId installed, std::optional<PrefixId> example)
      : table_{table},
        bank_{bank},
        position_{position},
        offers_{offers},
        installed_{installed},
        example_{example} {}

  // The highest LOCAL_PREF for `path`, or nothing if even 0 is too high for it to be sent.
  std::optional<std::uint32_t> ceiling_of(const DuePath& path, std::span<const DuePath> earlier,
                                          Attributes& scratch) const;

 private:
  [[nodiscard]] bool is_internal(OfferId offer) const;
  [[nodiscard]] OfferId recipients_winner(OfferId backup) const;
  // These two give the preference that the path must stay below, if any.
  std::optional<std::uint32_t> behind_exit_in_use(const DuePath& path, Attributes& scratch) const;
  std::optional<std::uint32_t> behind(OfferId winner, const DuePath& path,
                                      Attributes& scratch) const;

  const Table& table_;
  const Recipients& bank_;
  unsigned position_;
  std::span<const OfferId> offers_;
  OfferId installed_;
  std::optional<PrefixId> example_;
};

}  // namespace kestrel
