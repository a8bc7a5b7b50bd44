#include "core/output/exporter.hpp"

namespace kestrel {

Exporter::Exporter(Table& table, Installer& installer, std::uint64_t seed)
    : table_{table},
      installer_{installer},
      holds_{table, installer, seed, std::bind_front(&Exporter::send, this),
             [this](RowId row) { waits_.wake(row); }},
      waits_{table, installer, holds_} {
  table.output = this;
}

void Exporter::add_recipient(Slot slot, Recipient recipient) {
  while (banks_.size() <= bank_of(slot))
    banks_.push_back(std::make_unique<Outbox>(table_, banks_.size(), waits_, holds_.blames()));
  outbox_of(slot).add_recipient(position_of(slot), std::move(recipient));
  for (const Family family : all_families) resend(slot, family);
}

void Exporter::change_profile(Slot slot, const ExportProfile& profile) {
  Outbox& outbox = outbox_of(slot);
  ExportProfile before = outbox.recipients()[position_of(slot)].profile;
  outbox.change_profile(position_of(slot), profile);
  if (!before.takes_like(profile)) recheck_audiences();
  if (before.next_hop != profile.next_hop || !are_equal(before.server, profile.server)) {
    recheck_audiences();
    revision_.add(outbox, position_of(slot), std::nullopt);
  } else if (!before.encodes_like(profile)) {
    revision_.add(outbox, position_of(slot), std::move(before));
  }
}

void Exporter::recheck_audiences() {
  for (const auto& outbox : banks_) outbox->forget_audiences();
  revision_.recheck_audiences();
}

void Exporter::resend(Slot slot, Family family) {
  if (profile(slot) != nullptr) resends_[bank_of(slot)][family] |= mask_of(slot);
}

void Exporter::remove_recipient(Slot slot) {
  outbox_of(slot).remove_recipient(position_of(slot));
  revision_.remove_recipient(slot);
  holds_.questions().remove_neighbor(slot);
  for (const Family family : all_families) resends_[bank_of(slot)][family] &= ~mask_of(slot);
  has_lost_recipients_ = true;
}

void Exporter::follow(std::span<const Decision> decisions) {
  for (const Decision& decision : banks_.empty() ? decisions.first(0) : decisions)
    banks_.front()->holdings().prefetch(decision.row);
  for (const Decision& decision : decisions) follow(decision);
}

void Exporter::finish_following() {
  if (!revision_.is_busy()) return;
  for (const ExportRevision::Part& part : revision_.take_parts()) {
    Outbox& outbox = *banks_[part.bank];
    const auto wants = [&](RowId row) {
      return (part.recipients & ~outbox.holdings()[row].owed) != 0;
    };
    const auto change = [&](RowId row) { outbox.outdate(row, part.recipients); };
    for (const PrefixGroup ids : part.ids) table_.rows.change(ids, wants, change);
    table_.rows.finish_changing(wants, change);
  }
  revision_.drop_finished();
}

inline void Exporter::follow(const Decision& decision) {
  const auto [row, before, after] = decision;
  const auto findings = revision_.is_busy() ? revision_.follow(decision, banks_)
                                            : std::span<const ExportRevision::Finding>{};
  // Internal neighbors are told of a doubt, and of its end, by the preference of its routes.
  const Source& source = table_.source_of(after);
  const bool has_new_doubt = !source.is_steady() && source.was_lately(SourceState::doubted);
  if (before == after && findings.empty() && !has_new_doubt) {
    waits_.wake(row);
    return;
  }
  Waits::Holders holders;
  for (const auto& outbox : banks_) {
    const Holding holding = outbox->holdings()[row];
    holders.of_this_route |= (holding.holders & ~holding.owed) != 0;
    holders.of_earlier_routes |= (holding.holders & holding.owed) != 0;
  }
  if (before != OfferId::none) waits_.start_deadline(row, before, holders);
  waits_.end_waiting(row);
  for (const auto& outbox : banks_) {
    const Recipients& bank = outbox->recipients();
    SlotMask outdated = outdated_by(decision, *outbox);
    if (!findings.empty()) {
      const SlotMask misplaced = outbox->holdings()[row].holders ^ outbox->audience(after);
      outdated = (outdated & ~findings[bank.bank()].compared) | findings[bank.bank()].differing |
                 (misplaced & ~bank.clients());
    }
    outbox->outdate(row, outdated | (has_new_doubt ? bank.internal() : 0));
  }
}

// A route server's clients follow the changes of each other's offers instead.
inline SlotMask Exporter::outdated_by(const Decision& decision, Outbox& outbox) {
  const auto [row, before, after] = decision;
  if (before == after) return 0;
  const Recipients& bank = outbox.recipients();
  if (after == OfferId::none) return bank.all();
  SlotMask outdated = bank.all() & ~bank.clients();
  for (const OfferId route : {before, after}) {
    if (bank.clients() != 0 &&
        table_.source_of(route).relationship != Relationship::route_server_client)
      outdated |= outbox.audience(route);
  }
  // RFC 4271 §9.2: no repeats. By name one costs less than this test, and tells the path's number.
  const SlotMask by_name = is_named(after) ? outbox.writer().names().takers() : 0;
  const SlotMask plain = outbox.holdings()[row].holders & bank.plain_external() & ~by_name;
  if (plain != 0 && look_alike_outside(before, after))
    outdated &= ~(plain & outbox.audience(after));
  return outdated;
}

bool Exporter::look_alike_outside(OfferId one, OfferId other) {
  if (one == OfferId::none || other == OfferId::none || home_of(one) != home_of(other))
    return false;
  const Offer first = table_.offers[one];
  const Offer second = table_.offers[other];
  if (first.assessment().is_served || second.assessment().is_served ||
      first.is_labelled() != second.is_labelled() ||
      !std::ranges::equal(first.attributes().path(), second.attributes().path()))
    return false;
  const ExportProfile outside{.own_asn = table_.sources[local_slot].asn,
                              .relationship = Relationship::provider,
                              .next_hop = {.ipv4 = NextHop{}}};
  compared_[0].rewrite(table_, one, Family::ipv4, outside, {});
  compared_[1].rewrite(table_, other, Family::ipv4, outside, {});
  return compared_[0].attributes() == compared_[1].attributes();
}

void Exporter::follow(std::span<const OfferChange> changes) {
  for (const OfferChange& change : changes) {
    if (table_.sources[change.source].relationship != Relationship::route_server_client) continue;
    for (const auto& outbox : banks_) outbox->outdate_clients(change);
  }
  reschedule_woken();
}

void Exporter::hurry(std::span<const RowId> lone_rows) {
  for (const auto& outbox : banks_) {
    for (const RowId row : lone_rows) outbox->hurry(row);
  }
}

void Exporter::set_standing(PrefixGroup group, Standing standing) {
  const auto wants = [&](RowId row) { return row != no_row && waits_.standing(row) != standing; };
  const auto change = [&](RowId row) {
    const bool changes_audience =
        standing == Standing::failing || waits_.standing(row) == Standing::failing;
    waits_.set_standing(row, standing);
    if (!waits_.end_waiting(row) && !changes_audience) return;
    const OfferId route = table_.rows[row].installed;
    for (const auto& outbox : banks_)
      outbox->outdate(row, changes_audience ? outbox->audience(route) : 0);
  };
  table_.rows.change({group.page, group.prefixes & table_.prefixes.used(group.page)}, wants,
                     change);
  table_.rows.finish_changing(wants, change);
}

void Exporter::take_question(Slot slot, std::uint16_t path) {
  holds_.questions().take_question({slot, path}, outbox_of(slot).writer().paths().offer_of(path));
}

void Exporter::send(RecordKind kind, Questions::Party party) {
  if (profile(party.slot) != nullptr)
    outbox_of(party.slot).owe(kind, position_of(party.slot), party.path);
}

void Exporter::forget(const Catalog& catalog) {
  for (const auto& outbox : banks_) outbox->forget(catalog.id);
}

void Exporter::forget_offers(const std::function<bool(OfferId)>& is_freed) {
  for (const auto& outbox : banks_) {
    outbox->forget_audiences();
    outbox->writer().paths().forget_offers(is_freed);
  }
}

void Exporter::run(Circumstances circumstances) {
  due_ = holds_.run();
  waits_.wake_overdue();
  // The new export rules must not meet an own route that the same reload removes.
  const bool withholds =
      circumstances.has_old_own_routes && (revision_.is_busy() || waits_.withholds_own_routes());
  if (waits_.withhold_own_routes(withholds) || has_lost_recipients_) waits_.wake_all();
  has_lost_recipients_ = false;
  for (const auto& outbox : banks_) {
    due_ = std::min(due_, outbox->watch_fetches(waits_.now()));
    outbox->make_room_for(circumstances.may_take_routes
                              ? ~SlotMask{0}
                              : revision_.recipients_in(outbox->recipients().bank()));
  }
  reschedule_woken();
  if (circumstances.delays_resending) return;
  for (const auto& [bank, recipients] : std::exchange(resends_, {})) {
    if (recipients != PerFamily<SlotMask>{}) banks_[bank]->resend(recipients);
  }
}

void Exporter::reschedule_woken() {
  for (const RowId row : waits_.take_woken()) {
    for (const auto& outbox : banks_) outbox->outdate(row, 0);
  }
}

void Exporter::fill(const std::function<void(Slot)>& flush) {
  for (const auto& outbox : banks_) {
    for (const unsigned position : SetBits{outbox->fill()})
      flush(slot_at(outbox->recipients().bank(), position));
  }
}

bool Exporter::can_fill() const { return std::ranges::any_of(banks_, &Outbox::can_fill); }

bool Exporter::is_settled() const {
  return resends_.empty() && holds_.is_idle() && !waits_.is_any_waiting() &&
         std::ranges::all_of(banks_, &Outbox::is_settled);
}

const ExportProfile* Exporter::profile(Slot slot) const {
  if (bank_of(slot) >= banks_.size() || (recipients(bank_of(slot)).all() & mask_of(slot)) == 0)
    return nullptr;
  return &recipients(bank_of(slot))[position_of(slot)].profile;
}

}  // namespace kestrel
