#pragma once

#include <map>

#include "core/output/blames.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// About as much as a socket should queue.
inline constexpr std::size_t bytes_in_a_round = 60'000;

// Some entries, numbered as in the list that a neighbor knows.
struct NamedSet {
  const EntrySet& entries;
  std::size_t size = 0;  // of the list
};

// Puts the records of docs/catalogs.md into messages, for one bank.
class CatalogWriter {
 public:
  CatalogWriter(const Recipients& recipients, SharedRound& round)
      : recipients_{recipients}, round_{round} {}

  // One without a set.
  void write(const Record& record, SlotMask recipients);
  // An ANNOUNCE or a WITHDRAW.
  void write(const Record& record, NamedSet set, SlotMask recipients);
  // One that leads the recipient's next round. It is dropped if thousands are owed already.
  void owe(const Record& record, unsigned position);
  [[nodiscard]] SlotMask owed() const { return owed_; }
  void remove_recipient(unsigned position);
  // Writes those. A new blame goes ahead of each recipient's next route by name, and at once to
  // those who have bad news coming, which may be in UPDATEs.
  void begin_round(const Blames& blames, Instant now, SlotMask ready, SlotMask with_bad_news);
  // Call before the recipients' buffers are flushed. Returns who has had a record since the last
  // call.
  SlotMask finish() { return std::exchange(open_, 0); }
  [[nodiscard]] std::size_t queued(unsigned position) const {
    return recipients_[position].out->size() + round_.size_for(position);
  }

 private:
  // The last in a recipient's buffer, by offsets.
  struct OpenMessage {
    std::size_t start = 0;
    std::size_t end = 0;
  };

  void write_blame(SlotMask among);
  void append(SlotMask recipients);

  const Recipients& recipients_;
  SharedRound& round_;
  std::array<OpenMessage, bank_size> messages_;
  SlotMask open_ = 0;
  Buffer record_;
  Record blame_;
  std::uint64_t blame_edition_ = 0;
  SlotMask owed_blame_ = 0;
  std::map<unsigned, std::vector<Record>> owed_records_;  // by position
  SlotMask owed_ = 0;
};

}  // namespace kestrel
