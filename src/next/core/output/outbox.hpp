#pragma once

#include <boost/container/flat_set.hpp>

#include "core/output/client_routes.hpp"
#include "core/output/end_of_rib.hpp"
#include "core/output/lane.hpp"
#include "core/output/route_writer.hpp"
#include "core/output/waits.hpp"

namespace kestrel {

// What one bank of recipients is owed, and in which order they get it.
//
// Nothing is queued. A change only sets bits, and messages are made when a socket has room, so a
// slow neighbor skips to the latest state. Lone changes go first, so that they wait for no long
// job; then withdrawals, replacements, answers to questions, and new routes. rule_on() is the rule.
class Outbox : private RowFollower {
 public:
  Outbox(Table& table, Bank bank, Waits& waits, const Blames& blames);

  [[nodiscard]] const Recipients& recipients() const { return recipients_; }
  // It gets nothing until resend() is called for it.
  void add_recipient(unsigned position, Recipient recipient);
  void change_profile(unsigned position, const ExportProfile& profile);
  void remove_recipient(unsigned position);

  // Those who may have the route, before their filters.
  SlotMask audience(OfferId offer) {
    CachedAudience& cached = audiences_[number_of(offer) % audiences_.size()];
    if (cached.offer != without_name(offer)) [[unlikely]]
      cached = {without_name(offer), recipients_.audience(table_, offer, family_of(offer))};
    return cached.recipients & ~newcomers_;
  }
  // Call when an offer's number or audience may have changed.
  void forget_audiences() { audiences_ = {}; }

  // What these recipients hold for the row, or lack, may be out of date.
  void outdate(RowId row, SlotMask recipients) {
    if (recipients != 0) holdings_[row].owed |= recipients & recipients_.all() & ~newcomers_;
    schedule(row, ~SlotMask{0});
  }
  // For a change of a client's offer.
  void outdate_clients(const OfferChange& change);
  // The clients who may have the offer, before their filters, and take none that is surely ahead.
  SlotMask clients_reached_by(OfferId offer, RowId row) {
    return audience(offer) & clients_.reaching(offer, row);
  }
  void resend(PerFamily<SlotMask> recipients);
  // The row goes ahead of the next round.
  void hurry(RowId row);
  // A walk over the table may yet take routes from these. So that none passes its limit on
  // prefixes meanwhile, their new routes wait for the walk and for its withdrawals.
  void make_room_for(SlotMask recipients);

  void take_reply(unsigned position, const Record& reply);
  void forget(CatalogId catalog);
  // An ASK or an ANSWER.
  void owe(RecordKind kind, unsigned position, std::uint16_t path) {
    (kind == RecordKind::ask ? questions_ : answers_).emplace(position, path);
  }
  // Call in each turn. Says when it must be called again.
  Instant watch_fetches(Instant now);

  // Appends one round of messages for each recipient whose socket has room. Returns those that have
  // any bytes.
  SlotMask fill();
  [[nodiscard]] bool can_fill() const;
  // Nothing is pending, apart from rows that wait.
  [[nodiscard]] bool is_settled() const;

  [[nodiscard]] const Holdings& holdings() const { return holdings_; }
  RouteWriter& writer() { return writer_; }
  [[nodiscard]] const RouteWriter& writer() const { return writer_; }
  // Prefixes, once for each recipient.
  [[nodiscard]] std::uint64_t last_resort_withdrawals() const { return last_resorts_; }

 private:
  // How far down the order a message may be.
  enum class Scope : std::uint8_t { withdrawals, replacements, additions, lone_changes };
  // What becomes of some who are owed a row. Any others wait.
  struct Ruling {
    SlotMask withdraw = 0;
    SlotMask vet = 0;  // they wait, unless their filters refuse the route
    SlotMask announce = 0;
    SlotMask choose = 0;  // clients of a route server, who may need a second choice
    SlotMask done = 0;    // they are to have no route
    Waits::Verdict verdict = Waits::Verdict::go;
  };
  using OwedPaths = boost::container::flat_set<std::pair<unsigned, std::uint16_t>>;  // by position
  struct CachedAudience {
    OfferId offer = OfferId::none;
    SlotMask recipients = 0;
  };

  void fit(RowId end) override;
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return holdings_[row] == holdings_[into];
  }
  void merged(RowId row, RowId into) override;

  Ruling rule_on(RowId row, SlotMask owed);
  void schedule(RowId row, SlotMask among);
  void end_fetch(CatalogId catalog, SlotMask recipients);
  void send_lone_changes(SlotMask ready);
  void serve(Lane& lane, Scope scope, SlotMask ready);
  std::size_t send_rows(std::span<const RowId> rows, SlotMask recipients, Scope scope);
  void load(std::span<const RowId> rows) const;
  void send_row(RowId row, SlotMask recipients, Scope scope);
  void announce(RowId row, std::span<const PrefixGroup> ids, SlotMask recipients);
  void send_to_clients(RowId row, std::span<const PrefixGroup> ids, const Ruling& ruling);
  [[nodiscard]] SlotMask refused_some(std::span<const PrefixGroup> ids, SlotMask among) const;
  void send_owed(RecordKind kind, OwedPaths& owed, SlotMask ready);
  void send_end_of_rib(SlotMask ready, SlotMask served);
  [[nodiscard]] SlotMask with_less_than(std::size_t bytes, SlotMask among) const;
  [[nodiscard]] SlotMask with_room(SlotMask among) const { return with_less_than(1, among); }
  [[nodiscard]] SlotMask with_urgent_news() const {
    return withdrawals_.pending() | replacements_.pending();
  }

  Table& table_;
  Waits& waits_;
  const Blames& blames_;
  Recipients recipients_;
  Holdings holdings_;
  RouteWriter writer_{table_, recipients_, holdings_};
  ClientRoutes clients_{table_, recipients_};
  EndOfRib end_of_rib_{holdings_};
  std::array<CachedAudience, 1024> audiences_;

  std::vector<RowId> lone_changes_;
  Lane withdrawals_{table_, holdings_};
  Lane replacements_{table_, holdings_};
  Lane additions_{table_, holdings_};
  OwedPaths questions_;
  OwedPaths answers_;
  boost::unordered_flat_map<CatalogId, std::vector<RowId>> awaiting_names_;

  SlotMask newcomers_ = 0;
  SlotMask revised_ = 0;
  SlotMask making_room_ = 0;  // those, until their withdrawals have left too
  std::uint64_t rounds_ = 0;
  std::uint64_t last_resorts_ = 0;
  Instant next_look_at_fetches_;
};

}  // namespace kestrel
