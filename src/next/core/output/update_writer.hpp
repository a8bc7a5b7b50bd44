#pragma once

#include "core/output/export_judge.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

// Spells routes out in UPDATEs, for one bank. Consecutive prefixes with the same attributes share a
// message, and recipients of one kind share its bytes.
class UpdateWriter {
 public:
  UpdateWriter(const Table& table, const Recipients& recipients)
      : table_{table}, recipients_{recipients} {}

  // To recipients of one kind. The route must last until the next call, or end_route().
  void announce(const ExportJudge::Outcome& outcome, SlotMask recipients) {
    if (outcome.route != route_ || recipients != route_recipients_ ||
        !is_same_label(outcome.to_add, label_)) {
      end_route();
      route_ = outcome.route;
      route_recipients_ = recipients;
      label_ = outcome.to_add;
      family_ = table_.prefixes.family(outcome.places.page);
    }
    table_.prefixes.append_nlri(outcome.places, nlri_);
    prefix_count_ += count_bits(outcome.places.prefixes);
  }
  void end_route();
  void withdraw(PrefixGroup places, SlotMask recipients);
  // Hands the messages to the recipients.
  void finish();
  // It grows with every byte that is made, for whomever.
  [[nodiscard]] std::size_t written() const { return written_; }

 private:
  // Consecutive messages for the same recipients, or the prefixes that they are to lose.
  struct Block {
    SlotMask recipients = 0;
    Family family = Family::ipv4;
    bool withdraws = false;
    Buffer bytes;
    std::vector<std::uint32_t> next_hops;  // where ours are
    OutputCounters counters;
  };

  Block& block_for(SlotMask recipients, Family family, bool withdraws);
  void hand_over(Block& block);

  const Table& table_;
  const Recipients& recipients_;
  const ExportedRoute* route_ = nullptr;
  SlotMask route_recipients_ = 0;
  Label label_;
  Family family_ = Family::ipv4;
  Buffer nlri_;
  std::size_t prefix_count_ = 0;
  std::array<Block, 8> blocks_;
  std::size_t opened_ = 0;  // since finish()
  Buffer withdrawals_;
  std::size_t written_ = 0;
};

}  // namespace kestrel
