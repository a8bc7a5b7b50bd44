#pragma once

#include <deque>

#include "core/router/router.hpp"
#include "sim/model/reference.hpp"
#include "sim/world/network.hpp"
#include "sim/world/slow_kernel.hpp"

namespace kestrel::sim {

struct Tally {
  std::uint64_t messages = 0;  // that announce or withdraw
  std::uint64_t announced = 0;
  std::uint64_t withdrawn = 0;
  std::uint64_t repeated = 0;
  std::uint64_t sessions_lost = 0;
  std::uint64_t held = 0;  // routes that neighbors now have from this router
  std::uint64_t announced_by_name = 0;
  std::uint64_t bodies = 0;
  std::uint64_t refusals = 0;
  std::uint64_t forgotten = 0;
  std::uint64_t last_resorts = 0;
  std::uint64_t suspicions = 0;
  std::uint64_t blackholes = 0;  // requests passed on
  std::uint64_t shared = 0;      // routes found right with several next hops
  std::uint64_t leases_ended = 0;
  std::uint64_t second_choices = 0;  // sent to a route server's client in place of the best
  std::uint64_t questions = 0;
  std::uint64_t swamped_turns = 0;
  std::uint64_t lies = 0;  // records lost, changed or invented

  Tally& operator+=(const Tally& other);
};

// What the monitors of an exchange share.
struct Witness {
  World& world;
  Network& network;
  // What the second AS is to the first.
  std::map<std::pair<Asn, Asn>, Relationship> relationships;
  // From then on, a route that has not changed must not be sent again.
  Instant repeats_forbidden_since = never;
  std::function<void(RouterIndex)> on_route_change;
  std::map<Asn, Asn> second_numbers;  // to the first
  std::set<Asn> clients;              // of the route server, which makes them peers
  catalogs::Library library;

  [[nodiscard]] Asn member_of(Asn number) const {
    const auto first = second_numbers.find(number);
    return first == second_numbers.end() ? number : first->second;
  }
};

// Holds one run of one router against the reference. All that it takes from the router is the
// installed route and the counters; the offers come from the bytes that the router has read.
class Monitor : private NeighborObserver, private TableObserver {
 public:
  Monitor(Witness& witness, const Blueprint& blueprint, Router& router, const SlowKernel* kernel,
          Tally& tally);

  // Promise 4, on each new message in the socket's stream.
  void after_encoding(Socket& socket);
  void before_reading(Socket& socket, std::size_t count);
  void after_reading(Socket& socket);
  void after_reconfiguring();
  // It takes itself for swamped only with cause. `reading` is how long the turn's reads took.
  void after_running(Duration reading, bool is_crowded);
  // The router has no work left: its choices are right, and it owes no withdrawal.
  void when_idle(Instant until);
  // It has noticed each silent neighbor and each broken link, and forgiven each mended one.
  void check_links(Instant running_since, Duration worst_lag) const;
  // Promise 2's second half, however busy the router is.
  void check_lost_routes() const;
  // Promise 3 for this router, and its counters.
  void check_converged();
  void check_empty() const;

  [[nodiscard]] std::optional<Route> installed(const Prefix& prefix) const;
  // Null unless the session is established.
  [[nodiscard]] const Socket* session_with(RouterIndex neighbor) const;
  [[nodiscard]] std::vector<Prefix> known_prefixes() const;
  [[nodiscard]] std::size_t ids_in_use() const { return router_.selection().prefixes().size(); }

 private:
  struct LiveSession {
    Socket* socket = nullptr;
    const Neighbor* neighbor = nullptr;
    const NeighborPlan* plan = nullptr;
    Instant suspect_deadline = never;  // promise 2's for its routes, while its link is suspect
  };

  static constexpr Duration time_to_repair = Seconds{5};  // promise 2

  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;
  void link_judged(const Neighbor& neighbor) override;
  void link_regraded(const Neighbor& neighbor) override;
  void route_changed(const RouteChange& change) override;
  [[nodiscard]] bool follows_offers() const override { return true; }
  void offer_changed(const OfferChange& change) override;
  void note_detours(const RouteChange& change);
  void begin_detour(const Prefix& prefix, const NeighborPlan* from,
                    const Transcript::Detour& detour);
  void for_each_detour(const Prefix& prefix,
                       const std::function<void(std::optional<Transcript::Detour>&)>& visit);
  void settle_detour(const Prefix& prefix, std::optional<Transcript::Detour>& detour) const;
  void lose_backup(const Prefix& prefix, const std::optional<kestrel::Route>& next);
  [[nodiscard]] std::optional<Transcript::Detour> detour_of(const Prefix& prefix, bool is_lost,
                                                            kestrel::Route before,
                                                            kestrel::Route after) const;
  [[nodiscard]] bool has_become_worse(const Prefix& prefix, kestrel::Route before) const;
  [[nodiscard]] static Instant end_of(const Transcript::Detour& detour, const LiveSession& session);
  [[nodiscard]] bool may_withdraw_late(const LiveSession& session, const Transcript::Told& told,
                                       const Route& best) const;
  void review_detours();
  void note_change(PrefixGroup group);
  void note_equal_backup(const Prefix& prefix);

  void note_update(const LiveSession& session, Bytes body);
  void note_catalog_message(const LiveSession& session, Bytes message);
  void note_name(const LiveSession& session, const catalogs::Record& record);
  void check_privacy(const LiveSession& session, const catalogs::Catalog& catalog) const;
  void check_bodies() const;
  void hear_replies(Socket& socket, const Transcript::Statement& statement) const;
  void note_routes(const LiveSession& session, std::vector<Prefix> prefixes,
                   const Transcript::SharedAttributes& attributes);
  void note_withdrawal(const LiveSession& session, const Prefix& prefix);
  void note_announcement(const LiveSession& session, const Prefix& prefix,
                         const Transcript::SharedAttributes& attributes);
  [[nodiscard]] bool is_needless_to_withdraw(const LiveSession& session,
                                             const Prefix& prefix) const;
  void check_last_resort(const LiveSession& session, const Prefix& prefix,
                         const Transcript::Told& told);
  [[nodiscard]] Instant deadline_of(const Transcript::Told& told) const;
  [[nodiscard]] Instant latest_time_for(const Transcript::Told& told) const;
  void set_deadlines(const Prefix& prefix, const NeighborPlan* from, bool is_lost);
  void note_end_of_offer(const OfferChange& change);
  [[nodiscard]] std::vector<Route> eligible(const Prefix& prefix) const;
  [[nodiscard]] std::string gateway_of(const Address& hop) const;
  void check_limits(const LiveSession& session) const;
  void check_history(const Prefix& prefix, const std::optional<Route>& route) const;
  void check_sharing(const Prefix& prefix) const;
  void check_kernel(const Prefix& prefix, const std::optional<Route>& route) const;
  void check_valley_free(const LiveSession& session, const Attributes& attributes) const;
  void check_grounds_for_cut(const LiveSession& session) const;
  [[nodiscard]] static bool must_be_cut(const LiveSession& session);
  void check_suspect_link(const LiveSession& session, Instant since, Duration late) const;
  void check_silence(const LiveSession& session) const;
  void reconsider_offers(const Socket& socket);
  void review_changes();
  bool check_prefix(const Prefix& prefix, Duration age);
  bool confirm(Transcript::Told& told, const Route& route, Duration age) const;
  bool check_neighbor(const LiveSession& session, const Prefix& prefix,
                      const std::optional<Route>& best, Duration age);
  [[nodiscard]] Duration less_excuses(Duration wait, const LiveSession& session,
                                      const Prefix& prefix, const Transcript::Told& told,
                                      const std::optional<Route>& route,
                                      bool is_announcement) const;
  [[nodiscard]] Duration less_unasked_hold(Duration wait, const LiveSession& session,
                                           const Prefix& prefix) const;
  [[nodiscard]] Duration less_catching_up(Duration wait, const LiveSession& session,
                                          const Transcript::Told& told, bool is_announcement) const;
  void check_counters(const LiveSession& session) const;
  [[nodiscard]] std::optional<Route> expected(const Prefix& prefix) const;
  [[nodiscard]] const NeighborPlan* plan_of(kestrel::Route route) const;  // null for its own
  [[nodiscard]] Route read(const UniformChoice& choice, kestrel::Route offer) const;
  // These two are the same but for a route server's client, which may have a second choice.
  [[nodiscard]] std::optional<Route> installed_for(const LiveSession& session,
                                                   const Prefix& prefix) const;
  [[nodiscard]] std::optional<Route> expected_for(const LiveSession& session, const Prefix& prefix,
                                                  std::optional<Route> best) const;
  [[nodiscard]] bool is_usable(RouterIndex neighbor) const;  // if only as a last resort
  [[nodiscard]] bool is_suspect(RouterIndex neighbor) const;
  [[nodiscard]] Side side_of(const LiveSession& session) const;
  void fail(const std::string& what) const;

  Witness& witness_;
  const Blueprint& blueprint_;
  Router& router_;
  const SlowKernel* kernel_;  // null if the router has none
  Tally& tally_;
  std::uint64_t last_resorts_ = 0;
  std::map<RouterIndex, Instant> last_heard_;
  UpdateDecoder decoder_;
  std::map<RouterIndex, LiveSession> sessions_;
  ByPrefix<Instant> changed_at_;    // of every prefix that the router has met
  ByPrefix<Instant> installed_at_;  // the same, but for changes to a route server's second choices
  // These tell a new offer from a new state. An id alone would not, as it may be used again.
  std::map<Slot, ByPrefix<std::pair<OfferId, Attributes>>> last_offers_;
  unsigned kernels_multipath_ = blueprint_.multipath;  // the widest that it may still have
  ByPrefix<bool> detours_;          // for which a withdrawal may still be waiting
  ByPrefix<Instant> backup_since_;  // when it fell back on its route, if that is in a catalog
  Instant next_detour_end_ = never;
  Instant sleeps_until_;
  Instant reconsidered_at_;  // when settings or a link last changed what neighbors are due
  Instant behind_until_;
  std::deque<Instant> latest_losses_;  // one for each route, as many as make a storm
  std::optional<Instant> made_way_at_;
  Instant blamed_at_;
  Instant troubled_until_;  // by a link that has failed, its own or a blamed one
  std::optional<Instant> swamped_at_;
  ByPrefix<bool> touched_;
  ByPrefix<bool> unreviewed_;  // changed or withdrawn, and not yet seen right at every neighbor
  Instant review_at_;
  bool has_all_changed_ = true;
  Instant audit_at_ = never;
  Instant last_loss_due_;
};

}  // namespace kestrel::sim
