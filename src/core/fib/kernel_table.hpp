#pragma once

#include <array>
#include <deque>
#include <functional>
#include <string>

#include "core/config/config.hpp"
#include "core/decision/table_observer.hpp"
#include "core/fib/backlog.hpp"
#include "core/fib/branches.hpp"
#include "core/fib/caller_routes.hpp"
#include "core/fib/inheritance.hpp"
#include "core/fib/install_rules.hpp"
#include "core/fib/latches.hpp"
#include "core/fib/nexthop_pool.hpp"
#include "core/fib/own_links.hpp"
#include "core/fib/own_prefixes.hpp"
#include "core/policy/guarded_prefixes.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {

// Keeps the kernel's routes in step with the table, and says which prefixes may be announced.
// It does no I/O: batches are pulled from it, built from what is installed at that moment, and
// their outcomes are handed back in order.
//
// A prefix whose kernel route differs from the installed one is *behind*: neighbors keep what they
// have, and get the new route once the kernel has it. How long they may wait is the Exporter's
// business. A prefix that the kernel refuses is *failing*, and is withdrawn at once.
// A route that would cut a neighbor off is *barred*: it stays behind until import has rejected it.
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

  KernelTable(const Table& table, const NetworkView& view, FibConfig config, Events events);

  // Call before the first batch.
  void take_ids_from(NexthopRange range);
  // Call before any route is installed. An inherited one that forwards as the installed one does
  // counts as taken. Each is replaced in place, the wrong ones first.
  void adopt(std::unique_ptr<Inheritance> inheritance);
  // The inherited routes for whose prefixes the table has had none.
  [[nodiscard]] std::size_t leftovers() const {
    return inheritance_ ? inheritance_->leftovers() : 0;
  }
  // Call once the table is complete. The earlier run's objects go last.
  void drop_leftovers();
  // Whether the host reaches it through a gateway.
  [[nodiscard]] bool is_distant(const Address& neighbor) const {
    return own_links_.distant().contains(Prefix::host(neighbor));
  }
  // For a distant neighbor that fails to connect. No exemption can override an inherited route for
  // just its address, so that is corrected, or removed if no route of the host has its gateway.
  void distrust_inherited_way_to(const Address& neighbor);
  // The same, if that route leads to a gateway for which ARP or NDP has just failed.
  void gateway_unreachable(const Gateway& gateway);
  // Whether Linux has removed what the earlier run had from it, as it does when a link goes down.
  [[nodiscard]] bool has_lost_routes_of(const NeighborConfig& neighbor) const;
  template <typename Archive>
  void carry(Archive& archive) {
    resolver_.carry(archive);
    if (Archive::is_loading) neighbors_.usual_ways.clear();
    archive("usual way?", neighbors_.usual_ways);
    if (Archive::is_loading) survey_own_links();
  }
  // Until it is called again with false, an inherited route is left alone unless the table has
  // agreed with it at some time. It is probably better than a choice among half the offers.
  void defer_corrections(bool defers);
  // Whether or not their sessions are up. No route may take their traffic off their link.
  void set_neighbors(const std::vector<NeighborConfig>& neighbors, std::vector<Prefix> ranges,
                     std::vector<Endpoint> listening);
  // Whether, for the sake of these in place of those, other installed routes would be refused.
  [[nodiscard]] bool would_refuse_others(const std::vector<NeighborConfig>& neighbors) const;
  // The table, the protocol and the metric must be as before.
  void reconfigure(const FibConfig& config);
  // Until it is called again with false, every prefix is reported as behind.
  void postpone_announcements(bool postpones);

  // Returns what `Source::costs` should be.
  std::shared_ptr<const NextHopCosts> source_up(Slot source, const SessionConfig& neighbor);
  // In place of that, for a neighbor whose sources have outlived its graceful restart.
  void neighbor_returned(const Address& address) { resolver_.revive(address); }
  // `link` is its session's `Link::direct_link`. Until this is called, it has none.
  void source_moved(Slot source, unsigned link);
  // Moves traffic to the backups with the next batch, ahead of all work on single routes.
  void source_lost(Slot source);
  // The same for as long as the suspicion lasts. The source's next hops go on resolving meanwhile.
  // A doubted source keeps the routes that have no other way.
  void source_judged(Slot source, SourceState state);
  bool resolves(Slot source, const Attributes& route);
  // For a route that has just failed to resolve.
  [[nodiscard]] bool discards(Slot source, const Attributes& route) const;

  // For the source's `ImportProfile`. Null unless it is up.
  [[nodiscard]] std::shared_ptr<const GuardedPrefixes> guarded_prefixes(Slot source) const;
  // No learned route for it is ever forwarded or announced.
  [[nodiscard]] bool is_reserved(const Prefix& prefix) const {
    return own_links_.overlap(prefix, Address{}) == OwnLinks::Overlap::reserved;
  }
  [[nodiscard]] bool takes_a_neighbor(const Prefix& prefix, const Attributes& route,
                                      bool discards) const;

  void set_roas(std::shared_ptr<const RoaTable> roas);
  // The rule of `install` that keeps its installed route out of the kernel, if one does.
  [[nodiscard]] std::optional<std::string_view> rule_against(PrefixId id) const;

  [[nodiscard]] const Resolver& resolver() const { return resolver_; }
  void note_arp_answers(const std::map<Gateway, bool>& answers);
  // The sources whose routes must be decided again. Call it after advance().
  std::set<Slot> take_changed_costs() { return resolver_.take_changed_costs(); }

  // Whether Linux walks its table for an object that is replaced: `nexthop_compat_mode`.
  void set_replacements_walk(bool walk) { pool_.set_replacements_walk(walk); }
  void network_changed();
  // Routes lose their source with the address, even if it is back before network_changed().
  void follow_source_addresses();
  void address_removed(const LinkAddress& address);
  void carrier_lost(unsigned interface);
  void nexthop_removed(NexthopId id);
  void route_disturbed(const Prefix& prefix);
  void removals_missed(Family family);  // so any of its routes may be gone
  void dead_ends_lost();  // the blackholes, and the unreachable routes of our own prefixes
  void callers_way_lost() { callers_.doubt(); }
  void doubt_everything();

  // Does a slice of work, reports the standings that have changed, and says when to call again.
  // Call it between changing the table and announcing from it.
  Instant advance(Instant now);
  // Empty if there is nothing to do, or if the kernel has enough to be going on with.
  KernelBatch take_batch();
  void finish_batch(const KernelOutcome& outcome);

  [[nodiscard]] bool is_settled() const;
  // The kernel has every route that it will take, though perhaps not every backup.
  [[nodiscard]] bool has_caught_up() const;
  [[nodiscard]] bool has_caught_up(const Prefix& prefix) const;
  [[nodiscard]] Counts counts(std::size_t installed) const;

  void route_changed(const RouteChange& change) override;
  [[nodiscard]] bool follows_offers() const override { return true; }
  void offer_changed(const OfferChange& change) override;
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const override;

 private:
  struct Page {
    PrefixMask stale = 0;      // in the backlog, or bound for it once it is no longer in flight
    PrefixMask in_flight = 0;  // `paths` has what was asked for
    PrefixMask behind = 0;
    PrefixMask failing = 0;
    PrefixMask resting = 0;   // refused, and kept out of the kernel until the next retry
    PrefixMask doubtful = 0;  // the kernel may not hold what `paths` says
    PrefixMask kept_out = 0;  // for the sake of our own links, or by the configuration
    PrefixMask declined = 0;  // of those, by `install`
    PrefixMask barred = 0;
    PrefixMask near_callers = 0;  // `callers_` knows of them
    PrefixMask own = 0;           // we originate them
    PrefixMask located = 0;       // `on_link` is known
    PrefixMask on_link = 0;       // our own links or callers concern them
    PrefixMask shadowed = 0;      // by a route without carrier
    PrefixMask yielding = 0;      // ours, and last written to send Linux on to its next table
    PrefixMask halved = 0;        // the kernel has their two halves as well, to get past that
    PrefixMask unconfirmed = 0;   // inherited, while corrections are deferred
    std::array<PathId, page_size> paths{};
    bool has_news = false;  // `behind` or `failing` has changed
  };
  struct Overlaps {
    PrefixMask covered = 0;
    PrefixMask hijacks = 0;
    PrefixMask impossible = 0;  // whatever the route
    PrefixMask shadowed = 0;
  };
  struct Write {
    PrefixId id = 0;
    PathId before = PathId::none;  // stays retained until the outcome is known
    std::size_t request = 0;       // the one that decides it
    Latches::Fate fate{};          // on the path before
    bool awaits_retry = false;
    std::size_t halves = 0;  // the first of their two requests, if they are written
  };
  struct Flight {
    std::vector<NexthopRequest> nexthops;
    std::vector<Write> writes;
  };

  using Paths = std::array<PathId, page_size>;

  static PrefixMask places_with(PathId path, const Paths& paths, PrefixMask among) {
    PrefixMask found = 0;
    for (const unsigned place : SetBits{among}) found |= paths.at(place) == path ? bit(place) : 0;
    return found;
  }
  // Calls `visit(path, places)` for each path that those places have.
  static void for_each_path(const Paths& paths, PrefixMask places, const auto& visit) {
    while (places != 0) {
      const PathId path = paths.at(lowest_bit(places));
      const PrefixMask alike = places_with(path, paths, places);
      places &= ~alike;
      visit(path, alike);
    }
  }

  [[nodiscard]] const Page& at(PageId page) const;
  Page& grow_to(PageId page);
  [[nodiscard]] PrefixGroup find(const Prefix& prefix) const;
  void disturb(PrefixGroup group);
  static OfferedHop next_hop_of(Route route);
  static Address address_of(Route route);  // of its next hop, or unspecified if it discards
  static Address address_of(const OfferedHop& hop);
  [[nodiscard]] OfferedHops wanted_hops(const Choice& choice) const;
  static PathId dead_end_of(Route route);  // `none` if it leads somewhere
  void assess(PrefixGroup group);
  void assess(const Choice& choice);
  void compare(const Choice& choice);
  void note_fate(PathId path, PrefixGroup group, bool stays, const OfferedHops& wanted);
  [[nodiscard]] PrefixMask blocking_in(PrefixGroup group) const;
  [[nodiscard]] PrefixMask spared_in(const Page& page) const;
  PrefixMask keep_out(const Choice& choice, PrefixMask right);
  Overlaps find_overlaps(PrefixGroup group, Route best);
  void log_left_out(const Prefix& prefix, std::string_view why);
  void catch_up(PrefixGroup group);
  void note_news(PageId page);
  void report_standings();
  void reassess_all();
  void reassess_broken();
  [[nodiscard]] PrefixMask broken_in(const Page& page) const;
  void tip_latches();
  void follow_resolver();
  void survey_own_links();
  void locate_anew(const Prefix& prefix);
  void review_yielding();
  void rewrite_all();
  void retry_refused(Instant now);
  void probe_refused_gateways();

  static bool is_originated(const Choice& choice);
  // Visits the parts of a choice that we originate, each with the routes that the kernel goes by.
  void for_each_forwarding(const Choice& choice,
                           const std::function<void(const Choice&)>& visit) const;
  bool cannot_send_back(Route wider, PrefixId own);
  bool is_in_a_customers_route(PrefixId id);
  PrefixMask left_to_wider_routes(PrefixGroup own);
  void reassess_own_within(PrefixGroup wider);
  void reassess_own();
  void warn_of_guess(const Prefix& own, bool discards);
  [[nodiscard]] bool asks_to_discard(PrefixId id) const;  // for an own prefix

  void give_up_inherited(const Prefix& prefix);
  void claim_inherited(PrefixGroup group);
  [[nodiscard]] bool has_unproven_route(const Prefix& prefix, bool until_corrected) const;
  [[nodiscard]] bool can_remove_leftovers() const;
  [[nodiscard]] bool can_end_adoption() const;

  [[nodiscard]] bool has_room() const;
  std::optional<PathId> wanted_path(const Choice& choice, PathId before);
  void write_prefixes(PrefixGroup group, KernelBatch& batch, Flight& flight);
  void write_choice(const Choice& choice, KernelBatch& batch, Flight& flight);
  void write_places(const Choice& choice, PrefixMask places, KernelBatch& batch, Flight& flight);
  void request(const Prefix& prefix, PathId before, PathId after, bool doubtful,
               std::vector<RouteRequest>& requests) const;
  void note_yielding(PrefixId id, RouteRequest& request);
  void note_session(Slot source, const SessionConfig* neighbor);  // null once it is lost

  void bar(PrefixId id, Slot source);
  void review_guarded(const Prefix& prefix);
  void survey_callers();
  void tell_callers(PrefixGroup group, const std::optional<Route>& best);
  [[nodiscard]] bool would_take(const Prefix& target, const OwnLinks::DistantWay& way) const;
  static std::array<Prefix, 2> halves_of(const Prefix& prefix);
  void request_exemptions(std::vector<RouteRequest>& requests);
  void write_halves(bool are_wanted, Write& write, std::vector<RouteRequest>& requests);
  bool judge_gateway(const NexthopRequest& asked, int error);
  void take_refusal(const Refusal& refusal, Flight& flight);
  void undo(Write& write, int error);
  void put_to_rest(PrefixId id, int error);
  bool note_refusal();  // has a retry planned, and says whether to log it
  void log_refusal(const std::string& what, int error);

  Selection selection_;
  const NetworkView& view_;
  FibConfig config_;
  Events events_;
  Resolver resolver_;
  NexthopPool pool_;
  DeadEndIds dead_ends_{};
  Branches branches_{selection_, view_, config_};
  Latches latches_{pool_};
  OwnLinks::Neighbors neighbors_;
  std::map<Slot, Address> outward_sessions_;
  OwnLinks own_links_;
  OwnPrefixes own_prefixes_{selection_};
  CallerRoutes callers_;
  InstallRules install_{config_.install, nullptr};
  std::shared_ptr<const RoaTable> roas_;
  std::map<Slot, std::shared_ptr<GuardedPrefixes>> guarded_;
  std::set<bool> guesses_logged_;             // by their outcome
  bool has_cover_at_another_router_ = false;  // around an own prefix, now or earlier
  bool has_warned_of_customer_ = false;
  bool must_survey_ = false;
  bool must_review_exemptions_ = false;
  OwnLinks::Exemptions exempted_;  // for which our table has a route
  bool must_exempt_ = false;       // those are to be written again
  bool may_yield_ = false;         // some page's `yielding` may be set
  std::deque<Page> pages_;
  std::vector<PageId> pages_with_news_;
  Backlog backlog_;
  std::deque<Flight> flights_;
  PerFamily<std::optional<Address>> source_;  // those of the configured ones that the host has
  PerFamily<bool> lacks_source_;

  std::unique_ptr<Inheritance> inheritance_;  // until nothing of it is left in the kernel
  bool drops_leftovers_ = false;
  bool defers_corrections_ = false;

  PageWalk walk_;
  unsigned walks_owed_ = 0;
  unsigned thorough_walks_owed_ = 0;  // of those. The others visit only what is broken
  std::size_t served_ = 0;            // installed routes that are only for a route server's clients
  bool postpones_announcements_ = false;
  bool has_new_refusal_ = false;
  Instant retry_at_ = never;
  Duration retry_interval_{};
  bool may_log_ = true;  // once a retry, however many routes are refused
};

}  // namespace kestrel
