#include "core/output/exporter.hpp"

// What commands and monitors ask of the exporter.

namespace kestrel {

std::vector<std::size_t> Exporter::backlogs() const {
  std::vector<std::size_t> backlogs(table_.sources.size());
  for (const auto& outbox : banks_) {
    if (outbox->is_settled() && !waits_.is_any_waiting()) continue;
    for (RowId row = 0; row < table_.rows.end(); ++row) {
      for (const unsigned position : SetBits{outbox->holdings()[row].owed})
        backlogs[slot_at(outbox->recipients().bank(), position)] += table_.rows.size_of(row);
    }
  }
  if (side_ != nullptr) side_->count_backlogs(backlogs);
  return backlogs;
}

std::size_t Exporter::advertised(Slot slot) const {
  if (profile(slot) == nullptr) return 0;
  return is_aside(slot) ? side_->advertised(slot)
                        : outbox_of(slot).holdings().count(position_of(slot));
}

std::uint64_t Exporter::last_resort_withdrawals() const {
  std::uint64_t count = earlier_last_resorts_;
  for (const auto& outbox : banks_) count += outbox->last_resort_withdrawals();
  return count;
}

void Exporter::narrow(PrefixGroup& ids) const {
  for (const auto& outbox : banks_) {
    for (const unsigned position : SetBits{outbox->holdings().with_refusals()}) {
      const PrefixMask refused = outbox->holdings().refused(position, ids.page);
      ids.prefixes &= (refused & ids.prefixes & -ids.prefixes) != 0 ? refused : ~refused;
    }
  }
}

bool Exporter::is_advertised(RowId row, PrefixId id, Slot recipient) const {
  if (bank_of(recipient) >= banks_.size()) return false;
  const Holdings& holdings = outbox_of(recipient).holdings();
  return (holdings[row].holders & mask_of(recipient)) != 0 &&
         (holdings.refused(position_of(recipient), page_of(id)) & bit(place_of(id))) == 0;
}

bool Exporter::is_owed(RowId row, Slot recipient) const {
  return bank_of(recipient) < banks_.size() &&
         (outbox_of(recipient).holdings()[row].owed & mask_of(recipient)) != 0;
}

bool Exporter::waits_for_wave(PrefixId id, Slot recipient) const {
  const RowId row = table_.rows.row_of(id);
  return is_owed(row, recipient) && gates_.of_wave().has(row) &&
         outbox_of(recipient).is_behind_gates(mask_of(recipient));
}

}  // namespace kestrel
