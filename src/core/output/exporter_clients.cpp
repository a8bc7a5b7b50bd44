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
  const RoutePage& page = table_.page(group.page);
  const auto if_accepted = [&](OfferId id) {
    return id != OfferId::none && table_.offers[id].is_eligible() ? id : OfferId::none;
  };
  const OfferId was = if_accepted(before);
  const OfferId is = if_accepted(page.offer(row, page.column_of(source)));
  if (page.deadline(row) != 0) reprieve_the_punctual(group.page, row, source);
  if (was != OfferId::none) {
    const bool is_lost = is == OfferId::none || !table_.sources[source].is_usable();
    mark_for_offer(group, was, is == was ? OfferId::none : is,
                   is_lost ? std::optional{source} : std::nullopt);
  }
  if (is != was && is != OfferId::none) mark_for_offer(group, is, was, std::nullopt);
}

// `group` is a whole row, and `other` the source's offer before or after this one, if it has any.
void Exporter::mark_for_offer(PrefixGroup group, OfferId offer, OfferId other,
                              std::optional<Slot> lost_from) {
  const RoutePage& page = table_.page(group.page);
  const RowIndex row = page.row_at(lowest_bit(group.prefixes));
  const Family family = table_.prefixes.family(group.page);
  bool is_considered = false;
  bool has_marked = false;
  // The last first, so that the page makes room for all banks at once.
  for (BankState& bank : std::views::reverse(banks_)) {
    const Recipients& recipients = bank.outbox.recipients();
    const Delivery delivery = page.delivery(row, recipients.bank());
    // Who holds nothing can be sent no repeat, so the writer may find out what it is owed.
    SlotMask stale = lost_from ? 0 : recipients.clients() & ~delivery.advertised & ~delivery.dirty;
    if (stale != 0) stale &= recipients.audience(table_, offer, family);
    if (const SlotMask holders = recipients.clients() & delivery.advertised; holders != 0) {
      if (!std::exchange(is_considered, true)) clients_.consider(group, offer, other);
      stale |= stale_on_whole_row({group, recipients.bank(), holders, lost_from});
    }
    if (stale == 0) continue;
    bank.outbox.invalidate(group.page, row, stale, recipients.audience(table_, page, row, family));
    has_marked = true;
  }
  if (has_marked) note_marked(group.page, row, lost_from);
}

// Those that the considered offer affects on only some of the prefixes wait for the event's end.
SlotMask Exporter::stale_on_whole_row(const StalePart& holders) {
  SlotMask stale = 0;
  for (const auto [clients, prefixes] :
       clients_.affected(recipients(holders.bank), holders.clients, !revisions_.empty())) {
    if (prefixes == holders.group.prefixes) {
      stale |= clients;
    } else if (clients != 0) {
      stale_parts_.push_back(
          {{holders.group.page, prefixes}, holders.bank, clients, holders.lost_from});
    }
  }
  return stale;
}

void Exporter::mark_stale_parts() {
  for (const StalePart& part : std::exchange(stale_parts_, {})) {
    put_out_of_date(table_, banks_[part.bank].outbox, part.group,
                    part.clients & recipients(part.bank).clients());
    for_each_row(table_, part.group, [&](PrefixGroup /*members*/, RowIndex row) {
      note_marked(part.group.page, row, part.lost_from);
    });
  }
}

void Exporter::note_marked(PageId id, RowIndex row, std::optional<Slot> lost_from) {
  if (lost_from && table_.page(id).has_stale_holders(row)) set_deadline(id, row, *lost_from);
  note_in_event(id, row);
}

}  // namespace kestrel
