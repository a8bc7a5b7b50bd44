#pragma once

#include <boost/container/small_vector.hpp>

#include "core/add_path/ghosts.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

// All that a row's offers make of one recipient, apart from its profile: whether it may have each,
// has sent it, or is named in it. Recipients with one profile and the same traits are due the same.
class Traits {
 public:
  Traits(const Table& table, const Ghosts& ghosts, RowId row, PrefixGroup ids,
         const Recipients& bank, unsigned position);

  // Those of `among` that have them too, in any bank.
  [[nodiscard]] SlotMask shared_by(const Recipients& bank, SlotMask among) const;
  // Those that may become paths.
  [[nodiscard]] std::span<const OfferId> offers() const { return {offers_.data(), offers_.size()}; }

 private:
  void for_each(const Recipients& bank, const auto& visit) const;

  const Table& table_;
  const Ghosts& ghosts_;
  PrefixGroup ids_;
  bool is_served_;
  boost::container::small_vector<OfferId, 16> offers_;
  boost::container::small_vector<bool, 64> values_;
};

// Whether they are due the same paths in the same bytes, but for their rules, their traits and the
// value of our next hop.
bool speak_alike(const ExportProfile& one, const ExportProfile& other);

// Stands for the rules that may act on any route, whatever its prefix, path and communities. It is
// 0 if there are none.
std::uint64_t blanket_rules_of(const ExportProfile& profile);

// The neighbor that sent the offer, if it is in this bank.
SlotMask sender_of(const Table& table, OfferId offer, const Recipients& bank);

}  // namespace kestrel
