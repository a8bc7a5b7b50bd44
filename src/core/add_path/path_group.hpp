#pragma once

#include "core/add_path/path_sender.hpp"
#include "core/output/shared_rules.hpp"
#include "core/output/side_output.hpp"

namespace kestrel {

// Recipients of any banks, whose paths are chosen, recorded and encoded once: for a made-up
// recipient, the *model*.
//
// For each prefix, a member either *follows* the model or is *apart*. One that follows holds what
// the model holds, is owed what the model is owed, and gets the model's messages. Before the model
// is sent anything for a prefix, each member that may be due something else, or has no room, takes
// a copy of both and goes apart. It follows again once it is owed nothing and holds the same.
//
// So the model's profile decides only how much is shared, and never what a member gets.
class PathGroup final : private Riders {
 public:
  PathGroup(Table& table, Waits& waits, Ghosts& ghosts, const PathSender& founder);

  // Whether they would share most paths. `blanket_rules` are the sender's.
  [[nodiscard]] bool suits(const PathSender& sender, std::uint64_t blanket_rules) const;
  // It is apart wherever it holds other paths than the model, and is owed a look at those.
  void add(PathSender& sender, bool owes_end_of_rib);
  void remove(PathSender& member);
  [[nodiscard]] std::size_t size() const { return model_.members_; }
  PathSender& model() { return model_; }
  [[nodiscard]] const PathSender& model() const { return model_; }

  // For a handover, which then gives the member its own paths, begins it and calls resume().
  void enrol(PathSender& sender);
  void set_apart(PathSender& member, PrefixGroup ids);
  void resume(bool owes_end_of_rib);
  // The member takes over the model's record and backlog for these.
  void part(PathSender& member, PrefixGroup ids);
  // For those that may follow again.
  void reunite(PathSender& member, PrefixGroup ids);

  void follow(const PathNews& news);
  // Some member's profile, or any audience, has changed.
  void review();
  // Call after add(), remove() and review(), before anything is sent.
  void take_stock();
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const;

  [[nodiscard]] bool can_fill() const;
  [[nodiscard]] bool has_urgent_news() const { return model_.has_urgent_news(); }
  [[nodiscard]] bool is_settled() const { return !needs_review_ && model_.is_settled(); }
  // Call before the members' own rounds, which may take all of their room.
  void note_room();
  // Sends one round. Returns when to try again, if no socket need prompt that.
  Instant fill(const Sockets& sockets);

 private:
  // The members in one bank.
  struct Wing {
    explicit Wing(const Recipients& its_bank) : bank{its_bank} {}

    const Recipients& bank;
    std::array<PathSender*, bank_size> senders{};
    SlotMask members = 0;
    SlotMask strangers = 0;         // a reload has left them nothing in common with the model
    SlotMask with_other_rules = 0;  // than the model's
    SharedRules rules;              // theirs
    bool is_index_stale = true;
    SlotMask had_room = 0;  // at any time since the last whole round
    SlotMask ready = 0;     // for this round
    SlotMask riders = 0;    // for the open messages
    SlotMask next_riders = 0;
    SharedRound round{bank};
  };

  void expect(PrefixGroup ids) override;
  void board(PrefixGroup& ids, Queue queue) override;
  void conclude(const Outcome& outcome, Queue queue) override;
  void alight() override;

  void choose_model();
  void index(Wing& wing) const;
  void part_the_unlike(RowId row, PrefixGroup ids);
  [[nodiscard]] bool has_room(const PathSender& member) const;
  [[nodiscard]] Instant end_of_patience();
  void send_round(bool is_whole, const Sockets& sockets);
  Wing& wing_of(const PathSender& member);
  [[nodiscard]] std::span<PathSender* const> apart_in(PageId page) const;
  void for_each_member(const auto& visit) const;

  const Table& table_;
  const Waits& waits_;
  Recipients models_bank_;
  Buffer models_buffer_;  // it stays empty, since all goes into the round
  SharedRound models_round_{models_bank_};
  OutputCounters counters_;  // of that
  UpdateWriter writer_{table_, models_bank_, models_round_, 1};
  PathSender model_;
  SharedRules models_rules_;
  std::uint64_t blanket_rules_;

  std::vector<std::unique_ptr<Wing>> by_bank_;
  std::vector<Wing*> wings_;  // those that are not null
  boost::unordered_flat_map<PageId, std::vector<PathSender*>> apart_;
  std::vector<PathSender*> behind_;  // they have long missed every round
  bool needs_review_ = false;
  bool is_index_stale_ = true;
  bool has_had_room_ = false;  // at the last note_room()
  Instant waiting_since_ = never;
  Instant waits_until_{};
};

}  // namespace kestrel
