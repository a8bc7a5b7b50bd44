// What commands and monitors ask of the exporter.

#include "core/output/exporter.hpp"

namespace kestrel {

std::size_t Exporter::advertised(Slot slot) const {
  return profile(slot) == nullptr
             ? 0
             : banks_[bank_of(slot)].outbox.deliveries().advertised(position_of(slot));
}

std::vector<std::size_t> Exporter::backlogs() const {
  std::vector<std::size_t> backlogs(table_.sources.size());
  for (const BankState& bank : banks_) {
    const Recipients& recipients = bank.outbox.recipients();
    for (const unsigned position : SetBits{recipients.all()}) {
      backlogs[slot_at(recipients.bank(), position)] = bank.outbox.deliveries().backlog(position);
    }
  }
  return backlogs;
}

std::uint64_t Exporter::last_resort_withdrawals() const {
  std::uint64_t count = 0;
  for (const BankState& bank : banks_) count += bank.outbox.last_resort_withdrawals();
  return count;
}

}  // namespace kestrel
