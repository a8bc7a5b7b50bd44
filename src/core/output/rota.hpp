#pragma once

#include "core/output/lane.hpp"

namespace kestrel {

// A lane for each source whose routes slow readers must be rid of. The lanes take turns, a round
// each, so one source's backlog cannot keep another's few routes past their deadline. Sending by
// the earliest deadline could: the backlog came first.
class Rota {
 public:
  // A recipient leaves one in `rounds` to whatever comes after this rota.
  Rota(Table& table, const Holdings& holdings, std::uint8_t rounds)
      : table_{table}, holdings_{holdings}, rounds_{rounds} {}

  void keep_open(std::size_t bytes);
  void shorten_worklists();
  void mark(Slot source, RowId row, SlotMask recipients);
  // Forgets all others, and the lanes that are then empty.
  void keep_only(SlotMask recipients);

  // `serve(lane, recipients)` returns those that had room.
  template <typename Serve>
  void take_turns(SlotMask ready, const Serve& serve) {
    ready = begin_round(ready);
    for (int lap = 0; lap < 2 && ready != 0; ++lap) {
      // NOLINTNEXTLINE(modernize-loop-convert): serving can split a row, which can add an entry
      for (std::size_t at = 0; at < entries_.size(); ++at) {
        Lane& lane = *entries_[at].lane;
        const SlotMask due = ready & lane.pending() & ~entries_[at].have_had_a_turn;
        if (due == 0) continue;
        const SlotMask served = serve(lane, due);
        entries_[at].have_had_a_turn |= served;
        ready &= ~(due & lane.pending());
      }
      for (Entry& entry : entries_) entry.have_had_a_turn &= ~ready;
    }
  }

 private:
  struct Entry {
    Slot source = local_slot;
    std::unique_ptr<Lane> lane;
    SlotMask have_had_a_turn = 0;  // in their present lap
  };

  SlotMask begin_round(SlotMask ready);

  Table& table_;
  const Holdings& holdings_;
  std::vector<Entry> entries_;
  std::size_t open_bytes_ = 0;
  std::uint8_t rounds_;
  std::array<std::uint8_t, bank_size> rounds_taken_{};
};

}  // namespace kestrel
