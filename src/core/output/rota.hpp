#pragma once

#include "core/output/lane.hpp"

namespace kestrel {

// A lane for each source whose routes slow readers must be rid of. The lanes take turns, a round
// each, so one source's backlog cannot keep another's few routes past their deadline. Sending by
// the earliest deadline could: the backlog came first. Within a source's turn, its batches take
// turns (batches.hpp).
class Rota {
 public:
  // A recipient leaves one in `rounds` to whatever comes after this rota.
  Rota(Table& table, const Holdings& holdings, std::uint8_t rounds)
      : table_{table}, holdings_{holdings}, rounds_{rounds} {}

  void keep_open(std::size_t bytes);
  void shorten_worklists();
  void mark(Slot source, RowId row, SlotMask recipients, unsigned prefixes);
  // Forgets all others, and the lanes that are then empty. It also ends the batches.
  void keep_only(SlotMask recipients);

  // `serve(lane, recipients)` returns those that had room.
  template <typename Serve>
  void take_turns(SlotMask ready, const Serve& serve) {
    go_round(entries_, begin_round(ready), [&](std::size_t source, SlotMask due) {
      Entry& entry = entries_[source];
      return go_round(entry.batches, due, [&](std::size_t at, SlotMask those) {
        return serve(*entry.batches[at].lane, those);
      });
    });
  }

 private:
  struct Batch {
    std::unique_ptr<Lane> lane;
    std::uint64_t number = 0;  // in the order of their beginnings
    std::size_t size = 0;      // about the bytes that it takes
    std::size_t rows = 0;
    SlotMask have_had_a_turn = 0;  // in their present lap

    [[nodiscard]] SlotMask pending() const { return lane->pending(); }
    void absorb(Batch& other);
  };
  struct Entry {
    Slot source = local_slot;
    std::vector<Batch> batches{};
    bool is_last_open = false;
    SlotMask have_had_a_turn = 0;

    [[nodiscard]] SlotMask pending() const;
    void end_batch();
  };

  // Returns those that had room. It goes by index, since serving can split a row, and mark that.
  template <typename Takers, typename Serve>
  static SlotMask go_round(Takers& takers, SlotMask ready, const Serve& serve) {
    SlotMask all_served = 0;
    for (int lap = 0; lap < 2 && ready != 0; ++lap) {
      for (std::size_t at = 0; at < takers.size(); ++at) {
        const SlotMask due = ready & takers[at].pending() & ~takers[at].have_had_a_turn;
        if (due == 0) continue;
        const SlotMask served = serve(at, due);
        takers[at].have_had_a_turn |= served;
        all_served |= served;
        ready &= ~(due & takers[at].pending());
      }
      for (auto& taker : takers) taker.have_had_a_turn &= ~ready;
    }
    return all_served;
  }

  SlotMask begin_round(SlotMask ready);

  Table& table_;
  const Holdings& holdings_;
  std::vector<Entry> entries_;  // its room is reserved, so none moves while it is served
  std::uint64_t batches_begun_ = 0;
  std::size_t open_bytes_ = 0;
  std::uint8_t rounds_;
  std::array<std::uint8_t, bank_size> rounds_taken_{};
};

}  // namespace kestrel
