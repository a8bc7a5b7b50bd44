#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/add_path/due_paths.hpp"
#include "core/add_path/path_news.hpp"
#include "core/add_path/riders.hpp"
#include "core/add_path/swap_gate.hpp"
#include "core/output/update_writer.hpp"
#include "core/output/waits.hpp"
#include "core/selection/route.hpp"

namespace kestrel {

class PathGroup;

// Brings what one recipient holds into line with what it is due. For a member of a group, it has
// only the prefixes for which that is apart.
class PathSender {
 public:
  // For commands: a path that the recipient holds or is due.
  struct Report {
    PathIdentifier id = 0;
    std::optional<Route> route;  // nothing if it is about to be withdrawn
    Attributes attributes;
    bool is_held = false;  // it holds some path under this identifier
    bool is_up_to_date = false;
  };

  PathSender(Table& table, Waits& waits, Ghosts& ghosts, const Recipients& bank,
             UpdateWriter& writer, Slot slot, std::uint64_t seed);

  // Nothing is sent before this. Whatever the recipient holds already must be in held().
  void begin(bool owes_end_of_rib);
  [[nodiscard]] bool has_begun() const { return has_begun_; }
  void resend(Family family);
  // Queues so many more pages of what is to be sent again. A member needs its own record of each.
  void go_on_resending(std::size_t pages);
  [[nodiscard]] bool is_ready_to_resend() const {
    return !to_resend_.empty() && changes_.empty() && has_room();
  }

  void follow(const PathNews& news);
  // For a new policy.
  void review();
  void begin_turn(bool is_walking);
  // While a failed source is being swept, stranded prefixes are withdrawn ahead of all else.
  void begin_rescue();
  void end_rescue() { rescued_pages_.reset(); }
  [[nodiscard]] bool is_rescuing() const { return rescued_pages_.has_value(); }

  [[nodiscard]] bool can_fill() const;
  // Call when its socket has not taken all of a ride. Rides could else fill its every round, while
  // more urgent news waits.
  void need_own_round() { needs_own_round_ = true; }

  [[nodiscard]] bool has_urgent_news() const {
    return is_rescuing() || !losses_.empty() || !changes_.empty();
  }
  [[nodiscard]] bool is_settled() const {
    return has_begun_ && !has_urgent_news() && additions_.empty() && to_resend_.empty() &&
           !owes_end_of_rib_;
  }
  [[nodiscard]] bool owes_end_of_rib() const { return owes_end_of_rib_; }
  // In prefixes.
  [[nodiscard]] std::size_t backlog() const;
  // Those that are due come first, from the best down.
  [[nodiscard]] std::vector<Report> report(PrefixId id) const;

  // These include what a member holds as its group's model does.
  [[nodiscard]] std::size_t count() const;
  [[nodiscard]] const HeldPaths& record_of(PrefixId id) const;
  [[nodiscard]] bool holds(PrefixId id) const { return record_of(id).has_any(id); }

  // This does not.
  HeldPaths& own_record() { return held_; }
  [[nodiscard]] const HeldPaths& own_record() const { return held_; }
  DuePaths& due() { return due_; }
  [[nodiscard]] PathGroup* group() const { return group_; }
  // As they were when it began.
  [[nodiscard]] std::uint64_t blanket_rules() const { return blanket_rules_; }
  [[nodiscard]] const PrefixSet& apart() const { return apart_; }
  [[nodiscard]] const Recipient& recipient() const { return bank_[position_of(slot_)]; }

 private:
  friend class Party;
  friend class PathGroup;

  enum class Pace : std::uint8_t {
    go,
    wait,                // and a dead path stays, if the recipient has no stand-in
    wait_past_deadline,  // and no dead path stays
    hunted,              // no path stays that is not due
  };
  using Queue = Riders::Queue;
  using Outcome = Riders::Outcome;

  // Of the page's prefixes, those that it serves itself.
  [[nodiscard]] PrefixMask own_in(PageId page) const;
  [[nodiscard]] PrefixMask owed_in(PageId page) const;
  void take_over(const PathSender& model, PrefixGroup ids);
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] bool has_lone_news() const;
  [[nodiscard]] bool is_end_of_rib_due() const;
  // A round has these three parts, or only its lone news.
  void send_urgent_news(const effort::Meter& meter, Riders& riders);
  void send_additions(const effort::Meter& meter, Riders& riders);
  void send_end_of_rib();
  void send_lone_news(Riders& riders);

  void outdate(PrefixGroup ids, Staleness staleness = {});
  void wake(PrefixGroup ids, Staleness staleness);
  void outdate_all();
  void rescue(PageId& page, const effort::Meter& meter);
  [[nodiscard]] effort::Steps most_steps() const;
  [[nodiscard]] bool is_full(const effort::Meter& round, unsigned quarters = 4) const;
  [[nodiscard]] bool takes_one_path() const;
  [[nodiscard]] bool may_add_from(Queue queue) const;
  [[nodiscard]] bool waits_among_additions(Cell old, Cell due, Queue queue) const;
  void serve(Queue queue, const effort::Meter& meter, Riders& riders);
  void serve_lone(Queue queue, Riders& riders);
  bool serve(PrefixGroup ids, Queue queue, Riders& riders, const auto& is_over);
  void send_some(PrefixGroup ids, Queue queue, Outcome& outcome);
  bool prune(PrefixGroup ids, RowId row, Waits::Verdict verdict, Outcome& outcome);
  [[nodiscard]] bool has_only_losses(PrefixGroup ids) const;
  void conclude(const Outcome& outcome, Queue queue);
  [[nodiscard]] Pace pace_of(RowId row, Waits::Verdict verdict) const;
  void send(PrefixGroup ids, RowId row, std::span<const DuePath> due, Pace pace, Queue queue,
            Outcome& outcome);
  void drop_surplus(PrefixGroup ids, RowId row, std::span<const std::size_t> cells, Pace pace,
                    std::size_t most);
  void put(PrefixGroup ids, std::size_t cell, const DuePath& path);
  [[nodiscard]] bool has_stand_in(PrefixId id, RowId row, std::size_t cell, Reach least) const;
  // Returns whether a dead path stays.
  bool await_successor(PrefixGroup ids, RowId row, std::size_t cell, Pace pace, bool is_needed);
  void withdraw(PrefixGroup ids, std::size_t cell);
  [[nodiscard]] PathIdentifier identifier(PageId page, std::size_t cell) const;
  [[nodiscard]] const HeldPaths* models_record() const;

  const Table& table_;
  Waits& waits_;
  const Recipients& bank_;
  Slot slot_;
  HeldPaths held_;
  mutable DuePaths due_;  // it keeps only scratch
  UpdateWriter& writer_;
  SlotMask addressees_ = mask_of(slot_);  // itself, and its riders in the bank
  std::size_t round_began_at_ = 0;        // of what that has written
  std::size_t members_ = 0;               // if it is a model
  std::uint64_t blanket_rules_ = 0;
  PathGroup* group_ = nullptr;
  PrefixSet apart_;
  Instant missing_since_ = never;  // its group's rounds

  PrefixRota losses_;
  PrefixRota changes_;
  PrefixRota additions_;  // prefixes for which it holds nothing, or too few paths
  SwapGate gate_{losses_, changes_, additions_};
  PrefixQueue to_resend_;
  PerFamily<std::optional<NextHop>> next_hop_;  // that it was last sent
  std::optional<PageId> rescued_pages_;
  PrefixSet waiting_;
  PrefixSet waiting_losses_;  // of those
  PrefixSet before_end_of_rib_;
  Instant behind_since_ = never;  // with the losses
  bool needs_own_round_ = false;
  bool has_begun_ = false;
  bool owes_end_of_rib_ = false;
};

}  // namespace kestrel
