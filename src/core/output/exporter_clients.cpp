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
  const auto mark_for = [&](OfferId offer, OfferId other, bool is_lost) {
    bool is_considered = false;
    bool has_marked = false;
    // The last first, so that the page makes room for all banks at once.
    for (BankState& bank : std::views::reverse(banks_)) {
      const Recipients& recipients = bank.outbox.recipients();
      const Delivery delivery = page.delivery(row, recipients.bank());
      // Who holds nothing can be sent no repeat, so the writer may find out what it is owed.
      SlotMask stale = is_lost ? 0 : recipients.clients() & ~delivery.advertised & ~delivery.dirty;
      if (stale != 0) stale &= recipients.audience(table_, offer, family);
      if (const SlotMask holders = recipients.clients() & delivery.advertised; holders != 0) {
        if (!std::exchange(is_considered, true))
          clients_.consider(group, offer, counts(other) && other != offer ? other : OfferId::none);
        for (const auto [clients, prefixes] :
             clients_.affected(recipients, holders, !revisions_.empty())) {
          if (prefixes == group.prefixes) {
            stale |= clients;
          } else if (clients != 0) {
            stale_parts_.push_back({{group.page, prefixes},
                                    recipients.bank(),
                                    clients,
                                    is_lost ? std::optional{source} : std::nullopt});
          }
        }
      }
      if (stale == 0) continue;
      bank.outbox.invalidate(group.page, row, stale,
                             recipients.audience(table_, page, row, family));
      has_marked = true;
    }
    if (!has_marked) return;
    if (is_lost && page.has_stale_holders(row)) set_deadline(group.page, row, source);
    note_in_event(group.page, row);
  };
  if (counts(before))
    mark_for(before, after, !counts(after) || !table_.sources[source].is_usable());
  if (after != before && counts(after)) mark_for(after, before, false);
}

void Exporter::mark_stale_parts() {
  for (const auto& [group, bank, clients, lost_from] : std::exchange(stale_parts_, {})) {
    Outbox& outbox = banks_[bank].outbox;
    put_out_of_date(table_, outbox, group, clients & outbox.recipients().clients());
    for_each_row(table_, group,
                 [&, id = group.page, lost = lost_from](PrefixGroup /*part*/, RowIndex row) {
                   if (lost && table_.page(id).has_stale_holders(row)) set_deadline(id, row, *lost);
                   note_in_event(id, row);
                 });
  }
}

}  // namespace kestrel
