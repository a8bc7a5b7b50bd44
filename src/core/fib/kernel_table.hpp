#pragma once

#include <array>
#include <deque>
#include <functional>
#include <string>

#include "core/config/config.hpp"
#include "core/decision/table_observer.hpp"
#include "core/fib/backlog.hpp"
#include "core/fib/nexthop_pool.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Keeps the kernel's routes in step with the table, and says which prefixes may be announced.
// It does no I/O: batches are pulled from it, built from what is installed at that moment, and
// their outcomes are handed back in order.
class KernelTable : public TableObserver {
 public:
  struct Events {
    std::function<void(PrefixGroup, Standing)> standing;  // called only by advance()
    std::function<void(Slot)> resolution_changed;         // its offers must be judged again
    std::function<void(const std::string&)> log;
  };
  struct Counts {
    std::size_t routes = 0;   // that the kernel has taken
    std::size_t behind = 0;   // that it has not
    std::size_t refused = 0;  // of those
  };

  KernelTable(const Table& table, const NetworkView& view, const FibConfig& config, Events events);

  // Prefixes that the kernel does not yet forward as the installed route says: announce none.
  [[nodiscard]] PrefixMask behind(PageId page) const { return at(page).behind; }
  // Those of them that it has refused or kept waiting too long: withdraw them.
  [[nodiscard]] PrefixMask failing(PageId page) const { return at(page).failing; }

  void source_up(Slot source, const SessionConfig& neighbor);
  // Moves traffic to the backups with the next batch, ahead of all work on single routes.
  void source_lost(Slot source);
  // The same for as long as the suspicion lasts. The source's next hops go on resolving meanwhile.
  void source_suspect(Slot source, bool is_suspect);
  bool resolves(Slot source, const Attributes& route);

  void network_changed();
  void carrier_lost(unsigned interface);
  void nexthop_removed(NexthopId id);
  void route_disturbed(const Prefix& prefix);
  void doubt_everything();

  // Does a slice of work, reports the standings that have changed, and says when to call again.
  // Call it between changing the table and announcing from it.
  Instant advance(Instant now);
  // Empty if there is nothing to do, or if the kernel has enough to be going on with.
  KernelBatch take_batch();
  void finish_batch(const KernelOutcome& outcome);

  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] Counts counts(std::size_t installed) const;

  void route_changed(const RouteChange& change) override;
  void offer_changed(Slot source, PrefixGroup group, RowIndex row) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override;

 private:
  struct Page {
    PrefixMask stale = 0;      // in the backlog, or bound for it once it is no longer in flight
    PrefixMask in_flight = 0;  // `paths` has what was asked for
    PrefixMask behind = 0;
    PrefixMask aging = 0;  // behind since before the last tick
    PrefixMask failing = 0;
    PrefixMask refused = 0;
    PrefixMask resting = 0;   // refused, and kept out of the kernel until the next retry
    PrefixMask doubtful = 0;  // the kernel may not hold what `paths` says
    std::array<PathId, page_size> paths{};
    bool has_news = false;  // `behind` or `failing` has changed
  };
  struct Write {
    PrefixId id = 0;
    PathId before = PathId::none;  // stays retained until the outcome is known
    std::size_t request = 0;       // the one that decides it
    bool awaits_retry = false;
  };
  struct Flight {
    std::vector<NexthopRequest> nexthops;
    std::vector<Write> writes;
  };

  [[nodiscard]] const Page& at(PageId page) const;
  Page& grow_to(PageId page);
  OfferedHop next_hop_of(OfferId offer);
  void assess(PrefixGroup group);
  void assess_row(PrefixGroup group, RowIndex row);
  void catch_up(PrefixGroup group);
  void note_news(PageId page);
  void report_standings();
  void reassess_all();
  void tick(Instant now);

  [[nodiscard]] bool has_room() const;
  std::optional<PathId> wanted_path(PageId page, RowIndex row);
  void write_row(PrefixGroup group, RowIndex row, KernelBatch& batch, Flight& flight);
  void request(const Prefix& prefix, PathId before, PathId after, bool doubtful,
               std::vector<RouteRequest>& requests) const;
  void undo(Write& write, int error);
  void log_refusal(const std::string& what, int error);

  const Table& table_;
  const NetworkView& view_;
  FibConfig config_;
  Events events_;
  Resolver resolver_;
  NexthopPool pool_;
  std::deque<Page> pages_;
  std::vector<PageId> pages_with_news_;
  Backlog backlog_;
  std::deque<Flight> flights_;
  Attributes unpacked_;

  PageWalk walk_;
  unsigned walks_owed_ = 0;
  bool wants_ticks_ = false;
  Instant tick_at_ = never;
  Instant retry_at_ = never;
  Duration retry_interval_{};
  bool may_log_ = true;  // once a retry, however many routes are refused
};

}  // namespace kestrel
