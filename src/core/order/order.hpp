#pragma once

#include <array>
#include <limits>
#include <optional>
#include <vector>

#include "core/base/identity.hpp"
#include "core/base/time.hpp"
#include "core/table/ids.hpp"
#include "core/wire/marker.hpp"

namespace kestrel {

// Which stages of a wave are open, and what each neighbor must be told of that. It knows no route.
//
// Routes go up to providers, across one peering and down to customers, and those edges have no
// cycle. So after a large change a router waits until all who come before it are done, and then
// announces once. README.md has the invariants.
class Order {
 public:
  struct Sizes {
    std::size_t large = 2048;  // a change of so many rows within about a second is large
    // A first table costs the whole mesh work for each prefix, and seldom comes alone.
    std::size_t large_first_table = 256;
    // A wave may take so many, so large changes start one only once they have kept coming for as
    // long. A repair that is over by then has gone faster without (journal/ordered-repair.md).
    unsigned round_trips = 100;
    unsigned stretch = 1;  // of the patience for a neighbor
    Duration longest_wait = Seconds{10};
    bool is_packed = false;
    // A wave takes every change along, whatever its cause. A row that left it would cost each later
    // router a turn and a hold, and a few such rows start another (journal/leaks-from-a-wave.md).
    bool sweeps = false;

    // There a router decides few rows in a second, and is seconds late with each step. Round trips
    // no longer count, but each small table that goes alone costs every router a turn.
    static constexpr Sizes on_a_packed_host() {
      return {.large = 64, .large_first_table = 0, .round_trips = 0, .is_packed = true};
    }
    // There the routers before us are waiting for a core. A wave that is given up half way costs
    // more than none (journal/waves-under-overload.md).
    [[nodiscard]] constexpr Sizes under_overload() const {
      return {large, large_first_table, round_trips, 10, Seconds{45}, is_packed, is_packed};
    }
  };
  struct Transfer {
    std::size_t rows = 0;
    std::size_t prefixes = 0;

    void add(std::size_t prefixes_of_a_row) {
      ++rows;
      prefixes += prefixes_of_a_row;
    }
  };
  // Some changed rows that no wave has brought. They have one cause.
  struct Change {
    std::size_t rows = 0;
    Stage first = Stage::done;  // that may have news of them
    bool has_losses = false;
  };

  // A change's cause is a neighbor, or one of these, which many neighbors may have in common.
  static constexpr Slot failed_links = local_slot;
  static constexpr Slot good_news = std::numeric_limits<Slot>::max();

  void set_sizes(Sizes sizes) { sizes_ = sizes; }
  [[nodiscard]] const Sizes& sizes() const { return sizes_; }
  void set_time(Instant now) { now_ = now; }
  void note_round_trip(Duration worst) { worst_round_trip_ = worst; }

  // For each session. The relationship is left out if it has no markers.
  void add(Slot slot, std::optional<Relationship> relationship);
  void remove(Slot slot);
  // Nobody waits for a neighbor whose link is suspect.
  void set_reachable(Slot slot, bool is_reachable);
  // A router that abstains waits for nobody, and is never busy.
  void set_abstains(bool abstains);

  void hear(Slot slot, Marker marker);
  // The neighbor has sent something.
  void note_input(Slot slot, std::size_t bytes);
  // Returns whether the rows belong to a wave that begins here.
  bool starts_wave(Slot cause, Change change);
  // The neighbor is to be sent the whole table.
  void begin_transfer(Slot slot, Transfer transfer);
  // Call in each turn. No stage opens unless all input `is_decided`. Says when to call again.
  Instant run(bool is_decided);

  // The first stage whose routes must wait.
  [[nodiscard]] Stage closed() const { return closed_; }
  [[nodiscard]] bool is_waiting() const { return closed_ != Stage::done; }
  [[nodiscard]] Instant last_waited() const { return waited_at_; }
  // It is waiting, or has yet to tell somebody that it is done.
  [[nodiscard]] bool is_in_wave() const { return is_in_wave_; }
  // When it is done, it has withdrawn all that it knows to be dead.
  [[nodiscard]] bool takes_part(Slot slot) const {
    return slot < parties_.size() && parties_[slot].has_place() && !parties_[slot].heard.abstains;
  }
  // It is busy, and we have ceased to wait for it.
  [[nodiscard]] bool has_given_up_on(Slot slot) const {
    return is_busy(slot) && now_ >= end_of_wait(slot);
  }
  // The routes that it sends now belong to a wave, for whose end we wait.
  [[nodiscard]] bool sends_wave(Slot slot) const {
    return is_busy(slot) && !parties_[slot].heard.is_outside && !has_given_up_on(slot);
  }
  // The new routes that it is sent now are a table so large as to be a wave.
  [[nodiscard]] bool is_sent_a_table(Slot slot) const { return parties_.at(slot).is_sent_a_table; }
  [[nodiscard]] bool is_busy(Slot slot) const {
    return slot < parties_.size() && parties_[slot].heard.stage != Stage::done;
  }

  // While this is false, no marker is due to anybody.
  [[nodiscard]] bool may_owe_markers() const { return may_owe_markers_; }
  // While the table or the kernel has news of the wave in store, no stage is finished.
  void set_has_news_in_store(bool has_any) { has_news_in_store_ = has_any; }
  // What must go ahead of a round, and what must follow it. `is_behind` says that routes which are
  // free to go have yet to be written for that neighbor.
  std::optional<Marker> before_round(Slot slot, bool is_behind);
  std::optional<Marker> after_round(Slot slot, bool is_behind);
  // The last that it was sent, unless that was "done".
  [[nodiscard]] std::optional<Marker> told_busy(Slot slot) const;

  // For a handover. The new router goes on where this one is.
  struct Exchange {
    Marker heard;
    Marker told;
    Duration waited{};  // as far as that still counts against the neighbor

    void carry(auto& archive) {
      archive("heard", heard);
      archive("told", told);
      archive("waited", waited);
    }
  };
  [[nodiscard]] Exchange exchange_with(Slot slot) const;
  void take_over(Slot slot, Exchange exchange);
  // Call once the table is loaded, which is no news to anybody.
  void forget_changes();

  [[nodiscard]] std::uint64_t waves() const { return waves_; }
  // How often a wait has ended without "done".
  [[nodiscard]] std::uint64_t give_ups() const { return give_ups_; }

 private:
  static constexpr Duration most_patience = Seconds{1};

  // How long we will yet wait for somebody. It runs down while we do, and slowly returns.
  class Patience {
   public:
    void spend(Duration time);
    void rest(Duration time);
    [[nodiscard]] Duration left() const { return most_patience - spent_; }

   private:
    Duration spent_{};
  };
  // Counts rows, and forgets `limit` of them in a second.
  class Tally {
   public:
    // Returns whether the count is then within the limit.
    bool add(std::size_t rows, std::size_t limit, Instant now);

   private:
    Instant empty_at_;
  };
  // The recent changes that have one cause.
  struct Surge {
    Tally rows;
    bool is_gathered = false;  // for a wave that begins here
  };
  struct Party {
    std::optional<Relationship> relationship;  // nothing without markers
    Marker heard;
    Marker told;
    Stage lowest = Stage::done;  // that has been closed since it was last up to date
    bool was_busy = false;       // in this turn
    bool is_up = false;
    bool has_had_table = false;  // in any session
    bool is_reachable = true;
    bool is_awaited = false;
    bool is_given_up = false;  // until it says "done"
    bool is_sent_a_table = false;
    Surge surge;
    Patience patience;
    Instant changed_at;  // when it last became busy or done
    Instant busy_since;  // when it last became busy

    [[nodiscard]] bool has_place() const;
    [[nodiscard]] bool is_colleague() const { return relationship == Relationship::internal; }
  };
  // What a neighbor's input gains the others.
  struct Excuse {
    Slot slot = local_slot;
    Instant until = Instant::min();
  };

  [[nodiscard]] Stage closed_by(const Party& party) const;
  [[nodiscard]] Stage closed_for(const Party& party) const;
  [[nodiscard]] Instant charged_from(Slot slot) const;
  [[nodiscard]] Instant end_of_wait(Slot slot) const;
  void charge(Slot slot);
  void count_hops(const Party& party);
  [[nodiscard]] bool prolong_spell();
  [[nodiscard]] bool would_anyone_wait(Stage stage) const;
  Instant review_gathering();
  [[nodiscard]] bool owes_done() const;
  void review_debts();
  void close(Stage stage, Stage from_outside);
  [[nodiscard]] Stage as_seen_by(const Party& party, Stage stage) const;
  [[nodiscard]] Marker marker_for(Stage stage) const;

  Sizes sizes_;
  Duration worst_round_trip_{};
  std::vector<Party> parties_;  // by slot
  Stage closed_ = Stage::done;
  Stage closed_from_outside_ = Stage::done;  // by others than colleagues
  std::uint8_t hops_up_ = 0;
  std::uint8_t hops_down_ = 0;
  bool has_news_in_store_ = false;
  bool has_losses_ = false;
  bool abstains_ = false;
  bool is_in_wave_ = false;
  Instant waited_at_ = Instant::min();
  Instant waiting_since_;  // with no gap worth the name
  Instant closed_at_;      // for the first time since we told everyone "done"
  Instant rests_until_ = Instant::min();
  bool may_owe_markers_ = false;
  // The longest, and the longest by another neighbor.
  std::array<Excuse, 2> excuses_;

  Surge good_news_;
  // A time in which large changes keep coming.
  Instant spell_began_;
  Instant spell_ends_ = Instant::min();
  // A wave that begins here waits for the rest of its cause.
  Stage gathering_ = Stage::done;
  Instant gathering_until_;
  Instant gathered_at_;
  Patience own_patience_;

  std::uint64_t waves_ = 0;
  std::uint64_t give_ups_ = 0;
  Instant last_run_;
  Instant now_;
};

}  // namespace kestrel
