#include "core/output/outbox.hpp"

#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

using Effect = RouteWriter::Effect;

// A round also ends by its work, so that costly filters keep no timer waiting.
constexpr effort::Steps steps_in_a_round = 400'000;
constexpr effort::Steps steps_for_a_row = 10;
constexpr std::size_t most_lone_changes = 256;
// New routes get so many of a recipient's rounds, however much else it is owed.
constexpr unsigned rounds_for_each_addition = 4;
constexpr Duration between_looks_at_fetches = Seconds{10};

}  // namespace

Outbox::Outbox(Table& table, Bank bank, Waits& waits, const Blames& blames)
    : table_{table}, waits_{waits}, blames_{blames}, recipients_{bank} {
  table.rows.add_follower(*this);
}

void Outbox::add_recipient(unsigned position, Recipient recipient) {
  if (recipient.takes_catalogs) writer_.names().add_recipient(position);
  recipients_.set(position, std::move(recipient));
  newcomers_ |= bit(position);
  forget_audiences();
}

void Outbox::change_profile(unsigned position, const ExportProfile& profile) {
  Recipient recipient = recipients_[position];
  const ExportProfile before = std::exchange(recipient.profile, profile);
  recipients_.set(position, std::move(recipient));
  forget_audiences();
  if (before.encodes_like(profile) && before.next_hop == profile.next_hop) return;
  writer_.paths().reconsider(position);
  writer_.names().reconsider(position);
}

void Outbox::remove_recipient(unsigned position) {
  recipients_.remove(position);
  forget_audiences();
  holdings_.remove_recipient(position);
  writer_.names().remove_recipient(position);
  writer_.paths().remove_recipient(position);
  end_of_rib_.remove_recipient(position);
  for (Lane* lane : {&withdrawals_, &replacements_, &additions_}) lane->remove_recipient(position);
  for (OwedPaths* owed : {&questions_, &answers_})
    owed->erase(owed->lower_bound({position, 0}), owed->lower_bound({position + 1, 0}));
  for (SlotMask* mask : {&newcomers_, &revised_, &making_room_}) *mask &= ~bit(position);
}

// The whole rule of output. Only the installed route is ever announced, but to a server's clients.
inline Outbox::Ruling Outbox::rule_on(RowId row, SlotMask owed) {
  using enum Waits::Verdict;
  const OfferId route = table_.rows[row].installed;
  const SlotMask holders = holdings_[row].holders;
  const SlotMask clients = route == OfferId::none ? 0 : owed & recipients_.clients();
  SlotMask allowed = owed == clients ? 0 : owed & ~clients & audience(route);
  Ruling ruling{.verdict = (allowed | clients) == 0 ? go : waits_.verdict_on(row)};
  if (ruling.verdict == withdraw) allowed = 0;
  ruling.done = owed & ~allowed & ~clients;
  ruling.withdraw = ruling.done;
  switch (ruling.verdict) {
    case go:
    case withdraw:
      ruling.announce = allowed;
      ruling.choose = clients;
      break;
    case last_resort:
      ruling.withdraw = owed;
      break;
    case wait_outside:
      ruling.announce = allowed & recipients_.internal();
      break;
    case wait_after_loss:
      ruling.withdraw |= allowed & recipients_.internal();
      break;
    case wait:
    case wait_for_decision:
      break;
  }
  ruling.withdraw &= holders;
  if (ruling.verdict != wait_for_decision)
    ruling.vet = allowed & holders & recipients_.filtered() & ~ruling.announce & ~ruling.withdraw;
  return ruling;
}

void Outbox::schedule(RowId row, SlotMask among) {
  Holding& holding = holdings_[row];
  if ((holding.owed & among) == 0) return;
  const Ruling ruling = rule_on(row, holding.owed & among);
  holding.owed &= ~ruling.done | holding.holders;
  withdrawals_.mark(row, ruling.withdraw | ruling.vet);
  replacements_.mark(row, (ruling.announce | ruling.choose) & holding.holders);
  additions_.mark(row, (ruling.announce | ruling.choose) & ~holding.holders);
}

void Outbox::outdate_clients(const OfferChange& change) {
  if (recipients_.clients() == 0) return;
  table_.rows.for_each_row(change.group, [&](PrefixGroup ids, RowId row) {
    if ((recipients_.clients() & ~holdings_[row].owed) != 0)
      outdate(row, clients_.concerned_by(change, ids, row));
  });
}

void Outbox::resend(PerFamily<SlotMask> recipients) {
  end_of_rib_.begin_transfer(newcomers_ & (recipients.ipv4 | recipients.ipv6));
  newcomers_ &= ~(recipients.ipv4 | recipients.ipv6);
  // Most of a table may go only to some, which its ranks tell without the attributes.
  const SlotMask taking_all = recipients_.within_reach({.reach = Reach::customers}) |
                              recipients_.clients() | recipients_.collectors();
  for (RowId row = 0; row < table_.rows.end(); ++row) {
    const OfferId route = table_.rows[row].installed;
    SlotMask owed = route == OfferId::none ? 0 : recipients[family_of(route)];
    if ((owed & ~taking_all) != 0 && table_.offers.rank(route).reach() == Reach::customers)
      owed &= taking_all;
    if (owed == 0) continue;
    Holding& holding = holdings_[row];
    if ((owed & holding.holders & ~holding.owed) != 0)
      waits_.start_deadline(row, route, {true, true});
    holding.owed |= owed;
    additions_.mark(row, owed);
  }
}

void Outbox::hurry(RowId row) {
  if (holdings_[row].owed == 0) return;
  if (lone_changes_.size() == most_lone_changes) lone_changes_.erase(lone_changes_.begin());
  lone_changes_.push_back(row);
}

void Outbox::make_room_for(SlotMask recipients) {
  revised_ = recipients & recipients_.all();
  making_room_ |= revised_;
}

void Outbox::take_reply(unsigned position, const Record& reply) {
  if (writer_.names().take_reply(position, reply)) end_fetch(reply.number, bit(position));
}

void Outbox::forget(CatalogId catalog) {
  writer_.names().forget(catalog);
  end_fetch(catalog, 0);
}

Instant Outbox::watch_fetches(Instant now) {
  CatalogNames& names = writer_.names();
  if (now >= next_look_at_fetches_) {
    next_look_at_fetches_ = now + between_looks_at_fetches;
    names.end_long_fetches(with_room(names.fetching()), std::bind_front(&Outbox::end_fetch, this));
  }
  if (names.fetching() == 0 && !awaiting_names_.empty())
    awaiting_names_ = decltype(awaiting_names_){};
  return names.fetching() != 0 ? next_look_at_fetches_ : never;
}

void Outbox::end_fetch(CatalogId catalog, SlotMask recipients) {
  const auto found = awaiting_names_.find(catalog);
  if (found == awaiting_names_.end()) return;
  const bool is_last = writer_.names().fetching(catalog) == 0;
  for (const RowId row : found->second) holdings_.prefetch(row);
  for (const RowId row : found->second) {
    const auto [holders, owed] = holdings_[row];
    replacements_.mark(row, recipients & owed & holders);
    additions_.mark(row, recipients & owed & ~holders);
    if (is_last) waits_.wake(row);
  }
  if (is_last) awaiting_names_.erase(found);
}

SlotMask Outbox::with_less_than(std::size_t bytes, SlotMask among) const {
  for (const unsigned position : SetBits{among}) {
    if (recipients_[position].out->size() >= bytes) among &= ~bit(position);
  }
  return among;
}

bool Outbox::can_fill() const {
  SlotMask pending =
      with_urgent_news() | (additions_.pending() & ~revised_) | writer_.names().owed();
  for (const OwedPaths* owed : {&questions_, &answers_}) {
    for (const auto& [position, path] : *owed) pending |= bit(position);
  }
  return with_room(pending) != 0;
}

bool Outbox::is_settled() const {
  return (with_urgent_news() | additions_.pending() | writer_.names().owed() | newcomers_) == 0 &&
         !end_of_rib_.is_owed();
}

SlotMask Outbox::fill() {
  if (can_fill() || end_of_rib_.is_owed() || !lone_changes_.empty()) {
    const SlotMask ready = with_room(recipients_.all());
    writer_.records().follow(blames_, waits_.now());
    writer_.names().send_replies(ready);
    send_owed(RecordKind::ask, questions_, ready);
    send_lone_changes(ready);
    serve(withdrawals_, Scope::withdrawals, ready);
    const SlotMask clear = ready & ~withdrawals_.pending();
    if (++rounds_ % rounds_for_each_addition == 0)
      serve(additions_, Scope::additions, clear & replacements_.listed() & ~making_room_);
    serve(replacements_, Scope::replacements, clear);
    const SlotMask up_to_date = ready & ~with_urgent_news();
    send_owed(RecordKind::answer, answers_, up_to_date);
    making_room_ &= revised_ | with_urgent_news();
    const SlotMask growing = with_less_than(bytes_in_a_round, up_to_date & ~making_room_);
    serve(additions_, Scope::additions, growing);
    send_end_of_rib(ready, growing);
    writer_.names().send_bodies(ready);
  }
  writer_.records().finish();
  return recipients_.all() & ~with_room(recipients_.all());
}

void Outbox::send_lone_changes(SlotMask ready) {
  if (lone_changes_.empty()) return;
  for (const Scope scope : {Scope::withdrawals, Scope::lone_changes}) {
    for (const RowId row : lone_changes_) send_row(row, ready, scope);
    writer_.finish();
  }
  std::erase_if(lone_changes_, [this](RowId row) { return holdings_[row].owed == 0; });
}

void Outbox::serve(Lane& lane, Scope scope, SlotMask ready) {
  ready = with_less_than(bytes_in_a_round, ready & lane.pending());
  if (ready == 0) return;
  lane.serve(ready, [&](std::span<const RowId> rows, SlotMask recipients) {
    return send_rows(rows, recipients, scope);
  });
  writer_.finish();
}

std::size_t Outbox::send_rows(std::span<const RowId> rows, SlotMask recipients, Scope scope) {
  constexpr std::size_t together = 32;
  constexpr std::size_t bytes_between_looks = 2048;
  const effort::Meter meter;
  std::size_t next_look = writer_.written() + bytes_between_looks;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    if (at % together == 0) load(rows.subspan(at, std::min(together, rows.size() - at)));
    if (meter.steps() >= steps_in_a_round) return at;
    if (writer_.written() >= next_look) {
      if (with_less_than(bytes_in_a_round - 4 * bytes_between_looks, recipients) != recipients)
        return at;
      next_look = writer_.written() + bytes_between_looks;
    }
    send_row(rows[at], recipients, scope);
  }
  return rows.size();
}

// Each load needs the one before it, so each has a pass of its own.
void Outbox::load(std::span<const RowId> rows) const {
  const auto goes_by_an_alias = [](const Row& row) {
    return home_of(row.installed) != 0 && !row.is_class();
  };
  for (const RowId id : rows) {
    table_.rows.prefetch(id);
    holdings_.prefetch(id);
  }
  for (const RowId id : rows) {
    const Row& row = table_.rows[id];
    table_.offers.prefetch(row.installed);
    if (goes_by_an_alias(row)) table_.twins.prefetch_page(page_of(row.first()));
    if (is_named(row.installed) || row.is_class()) continue;
    table_.prefixes.prefetch_page(page_of(row.first()));
    table_.rows.prefetch_page(page_of(row.first()));
  }
  for (const RowId id : rows) {
    const Row& row = table_.rows[id];
    if (goes_by_an_alias(row)) table_.twins.prefetch(row.first());
    if (is_named(row.installed) || row.is_class() || row.installed == OfferId::none) continue;
    table_.offers.prefetch_words(row.installed);
    table_.prefixes.prefetch_key(row.first());
  }
}

void Outbox::send_row(RowId row, SlotMask recipients, Scope scope) {
  Holding& holding = holdings_[row];
  if (scope <= Scope::replacements) recipients &= holding.holders;
  if ((recipients & holding.owed) == 0) return;
  effort::spend(steps_for_a_row);
  Ruling ruling = rule_on(row, recipients & holding.owed);
  PrefixGroup room;
  const std::span<const PrefixGroup> ids = table_.rows.members(row, room);
  if (ruling.withdraw != 0) writer_.withdraw(ids, ruling.withdraw);
  if (ruling.verdict == Waits::Verdict::last_resort)
    last_resorts_ +=
        std::uint64_t{table_.rows.size_of(row)} * count_bits(ruling.withdraw & ~ruling.done);
  holding.holders &= ~ruling.withdraw;
  holding.owed &= ~ruling.done;

  // A prefix that a filter has refused so far would be a new one.
  const SlotMask growing =
      scope == Scope::replacements ? refused_some(ids, ruling.announce & making_room_) : 0;
  additions_.mark(row, growing);
  writer_.announce({table_.rows[row].installed, ruling.vet | growing, Effect::vets}, ids);
  if (scope == Scope::withdrawals) return;
  if (ruling.announce != growing) announce(row, ids, ruling.announce & ~growing);
  if (ruling.choose != 0) send_to_clients(row, ids, ruling);
}

// A route waits for the reply to its catalog's name, but a replacement only until its deadline.
inline void Outbox::announce(RowId row, std::span<const PrefixGroup> ids, SlotMask recipients) {
  const OfferId route = table_.rows[row].installed;
  Holding& holding = holdings_[row];
  const SlotMask filtered = recipients & holding.holders & recipients_.filtered();
  writer_.name_catalogs(route, ids, recipients, [&](CatalogId catalog, SlotMask fetching) {
    fetching &= waits_.is_overdue(row) ? recipients & ~holding.holders : recipients;
    if (fetching == 0) return;
    waits_.note_waiting(row);
    awaiting_names_[catalog].push_back(row);
    recipients &= ~fetching;
  });
  writer_.announce({route, filtered & ~recipients, Effect::vets}, ids);
  writer_.announce({route, recipients & holding.holders, Effect::replaces}, ids);
  writer_.announce({route, recipients & ~holding.holders, Effect::adds}, ids);
  holding.holders |= recipients;
  holding.owed &= ~recipients;
}

void Outbox::send_to_clients(RowId row, std::span<const PrefixGroup> ids, const Ruling& ruling) {
  Holding& holding = holdings_[row];
  const auto shares =
      clients_.choose(row, ruling.choose, ruling.verdict == Waits::Verdict::withdraw);
  SlotMask served = 0;
  for (const ClientRoutes::Share& share : shares)
    served |= share.offer == OfferId::none ? 0 : share.clients;
  writer_.withdraw(ids, ruling.choose & holding.holders & ~served);
  for (const auto& [offer, prepends, clients, part] : shares) {
    for (const Effect effect : {Effect::replaces, Effect::adds}) {
      const SlotMask those =
          clients & served & (effect == Effect::adds ? ~holding.holders : holding.holders);
      if (offer != OfferId::none) {
        writer_.announce({offer, those, effect, static_cast<std::uint8_t>(prepends)}, {&part, 1});
        continue;
      }
      if (effect == Effect::adds) holdings_.add_to_counts(those, count_bits(part.prefixes));
      writer_.refuse(part, those, effect);
    }
  }
  holding.holders = (holding.holders & ~ruling.choose) | served;
  holding.owed &= ~ruling.choose;
}

SlotMask Outbox::refused_some(std::span<const PrefixGroup> ids, SlotMask among) const {
  SlotMask found = 0;
  for (const unsigned position : SetBits{among & holdings_.with_refusals()}) {
    for (const PrefixGroup group : ids) {
      if ((holdings_.refused(position, group.page) & group.prefixes) != 0) found |= bit(position);
    }
  }
  return found;
}

void Outbox::send_owed(RecordKind kind, OwedPaths& owed, SlotMask ready) {
  const auto send = [&](OwedPaths::value_type one) {
    writer_.records().write({.kind = kind, .path = one.second}, ready & bit(one.first));
    return (ready & bit(one.first)) != 0;
  };
  owed.erase(std::ranges::remove_if(owed, send).begin(), owed.end());
}

// `served` have just had their turn at new routes.
void Outbox::send_end_of_rib(SlotMask ready, SlotMask served) {
  if (!end_of_rib_.is_owed()) return;
  end_of_rib_.end_transfer(
      end_of_rib_.in_transfer() & served & ~additions_.listed() & ~writer_.names().fetching(),
      table_.rows.end());
  for (const unsigned position : SetBits{end_of_rib_.take_served(ready)}) {
    const Recipient& recipient = recipients_[position];
    for (const Family family : all_families) {
      if (recipient.profile.families[family]) encode_end_of_rib(family, *recipient.out);
    }
  }
}

void Outbox::fit(RowId end) {
  holdings_.fit(end);
  for (Lane* lane : {&withdrawals_, &replacements_, &additions_}) lane->fit(end);
}

void Outbox::split(RowId from, RowId to) {
  if (holdings_[from] == Holding{}) return;
  const auto [holders, owed] = holdings_[to] = holdings_[from];
  if (owed == 0) return;
  withdrawals_.mark(to, owed & holders);
  replacements_.mark(to, owed & holders);
  additions_.mark(to, owed & ~holders);
  end_of_rib_.follow(from, to);
}

void Outbox::merged(RowId row, RowId into) {
  if (holdings_[row] == Holding{}) return;
  split(row, into);
  holdings_[row] = {};
}

}  // namespace kestrel
