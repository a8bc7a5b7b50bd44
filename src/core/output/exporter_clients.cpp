// Which of a route server's clients a change puts out of date.

#include <ranges>

#include "core/output/exporter.hpp"

namespace kestrel {

// Those who hear of an installed route from route_changed(). Clients' offers go to mark_clients().
SlotMask Exporter::clients_of(const Recipients& bank, OfferId offer, Family family) const {
  if (offer == OfferId::none || table_.offers[offer].assessment().is_served) return 0;
  return bank.audience(table_, offer, family);
}

// Any offer of a client may be what some other holds, installed or not.
void Exporter::mark_clients(Slot source, PrefixGroup group, RowIndex row, OfferId before) {
  RoutePage& page = table_.page(group.page);
  const Family family = table_.prefixes.family(group.page);
  const OfferId after = page.offer(row, page.column_of(source));
  const auto counts = [&](OfferId id) {
    return id != OfferId::none && table_.offers[id].is_eligible();
  };
  if (page.deadline(row) != 0) reprieve_the_punctual(group.page, row, source);
  bool has_marked = false;
  const auto mark_for = [&](OfferId offer) {
    clients_.consider(group, offer);
    // The last first, so that the page makes room for all banks at once.
    for (BankState& bank : std::views::reverse(banks_)) {
      const Recipients& recipients = bank.outbox.recipients();
      const Delivery delivery = page.delivery(row, recipients.bank());
      const SlotMask unscheduled = recipients.clients() & ~(delivery.dirty & ~delivery.advertised);
      const SlotMask stale = unscheduled == 0 ? 0 : clients_.affected(recipients, unscheduled);
      if (stale == 0) continue;
      bank.outbox.invalidate(group.page, row, stale,
                             recipients.audience(table_, page, row, family));
      has_marked = true;
    }
  };
  if (counts(before)) mark_for(before);
  if (has_marked && !(counts(after) && table_.sources[source].is_usable()) &&
      page.has_stale_holders(row)) {
    set_deadline(group.page, row, source);
  }
  if (after != before && counts(after)) mark_for(after);
  if (has_marked) note_in_event(group.page, row);
}

}  // namespace kestrel
