#pragma once

#include <random>

#include "core/decision/installer.hpp"
#include "core/order/gates.hpp"
#include "core/output/blames.hpp"
#include "core/output/hunts.hpp"
#include "core/output/questions.hpp"

namespace kestrel {

inline bool leaves_by(Offer route, Asn neighbor) {
  const Offer::Words path = route.attributes().path();
  return !path.empty() && Asn{path.front()} == neighbor;
}

// When a backup may be announced. Withdrawals alone clear a dead route from the mesh; only
// announcements of backups that are dead too set it exploring.
//
// - After bad news a row is *held* until its new path is vouched for (questions.hpp).
// - If the old route still works, and leaving it would take it from a neighbor, it *stays*
//   installed meanwhile, unless its new path would take it from a neighbor too.
// - A prefix that returns by a worse way than the rest of its catalog waits briefly for that way.
// - Routers that stay for each other leave in turn. So does a row that has just fallen back.
// - A row that keeps falling back on one route waits for a random time, which thins a crowd.
// - A row that is being hunted (hunts.hpp) trusts no new route, and is withdrawn while it is held.
class Holds : private RowFollower {
 public:
  enum class Cause : std::uint8_t { none, loss, worse_route, hunt };

  // Whether some recipient may not have the first route, but both of the others.
  using LeavesOut = std::function<bool(OfferId, OfferId, OfferId)>;

  // `released(row)` hears of a hold that ends without a decision.
  Holds(Table& table, Installer& installer, const Gates& gates, std::uint64_t seed,
        Questions::Senders send, std::function<void(RowId)> released,
        std::function<bool(OfferId)> has_audience, LeavesOut leaves_out);

  void set_time(Instant now) { now_ = now; }
  void set_own_id(RouterId id) { own_id_ = id; }
  void note_round_trip(Duration worst) { worst_round_trip_ = worst; }

  // Call before the decisions are installed. It may put other routes in their place.
  void review(std::span<Decision> decisions);
  // Call when all is decided. Says when to call again.
  Instant run();
  // Ends the holds that a wave makes needless.
  void yield_to_wave();
  [[nodiscard]] const RowSet& active() const { return active_; }

  [[nodiscard]] Cause cause(RowId row) const {
    return active_.has(row) ? rows_[row].cause : Cause::none;
  }
  // The route that is to replace one that stays, if any.
  [[nodiscard]] OfferId stays_for(RowId row) const {
    return active_.has(row) && rows_[row].stay != Stay::no ? rows_[row].awaited : OfferId::none;
  }
  [[nodiscard]] HeldFor held_for(RowId row) const;
  [[nodiscard]] bool is_idle() const { return active_.empty() && !questions_.owes_answers(); }
  // Our own link to that network has failed.
  void blame(Asn asn) { blames_.accuse({asn}, Blames::memory, now_); }
  // About the route that the asker has from us for that prefix, or `PrefixIndex::absent` if none.
  void take_question(Questions::Party asker, PrefixId id, std::uint16_t distance,
                     bool removes_private_as);
  Blames& blames() { return blames_; }
  Questions& questions() { return questions_; }

 private:
  enum class Stay : std::uint8_t { no, waiting, vouched_for, timed_out };
  struct Hold {
    OfferId left = OfferId::none;     // the route that neighbors have
    OfferId awaited = OfferId::none;  // the one that they are to get
    std::uint16_t tick = 0;           // at which its timer ends
    Cause cause : 2 = Cause::none;
    Stay stay : 2 = Stay::no;
    bool is_asked : 1 = false;
    bool is_timed : 1 = false;
    bool is_blamed : 1 = false;   // the route left passed through the network to blame
    bool is_barring : 1 = false;  // it is held, and keeps back the answers about the route left
    std::uint8_t losses = 0;      // during this hold; of a stay, how often it was prolonged
    // These three outlast it. A false match only changes the length of a hold.
    std::uint16_t fallback = 0;
    std::uint8_t fallbacks = 0;
    std::uint8_t second = 0;  // of the latest
  };

  void fit(RowId end) override { rows_.grow_to(end); }
  void release_ids(RowId first, RowId end) override { rows_.release(first, end); }
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return !active_.has(row) && !active_.has(into);
  }

  void review(Decision& decision);
  void follow(Decision& decision);
  [[nodiscard]] Cause bad_news(const Decision& decision, OfferId successor) const;
  [[nodiscard]] bool would_break(OfferId working, OfferId best) const;
  [[nodiscard]] bool could_overtake(OfferId beaten, OfferId best) const;
  [[nodiscard]] bool could_flap(RowId row, OfferId beaten, OfferId best) const;
  [[nodiscard]] bool has_fallen_back_lately(const Hold& hold) const;
  void hold_if_early(const Decision& decision);
  [[nodiscard]] Duration length_of_stay(RowId row, OfferId working, OfferId best) const;
  [[nodiscard]] Duration wait_for_turn(RowId row, OfferId working, OfferId best,
                                       Duration most) const;
  void stay(RowId row, OfferId working, OfferId best);
  void hold(const Decision& decision, Cause cause);
  void bar_answers(Hold& hold);
  unsigned count_fallback(RowId row, OfferId backup);
  void keep_count(Hold& hold) const;
  void start_timer(RowId row, Duration length);
  void list_timer(RowId row);
  void stop_waiting(Hold& hold);
  void end(RowId row);
  void release(RowId row, Stay outcome);
  [[nodiscard]] Duration timer(unsigned losses) const;

  Table& table_;
  Installer& installer_;
  const Gates& gates_;
  Blames blames_;
  Questions questions_;
  Hunts hunts_{table_};
  std::function<void(RowId)> released_;
  std::function<bool(OfferId)> has_audience_;
  LeavesOut leaves_out_;
  ZeroedArray<Hold> rows_;
  RowSet active_;
  // By tick, as masks of 64 rows, so that losing a table takes little memory. Some have moved on.
  std::map<std::int64_t, std::vector<std::pair<RowId, std::uint64_t>>> timers_;
  std::minstd_rand dice_;
  double luck_ = 0;  // one throw serves a turn, so that rows with one fate move together
  Duration worst_round_trip_{};
  RouterId own_id_{};
  Instant now_;
};

}  // namespace kestrel
