#pragma once

#include "core/output/catalog_names.hpp"
#include "core/output/export_judge.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// Spells routes out in UPDATEs, for one bank. Consecutive prefixes with the same attributes share a
// message, and recipients of one lot (shared_rules.hpp) share its bytes.
class UpdateWriter {
 public:
  UpdateWriter(const Table& table, const Recipients& recipients, const CatalogNames& names,
               SharedRound& round)
      : table_{table}, recipients_{recipients}, names_{names}, round_{round} {}

  // For the routes that follow.
  void expect_tags(const OwnTags& tags) { tags_ = tags; }
  // To recipients of one lot. The route must last until the next call, or end_route().
  void announce(const ExportJudge::Outcome& outcome, SlotMask recipients) {
    go_on_with(*outcome.route, outcome.to_add, outcome.places.page, recipients);
    table_.prefixes.append_nlri(outcome.places, nlri_);
    prefix_count_ += count_bits(outcome.places.prefixes);
  }
  // The same for places that all have labels, which are added to the route.
  void announce_labelled(const ExportedRoute& route, PrefixGroup places, SlotMask recipients);
  void end_route();
  void withdraw(PrefixGroup places, SlotMask recipients);
  // Hands the messages to the recipients.
  void finish();
  // It grows with every byte that is made, for whomever.
  [[nodiscard]] std::size_t written() const { return written_; }

 private:
  // Consecutive messages for the same recipients, or the prefixes that they are to lose.
  struct Block : SharedMessages {
    SlotMask recipients = 0;
    Family family = Family::ipv4;
    bool withdraws = false;
    OutputCounters counters;
  };

  void go_on_with(const ExportedRoute& route, Label label, PageId page, SlotMask recipients) {
    if (&route == route_ && recipients == route_recipients_ && is_same_label(label, label_)) return;
    end_route();
    route_ = &route;
    route_recipients_ = recipients;
    label_ = label;
    family_ = table_.prefixes.family(page);
  }
  Block& block_for(SlotMask recipients, Family family, bool withdraws);
  void note_messages(Block& block, std::size_t start, const ExportedRoute& route);
  [[nodiscard]] SlotMask sharers(SlotMask recipients, std::size_t bytes) const;
  void hand_over(Block& block);

  const Table& table_;
  const Recipients& recipients_;
  const CatalogNames& names_;
  SharedRound& round_;
  const ExportedRoute* route_ = nullptr;
  SlotMask route_recipients_ = 0;
  Label label_;
  OwnTags tags_;
  Family family_ = Family::ipv4;
  Buffer nlri_;
  Buffer labels_;  // a padded copy of a page's
  std::size_t prefix_count_ = 0;
  std::array<Block, 8> blocks_;
  std::size_t opened_ = 0;  // since finish()
  SharedMessages withdrawals_;
  std::size_t written_ = 0;
};

}  // namespace kestrel
