#pragma once

#include "core/output/shared_rules.hpp"

namespace kestrel {

// Whole messages for several recipients, and the places where each gets a value of its own.
struct SharedMessages {
  struct TagPlace {
    std::size_t at = 0;
    const TagColumn* column = nullptr;
  };

  // Both are for the messages from `start` on, which must have the same attributes.
  void note_next_hops(std::size_t start, Family family, std::size_t offset);
  void note_tags(std::size_t start, const OwnTags& own) {
    if (!own.empty()) find_tags(start, own);
  }
  void append(const SharedMessages& more);
  // Appends those from `start` to `end`, as the recipient at `position` is to get them.
  void copy(std::size_t start, std::size_t end, const Recipients& bank, unsigned position,
            Buffer& out) const;
  void clear();

  Buffer bytes;
  PerFamily<std::vector<std::uint32_t>> next_hops;  // where ours are
  std::vector<TagPlace> tags;

 private:
  [[nodiscard]] std::size_t end_of(std::size_t message) const {
    return message + load_big_u16(bytes.bytes().data() + message + marker_size);
  }
  void find_tags(std::size_t start, const OwnTags& own);
};

// What one round has for many of a bank's recipients. Each message is stored once, with those that
// it is for, and whichever thread writes to a recipient's socket makes that recipient's copy.
//
// These bytes follow a recipient's own. So call move_for() before adding to those.
class SharedRound {
 public:
  explicit SharedRound(const Recipients& bank) : bank_{bank} {}

  void add(const SharedMessages& messages, SlotMask recipients);
  [[nodiscard]] const SharedMessages& messages() const { return messages_; }
  // Those who have any bytes in it, and how many.
  [[nodiscard]] SlotMask addressed() const { return addressed_; }
  [[nodiscard]] std::size_t size_for(unsigned position) const { return sizes_[position]; }
  // Appends them. Any number of threads may do so at once.
  void copy_for(unsigned position, Buffer& out) const;
  // They leave the round for the recipient's own buffer.
  void move_for(unsigned position);
  void end(bool keeps_buffers);

 private:
  struct Piece {
    SlotMask recipients = 0;
    std::size_t size = 0;
  };

  const Recipients& bank_;
  SharedMessages messages_;
  std::vector<Piece> pieces_;
  std::array<std::size_t, bank_size> sizes_{};
  SlotMask addressed_ = 0;
};

}  // namespace kestrel
