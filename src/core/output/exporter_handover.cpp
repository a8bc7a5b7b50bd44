// How the exporter goes on from where another program has left its recipients.

#include "core/output/exporter.hpp"

namespace kestrel {

void ClientOutbox::take_over(RowId row, SlotMask clients) {
  clients &= bank_.clients();
  if (clients == 0 || table_.rows[row].installed == OfferId::none) return;
  note_sources(row, routes_.choose(row, clients, false), clients);
  forms_.trim();
}

std::uint32_t ClientOutbox::deadline_of(RowId row) {
  if (stale(row) == 0 || (sources_.deadline(row) == 0 && !sources_.overdue.has(row))) return 0;
  const auto left = static_cast<std::int16_t>(sources_.deadline(row) - second_);
  return second_ + (sources_.overdue.has(row) ? 0 : left);
}

void Exporter::cancel_resend(Slot slot) {
  for (const Family family : all_families) resends_[bank_of(slot)][family] &= ~mask_of(slot);
}

void Exporter::schedule_taken_over(std::span<const SlotMask> differing) {
  order().forget_changes();
  for (const auto& outbox : banks_) {
    const SlotMask those = differing[outbox->recipients().bank()];
    for (RowId row = 0; row < table_.rows.end(); ++row) {
      if (ClientOutbox* clients = outbox->clients()) {
        const Holding holding = outbox->holdings()[row];
        clients->take_over(row, holding.holders & ~holding.owed & ~those);
      }
      if ((outbox->holdings()[row].owed | those) == 0 || table_.rows.is_vacant(row)) continue;
      outbox->outdate(row, those);
    }
  }
}

}  // namespace kestrel
