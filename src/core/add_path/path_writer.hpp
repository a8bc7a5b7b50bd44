#pragma once

#include <array>

#include "core/add_path/due_paths.hpp"
#include "core/output/shared_round.hpp"

namespace kestrel {

// Makes one recipient's UPDATEs. Nearby paths with the same attributes share a message.
class PathWriter {
 public:
  PathWriter(const PrefixIndex& prefixes, const Recipients& bank, unsigned position)
      : prefixes_{prefixes}, bank_{bank}, position_{position} {}

  // They may leave in another order, so finish() must come between two calls for one cell.
  void announce(PrefixId id, std::size_t cell, const DuePath& path);
  void withdraw(PrefixId id, std::size_t cell);
  void finish();

  // For a group's model, whose buffer is that of these messages and is emptied during a round.
  void note_next_hops_in(SharedMessages& messages) { shared_ = &messages; }
  void note_handed_over(std::size_t bytes) { handed_over_ += bytes; }
  void end_round() { handed_over_ = 0; }

  // About what the round would have after finish().
  [[nodiscard]] std::size_t size() const;

 private:
  struct Announcement {
    std::uint64_t digest = 0;
    Family family = Family::ipv4;
    bool has_our_next_hop = false;
    UpdateTemplate route;
    Buffer nlri;
  };

  [[nodiscard]] const Recipient& recipient() const { return bank_[position_]; }
  void append(PrefixId id, std::size_t cell, Buffer& nlri) const;
  void write(Announcement& announcement) const;

  const PrefixIndex& prefixes_;
  const Recipients& bank_;
  unsigned position_;
  std::array<Announcement, 8> open_;
  std::size_t opened_ = 0;
  PerFamily<Buffer> withdrawn_;
  SharedMessages* shared_ = nullptr;
  std::size_t handed_over_ = 0;
};

}  // namespace kestrel
