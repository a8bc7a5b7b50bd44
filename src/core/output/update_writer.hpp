#pragma once

#include "core/base/add_path.hpp"
#include "core/output/export_judge.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// Makes all the UPDATEs of one bank. Prefixes with the same attributes share a message, and
// recipients of one lot (shared_rules.hpp) share its bytes. Messages may leave in another order
// than that of the calls, so finish() must come between two that concern one path.
class UpdateWriter {
 public:
  // A route that its caller has encoded for some recipients.
  struct Ready {
    std::uint64_t key = 0;  // the same only for the same bytes
    Family family = Family::ipv4;
    EncodedRoute bytes;
    std::size_t room = 0;           // for prefixes in a message
    std::size_t our_next_hop = 0;   // where that is in a message, if each is to have its own
    const OwnTags* tags = nullptr;  // likewise
  };

  // A message for so many recipients goes into the round, and any other into their buffers.
  UpdateWriter(const Table& table, const Recipients& recipients, SharedRound& round,
               unsigned least_sharers = 8)
      : table_{table}, recipients_{recipients}, round_{round}, least_sharers_{least_sharers} {}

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
  // Prefixes join any of the last few routes. `nlri` has them as they are sent, if it is at hand.
  void announce(const Ready& route, PrefixGroup places, Bytes nlri, SlotMask recipients,
                PathIdentifier path = 0);
  // `path` is 0 unless the recipients take identifiers.
  void withdraw(PrefixGroup places, SlotMask recipients, PathIdentifier path = 0);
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

  // A copy of a ready route, with the prefixes that are to go with it.
  struct Open {
    Ready route;
    SlotMask recipients = 0;
    Buffer bytes;
    OwnTags tags;
    Buffer nlri;
    std::size_t prefixes = 0;
  };

  void append(PrefixGroup places, PathIdentifier path, Buffer& nlri);
  void write(Open& open);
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
  SharedRound& round_;
  unsigned least_sharers_;
  const ExportedRoute* route_ = nullptr;
  SlotMask route_recipients_ = 0;
  Label label_;
  OwnTags tags_;
  Family family_ = Family::ipv4;
  Buffer nlri_;
  Buffer labels_;  // a padded copy of a page's
  std::size_t prefix_count_ = 0;
  std::array<Open, 8> routes_;
  std::size_t routes_opened_ = 0;  // since finish()
  std::array<Block, 8> blocks_;
  std::size_t opened_ = 0;  // since finish()
  SharedMessages withdrawals_;
  std::size_t written_ = 0;
};

}  // namespace kestrel
