#pragma once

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
  std::uint64_t waves = 0;      // that have ended, once for each neighbor
  std::uint64_t unordered = 0;  // routes sent to another AS outside any
  std::uint64_t losses = 0;     // LOSS records
  std::uint64_t hidden = 0;     // routes found rightly kept from a neighbor by an aggregate
  std::uint64_t lies = 0;       // records lost, changed or invented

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
  Instant end_of_whims =
      never;  // liars then stop asking unbidden, so that routers can come to rest
  std::function<void(RouterIndex)> on_route_change;
  std::map<Asn, Asn> second_numbers;  // to the first
  std::set<Asn> clients;              // of the route server, which makes them peers
  std::set<Prefix> aggregates;        // that any router has had
  catalogs::Library library;
  // Tests of the deadlines turn this off, so that a wait can last until one.
  bool checks_waits = true;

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
  // Another router has taken its place.
  void after_upgrading();
  void set_running_since(Instant since) { running_since_ = since; }
  void set_worst_lag(Duration lag) { worst_lag_ = lag; }
  // A route that is the best again has ceased to stay, even if the router has more work.
  void when_busy();
  // The router has no work left: its choices are right, and no neighbor has waited too long.
  void when_idle();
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
    Instant outage_deadline = never;   // the first of those in this suspicion
    Instant quarantined_since = never;
    std::uint64_t export_rules = 0;  // their fingerprint
    std::function<bool(const Prefix&)> hides{};
  };
  struct Stay {
    const NeighborPlan* from = nullptr;
    Instant began;
  };

  static constexpr Duration time_to_repair = Seconds{5};  // promise 2
  // To take in a change, or to write to a socket that has room again.
  static constexpr Duration time_to_send = Seconds{2};
  static constexpr Duration converged = Duration::max();  // the age of a route that must be final

  void neighbor_up(const Neighbor& neighbor) override;
  void neighbor_down(const Neighbor& neighbor) override;
  void link_judged(const Neighbor& neighbor) override;
  void link_regraded(const Neighbor& neighbor) override;
  void link_rated(const Neighbor& neighbor) override;
  void check_poor_link(const LiveSession& session, Duration late) const;
  void route_changed(const RouteChange& change) override;
  [[nodiscard]] bool follows_offers() const override { return true; }
  void offer_changed(const OfferChange& change) override;
  void note_change(PrefixGroup group);
  void note_equal_backup(const Prefix& prefix);

  void note_update(const LiveSession& session, Bytes body);
  void note_catalog_message(const LiveSession& session, Bytes message);
  void note_name(const LiveSession& session, const catalogs::Record& record);
  void check_privacy(const LiveSession& session, const catalogs::Catalog& catalog) const;
  void check_bodies() const;
  void note_question_or_reply(const LiveSession& session, const catalogs::Record& record,
                              Transcript::Statement& statement);
  void note_loss(const LiveSession& session, const catalogs::Loss& loss);
  void hear_questions(Socket& socket, const Transcript::Statement& statement) const;
  void check_answers() const;
  bool note_markers(const LiveSession& session, std::span<const catalogs::Record> records,
                    Transcript::Statement& statement);
  void hear_marker(Socket& socket, const Transcript::Statement& statement);
  void excuse_others(const Transcript& delivering) const;
  void note_provenance(const Prefix& prefix);
  void count_moves(const LiveSession& session);
  void count_change(const Prefix& prefix);
  void check_done(const LiveSession& session, std::uint8_t stage) const;
  [[nodiscard]] bool is_let_pass(const Prefix& prefix) const;
  [[nodiscard]] Instant end_of_gates(const Prefix& prefix) const;
  void note_installation(const Prefix& prefix);
  void check_withdrawal_may_wait(const LiveSession& session, const Prefix& prefix) const;
  void check_route_may_wait(const LiveSession& session, const Prefix& prefix,
                            const Transcript::Told& told) const;
  void hear_replies(Socket& socket, const Transcript::Statement& statement) const;
  void note_routes(const LiveSession& session, std::vector<Prefix> prefixes,
                   const Transcript::SharedAttributes& attributes, bool is_in_a_wave);
  void note_withdrawal(const LiveSession& session, const Prefix& prefix);
  void note_announcement(const LiveSession& session, const Prefix& prefix,
                         const Transcript::SharedAttributes& attributes);
  [[nodiscard]] bool is_needless_to_withdraw(const LiveSession& session,
                                             const Prefix& prefix) const;
  void check_last_resort(const LiveSession& session, const Prefix& prefix,
                         const Transcript::Told& told);
  void note_end_during_outage(const Socket& socket, const Prefix& prefix);
  [[nodiscard]] Instant deadline_of(const Transcript::Told& told) const;
  [[nodiscard]] Instant latest_time_for(const Transcript::Told& told) const;
  void set_deadlines(const Prefix& prefix, const NeighborPlan* from, bool is_lost);
  void note_return(const Prefix& prefix, Slot source);
  void note_end_of_offer(const OfferChange& change);
  [[nodiscard]] std::vector<Route> eligible(const Prefix& prefix) const;
  [[nodiscard]] std::string gateway_of(const Address& hop) const;
  [[nodiscard]] bool hides(const LiveSession& session, const Prefix& prefix) const;
  [[nodiscard]] bool has_witness(const Prefix& prefix) const;
  [[nodiscard]] std::optional<Route> expected_aggregate(const Prefix& prefix) const;
  [[nodiscard]] bool has_met_a_cover_of(const Prefix& prefix) const;
  void review_aggregates();
  void check_hiding(const LiveSession& session, const Prefix& prefix) const;
  void check_quarantine(LiveSession& session);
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
  std::optional<Route> check_installed(const Prefix& prefix, Duration age);
  bool check_prefix(const Prefix& prefix, Duration age);
  bool confirm(Transcript::Told& told, const Route& route, Duration age) const;
  bool check_neighbor(const LiveSession& session, const Prefix& prefix,
                      const std::optional<Route>& best, Duration age);
  [[nodiscard]] Duration less_excuses(Duration wait, const LiveSession& session,
                                      const Prefix& prefix, const Transcript::Told& told) const;
  void check_deadlines(const LiveSession& session, const Prefix& prefix,
                       const Transcript::Told& told) const;
  [[nodiscard]] bool check_stale(const Prefix& prefix) const;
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
  [[nodiscard]] bool removes_meds() const;
  void review_meds();
  [[nodiscard]] bool may_have_guessed(const Socket& socket) const;
  [[nodiscard]] bool is_true_about_reflecting(const Socket& socket) const;
  [[nodiscard]] Side side_of(const LiveSession& session) const;
  void fail(const std::string& what) const;

  Witness& witness_;
  const Blueprint& blueprint_;
  Router& router_;
  const SlowKernel* kernel_;  // null if the router has none
  Tally& tally_;
  std::map<RouterIndex, Instant> last_heard_;
  UpdateDecoder decoder_;
  std::map<RouterIndex, LiveSession> sessions_;
  ByPrefix<Instant> changed_at_;    // of every prefix that the router has met
  ByPrefix<Instant> installed_at_;  // the same, but for changes to a route server's second choices
  // These tell a new offer from a new state. An id alone would not, as it may be used again.
  std::map<Slot, ByPrefix<std::pair<OfferId, Attributes>>> last_offers_;
  unsigned kernels_multipath_ = blueprint_.multipath;  // the widest that it may still have
  std::map<RouterIndex, int> fruitless_opens_;
  Instant running_since_;
  Instant reconfigured_at_;
  Duration worst_lag_{};
  ByPrefix<unsigned> changes_in_a_row_;
  ByPrefix<Stay> stays_;  // of installed routes that are beaten
  ByPrefix<bool> stale_;  // some neighbor holds another route than it is due
  ByPrefix<bool> touched_;
  ByPrefix<bool> unreviewed_;  // changed or withdrawn, and not yet seen right at every neighbor
  Instant review_at_;
  std::set<Prefix> once_hiding_;
  std::set<RouterIndex> closed_at_a_limit_;
  bool has_all_changed_ = true;
  bool removes_meds_ = removes_meds();
  Instant audit_at_ = never;
  Instant last_loss_due_;
  Instant last_change_;
  Instant said_busy_at_;
  ByPrefix<Instant> brought_at_;       // by a wave, since their last changes
  std::set<Prefix> of_wave_;           // their last changes may be a wave's
  std::deque<Instant> other_changes_;  // the recent ones
  ByPrefix<Instant> counted_at_;       // among those
  std::vector<Prefix> just_changed_;   // at the last of those times, and not yet of a wave
  mutable Instant gates_ended_at_;     // as last worked out
  std::uint64_t last_resorts_ = 0;
};

}  // namespace kestrel::sim
