// Which of a route server's clients a change puts out of date.

#include <ranges>

#include "core/output/exporter.hpp"

namespace kestrel {
namespace {

// What an offer that has come, gone or moved means for those who hold other sources' routes.
class Rivalry {
 public:
  Rivalry(const Table& table, const RoutePage& page, RowIndex row, OfferId offer)
      : precedence_{precedence_of(table, page, row, table.offers[offer])} {
    for (const OfferId ahead : precedence_.surely_ahead)
      ahead_.push_back(table.offers[ahead].source());
    std::ranges::sort(ahead_);
  }

  [[nodiscard]] bool sways_others() const { return precedence_.sways_others; }
  [[nodiscard]] bool spares(Slot source) const {
    return std::ranges::binary_search(ahead_, source);
  }
  // Whatever the doubts about its link.
  [[nodiscard]] bool keeps_its_place() const {
    return precedence_.is_exact && precedence_.either_side.empty();
  }

 private:
  Precedence precedence_;
  boost::container::small_vector<Slot, 8> ahead_;
};

OfferId if_accepted(const Table& table, OfferId offer) {
  return offer != OfferId::none && table.offers[offer].is_eligible() ? offer : OfferId::none;
}

}  // namespace

// A change to one client's offer for a row, or to the state of its link.
struct Exporter::ClientChange {
  // Of some who hold another source's route, those who may now be owed a different one.
  [[nodiscard]] SlotMask unsettled(const Holding& holding, SlotMask audience) const {
    if (going && going->sways_others() && !going->spares(holding.source)) return holding.clients;
    if (!coming || coming->spares(holding.source)) return 0;
    return coming->sways_others() ? holding.clients : holding.clients & audience;
  }

  Slot source = local_slot;
  PrefixGroup group;
  RowIndex row = 0;
  OfferId was = OfferId::none;
  OfferId is = OfferId::none;  // if it is in use
  bool was_away = false;
  bool has_only_moved = false;
  StaleRoute held;
  std::optional<Rivalry> going;  // these two are worked out only if some client holds a route
  std::optional<Rivalry> coming;
};

// Those who hear of an installed route from route_changed(). Clients' offers go to mark_clients().
SlotMask Exporter::clients_of(const Recipients& bank, OfferId offer, Family family) const {
  if (offer == OfferId::none || table_.offers[offer].assessment().is_served) return 0;
  return bank.audience(table_, offer, family);
}

// Any offer of a client may be what some other holds, installed or not. Who takes it is left to the
// writer, so that neither input nor a sweep waits for the clients' rules.
void Exporter::mark_clients(Slot source, PrefixGroup group, RowIndex row, OfferId before) {
  const Source& from = table_.sources[source];
  // Clients left a suspect link's offers when the suspicion began.
  if (!from.was_lately(SourceState::usable) && !from.was_lately(SourceState::doubted)) return;
  const RoutePage& page = table_.page(group.page);
  const OfferId was = if_accepted(table_, before);
  const OfferId offered = if_accepted(table_, page.offer(row, page.column_of(source)));
  if (was == OfferId::none && offered == OfferId::none) return;
  ClientChange change{source, group, row, was, from.is_eligible() ? offered : OfferId::none};
  change.was_away = from.was_lately(SourceState::suspect);
  change.has_only_moved = was == change.is && !change.was_away;
  change.held = StaleRoute::of(table_, source, offered != OfferId::none, now_, head_start_);
  // The last first, so that the page makes room for all banks at once.
  for (BankState& bank : std::views::reverse(banks_)) mark_bank(bank.outbox, change);
}

void Exporter::mark_bank(Outbox& outbox, ClientChange& change) {
  const auto& [source, group, row, was, is, was_away, has_only_moved, held, going, coming] = change;
  const RoutePage& page = table_.page(group.page);
  const Recipients& recipients = outbox.recipients();
  const Delivery delivery = page.delivery(row, recipients.bank());
  const SlotMask audience = recipients.audience(table_, is, page.family());
  const SlotMask holders = recipients.clients() & delivery.advertised;
  const SlotMask newcomers = has_only_moved ? 0 : audience & ~holders & ~delivery.dirty;
  // One that waits for a replacement may now be owed a withdrawal.
  mark_part({group, recipients.bank(), newcomers | (holders & delivery.dirty)});
  if (holders == 0) return;
  if (!going && was != OfferId::none && was != is) change.going.emplace(table_, page, row, was);
  if (!coming && is != OfferId::none) change.coming.emplace(table_, page, row, is);
  if (has_only_moved && coming && coming->keeps_its_place()) return;
  for (const Holding& holding : outbox.holdings().of(group, holders)) {
    const StalePart part{{group.page, holding.prefixes}, recipients.bank(), holding.clients, held};
    if (holding.source != source) {
      mark_part(
          {part.group, part.bank, change.unsettled(holding, audience), StaleRoute{holding.source}});
    } else if (has_only_moved) {
      mark_part(part);
    } else {
      mark_holders(part, was_away || holding.is_outdated ? OfferId::none : was, is);
    }
  }
}

// They hold `was`, if that is known, and their source now has `is` in its place.
void Exporter::mark_holders(const StalePart& part, OfferId was, OfferId is) {
  Outbox& outbox = banks_[part.bank].outbox;
  const bool may_look_alike = was != OfferId::none && is != OfferId::none && revisions_.empty();
  for (PrefixMask rest = part.group.prefixes; rest != 0;) {
    PrefixGroup alike{part.group.page, rest};
    const SlotMask indifferent =
        may_look_alike ? clients_.indifferent(outbox.recipients(), was, is, alike, part.clients)
                       : 0;
    outbox.holdings().outdate(alike, part.clients & ~indifferent);
    rest &= ~alike.prefixes;
  }
  mark_part(part);
}

// The installed route has changed, and `before` is what became of the last.
void Exporter::mark_by_route_held(Outbox& outbox, PrefixGroup group, SlotMask clients,
                                  StaleRoute before) {
  for (const Holding& holding : outbox.holdings().of(group, clients)) {
    mark_part({{group.page, holding.prefixes},
               outbox.recipients().bank(),
               holding.clients,
               holding.source == before.source ? before : StaleRoute{holding.source}});
  }
}

// Clients' rules can make any repair outlast its deadline, and the whole table may then have to be
// withdrawn from each. That takes seconds only at the largest servers.
Duration Exporter::time_to_withdraw_from_clients() const {
  constexpr std::chrono::nanoseconds for_a_prefix_and_client{6};
  std::int64_t clients = 0;
  for (const BankState& bank : banks_)
    clients += count_bits(bank.outbox.recipients().filtered_clients());
  const auto prefixes = static_cast<std::int64_t>(table_.prefixes.size());
  return std::chrono::floor<Seconds>(for_a_prefix_and_client * clients * prefixes);
}

// Holdings stay with their page, so those of a row that has moved are worked out again. A second
// choice may have been another, and is sent anew.
SlotMask Exporter::recall_holdings(Outbox& outbox, RowRef row) {
  const RoutePage& page = table_.page(row.page);
  const Recipients& recipients = outbox.recipients();
  const SlotMask holders =
      recipients.clients() & page.delivery(row.row, recipients.bank()).advertised;
  if (holders == 0 || page.holds_bundles()) return 0;
  const PrefixGroup group{row.page, page.members(row.row)};
  outbox.holdings().note(row.page, {local_slot, true, holders, group.prefixes});
  std::vector<ClientRoute> routes;
  clients_.choose(recipients, group, holders, routes);
  SlotMask unsure = 0;
  for (const ClientRoute& route : routes) {
    if (route.offer == OfferId::none) {
      unsure |= route.clients;
      continue;
    }
    const Offer offer = table_.offers[route.offer];
    outbox.holdings().note(row.page, {offer.source(), true, route.clients, route.group.prefixes});
    if (offer.assessment().is_served) unsure |= route.clients;
  }
  return unsure;
}

// Less than a whole row waits for the event's end.
void Exporter::mark_part(const StalePart& part) {
  if (part.clients == 0) return;
  RoutePage& page = table_.page(part.group.page);
  const RowIndex row = page.row_at(lowest_bit(part.group.prefixes));
  if (part.group.prefixes != page.members(row)) {
    stale_parts_.push_back(part);
    return;
  }
  Outbox& outbox = banks_[part.bank].outbox;
  outbox.reconsider(part.group.page, row, part.clients & outbox.recipients().clients(),
                    outbox.recipients().audience(table_, page, row, page.family()));
  if (part.held) {
    stale_routes_.note(page, row, part.bank, part.clients & page.delivery(row, part.bank).stale(),
                       *part.held);
  }
  note_in_event(part.group.page, row);
}

void Exporter::mark_stale_parts() {
  for (StalePart part : std::exchange(stale_parts_, {})) {
    for_each_row(table_, part.group, [&](PrefixGroup members, RowIndex /*row*/) {
      const RowIndex row = table_.isolate(members);
      part.group = members;
      mark_part(part);
      // An earlier part may have noted the same route, before it was lost.
      if (part.held && part.held->deadline != never)
        stale_routes_.revise(table_.page(members.page), row, *part.held);
    });
  }
}

}  // namespace kestrel
