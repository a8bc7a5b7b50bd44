#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/decision/table_observer.hpp"
#include "core/output/blames.hpp"
#include "core/output/pacer.hpp"
#include "core/output/questions.hpp"
#include "core/output/returns.hpp"
#include "core/output/stale_routes.hpp"
#include "core/output/storm.hpp"

namespace kestrel {

// When a backup may be announced. Withdrawals alone clear a dead route from the mesh; only
// announcements of backups that are dead too set it exploring.
//
// So after bad news a row is *held*, unless its new route avoids the network that is to blame. We
// ask the route's source whether it works, which asks its own, up to the origin. A dead path never
// answers: it is withdrawn. For a source that cannot be asked, a timer stands in.
class Holds {
 public:
  // `released(row, cause)` hears of a hold that ends without a change of route.
  Holds(Table& table, const StaleRoutes& stale_routes, Questions::Send send,
        std::function<void(RowRef, Hold::Cause)> released)
      : table_{table},
        stale_routes_{stale_routes},
        questions_{table, std::move(send)},
        released_{std::move(released)} {}

  void set_own_id(RouterId id) { own_id_ = id; }
  void set_time(Instant now) {
    blames_.set_time(now_ = now);
    meshed_.reset();
  }
  void route_changed(const RouteChange& change) {
    const bool is_plain = table_.catalogs.size() == 0;
    const Hold hold = table_.page(change.group.page).hold(change.row);
    if (hold.is_open()) pacer_.note_change();
    if (change.lost) {
      follow_loss(change);
    } else if (is_detour(change)) {
      hold_detour(change);
    } else if (hold.stage != Hold::Stage::none || !is_plain) {
      follow_replacement(change);
    }
    if (!cut_until_.empty()) follow_cut(change);
  }

  void set_crowded(bool is_crowded) { is_crowded_ = is_crowded; }
  [[nodiscard]] Storm& storm() { return storm_; }
  [[nodiscard]] const Storm& storm() const { return storm_; }
  // A storm has just begun on a crowded host. What we announce would take a processor from the
  // routers that have a deadline to keep.
  [[nodiscard]] bool is_making_way() const { return is_crowded_ && storm_.is_young(now_); }
  // That, or the router is behind with its input and a link has failed lately: one of ours, or one
  // that a neighbor blames.
  [[nodiscard]] bool is_swamped() const;
  // Our link to that source has failed, or may have.
  void note_cut(const Source& source) { cut_until_[source.asn] = now_ + source.grace; }
  // Whether the route came by a link of ours that has failed, or probably by one like it.
  [[nodiscard]] bool is_cut_off(OfferId offer) const;

  void take_blame(Blame blame);
  void take_withdrawal(CatalogId catalog, Blame blame) {
    blames_.note_loss(catalog, blame.asn != Asn{});
  }
  void take_announcement(CatalogId catalog, Blame blame) {
    blames_.note_new_routes(catalog, blame.asn != Asn{});
  }
  // It counts once the turn's routes are decided.
  void take_answer(Slot source, CatalogId catalog, const Record& record);
  [[nodiscard]] Questions& questions() { return questions_; }

  // A neighbor must lose its old route now. The backup is better than none.
  void end_at_deadline(RowRef row) {
    if (table_.page(row.page).hold(row.row).stage == Hold::Stage::asked) release(row);
  }

  // Whether a detour has begun since the last call.
  bool take_new_detour() { return std::exchange(has_new_detour_, false); }

  // Call when all routes are decided. It may split rows.
  void run(Instant now);

  [[nodiscard]] Pacer& pacer() { return pacer_; }
  [[nodiscard]] const Pacer& pacer() const { return pacer_; }
  [[nodiscard]] const Blames& blames() const { return blames_; }

 private:
  void follow_cut(const RouteChange& change);
  void follow_loss(const RouteChange& change);
  [[nodiscard]] bool is_backup_mutual(const RouteChange& change) const;
  [[nodiscard]] bool is_detour(const RouteChange& change);
  [[nodiscard]] bool is_withdrawn_inside(const RouteChange& change);
  std::optional<Hold::Stage> take_turn(const RouteChange& change, bool has_crossed);
  [[nodiscard]] bool is_first(OfferId rival) const;
  [[nodiscard]] bool wins_toss(unsigned round, bool has_route) const;
  void hold_detour(const RouteChange& change, bool is_doubted = false);
  [[nodiscard]] const Source& source_of(OfferId offer) const {
    return table_.sources[table_.offers[offer].source()];
  }
  void follow_replacement(const RouteChange& change);
  [[nodiscard]] bool is_doubtful_fallback(const RouteChange& change) const;
  [[nodiscard]] bool is_early(RowRef row) const;
  void hold_named(RowRef row, Hold::Cause cause, bool is_blamed, bool may_ask = true);
  void hold_on_timer(RowRef row, Hold::Cause cause);
  void keep_back(RowRef row, Hold::Stage stage, Hold::Cause cause);
  void confirm(RowRef row);
  void release(RowRef row);
  [[nodiscard]] bool can_ask_about(RowRef row) const;
  void ask_about(RowRef row);
  void end_stage(RowRef row);
  Questions::Reply reply(Slot asker, RowRef row, bool is_new);

  Table& table_;
  const StaleRoutes& stale_routes_;
  Pacer pacer_;
  Blames blames_;
  Storm storm_;
  Returns returns_;
  Questions questions_;
  std::function<void(RowRef, Hold::Cause)> released_;
  RouterId own_id_{};
  std::map<Asn, Instant> cut_until_;  // the networks to which links have failed lately
  Instant troubled_until_;            // by an installed route that such a link carried
  // The internal neighbors that are no clients of ours, found at most once in a turn.
  std::optional<std::vector<Slot>> meshed_;
  bool is_crowded_ = false;
  bool has_new_detour_ = false;
  Instant now_;
};

}  // namespace kestrel
