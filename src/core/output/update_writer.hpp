#pragma once

#include <array>
#include <vector>

#include "core/output/deliveries.hpp"
#include "core/output/recipients.hpp"

namespace kestrel {

// Turns dirty rows into UPDATEs, from what is installed at this moment, and records their delivery.
// Consecutive rows with the same route share a message, and recipients of one kind share its bytes.
// The table must not change between the first row and finish().
class UpdateWriter {
 public:
  UpdateWriter(Table& table, const Recipients& recipients, Deliveries& deliveries)
      : table_{table}, recipients_{recipients}, deliveries_{deliveries} {}

  // Brings `targets`, who are dirty on this row, up to date.
  void announce(PageId id, RowIndex row, SlotMask targets);
  // Withdraws the row from `targets`, who hold it. Those in `still_owed` stay dirty.
  void withdraw(PageId id, RowIndex row, SlotMask targets, SlotMask still_owed);
  // Withdraws from those targets that would not take the installed route, and announces nothing.
  void withdraw_if_refused(PageId id, RowIndex row, SlotMask targets);
  void finish();

  // Whether some recipient has been given about as much as a socket should queue.
  [[nodiscard]] bool has_written_enough() const;
  // Whether announcing this route would add to the message being built.
  [[nodiscard]] bool continues_message(OfferId offer) const;

 private:
  // Consecutive messages for the same recipients. They are written to the first one's buffer, and
  // copied to the others' as one block.
  struct Block {
    SlotMask recipients = 0;
    Family family = Family::ipv4;
    std::size_t start = 0;
    std::size_t fullest_before = 0;
    std::vector<std::uint32_t> next_hops;  // where they are, from the start
    OutputCounters counters;
  };
  // The route being announced, as one kind of recipient gets it.
  struct Encoding {
    ExportedRoute route;
    PrefixClass prefix_class{};
    Block block;
  };
  // Prefixes that wait to be put into messages.
  struct Run {
    Buffer nlri;
    Family family = Family::ipv4;
    SlotMask recipients = 0;
    std::size_t prefix_count = 0;
  };

  void start_route(OfferId offer, Family family);
  SlotMask encode_for(SlotMask targets, PrefixGroup& group);
  PrefixClass narrow_to_one_class(const ExportProfile& profile, PrefixGroup& group);
  void flush_announcements();
  void write_messages(Encoding& encoding, SlotMask recipients);
  void share(Block& block);
  void flush_withdrawals();

  Table& table_;
  const Recipients& recipients_;
  Deliveries& deliveries_;

  OfferId offer_ = OfferId::none;
  SlotMask audience_ = 0;
  SlotMask encoded_ = 0;  // the kinds whose encoding is that of offer_
  std::vector<Encoding> encodings_;
  Attributes unfiltered_;
  Run announcing_;

  Run withdrawing_;
  std::vector<PerFamily<Buffer>> withdrawn_;  // by position
  SlotMask has_withdrawn_ = 0;
  std::size_t withdrawn_bytes_ = 0;

  std::size_t fullest_ = 0;
};

}  // namespace kestrel
