#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <set>

#include "core/base/rate_limit.hpp"
#include "core/router/agenda.hpp"
#include "core/router/catalog_reader.hpp"
#include "core/router/life_watch.hpp"
#include "core/router/link_judge.hpp"
#include "core/router/link_quality.hpp"
#include "core/router/penalty.hpp"
#include "core/router/profiles.hpp"
#include "core/router/quarantine.hpp"
#include "core/router/recent_losses.hpp"
#include "core/router/restart_help.hpp"
#include "core/router/rib.hpp"
#include "core/router/roll_call.hpp"
#include "core/router/unclaimed_routes.hpp"
#include "core/session/session.hpp"

namespace kestrel {

// Far above any real table, and half of what the table can hold.
inline constexpr std::uint32_t default_max_prefixes = 16'000'000;

inline std::uint32_t prefix_limit(const NeighborConfig& config) {
  return config.max_prefixes.value_or(default_max_prefixes);
}

bool have_same_limits(const NeighborConfig& one, const NeighborConfig& other);
bool forbids(const NeighborConfig& config, const Offence& offence);
std::string too_many_origins(std::uint64_t limit);
bool avoids_poor_link(const NeighborConfig& config);

struct LimitUse {
  std::size_t received = 0;
  std::uint32_t limit = 0;
  std::optional<Family> family;  // nothing for the limit on both together

  [[nodiscard]] double share() const { return static_cast<double>(received) / limit; }
  [[nodiscard]] bool is_exceeded() const { return received > limit; }
};

class Neighbor;
class FlowRouter;
class ReceivedPaths;

using Slots = boost::container::small_vector<Slot, 4>;

// Hears when sessions come and go. The connection can be read during both calls.
class NeighborObserver {
 public:
  NeighborObserver() = default;
  NeighborObserver(const NeighborObserver&) = delete;
  NeighborObserver& operator=(const NeighborObserver&) = delete;
  NeighborObserver(NeighborObserver&&) = delete;
  NeighborObserver& operator=(NeighborObserver&&) = delete;
  virtual ~NeighborObserver() = default;

  virtual void neighbor_up(const Neighbor& neighbor) = 0;
  virtual void neighbor_down(const Neighbor& neighbor) = 0;
  // Its link has become suspect, or usable again.
  virtual void link_judged(const Neighbor& /*neighbor*/) {}
  // It stays suspect, but has come to be taken for cut, or has ceased to be.
  virtual void link_regraded(const Neighbor& /*neighbor*/) {}
  // Its faults have made its link poor, or no longer do.
  virtual void link_rated(const Neighbor& /*neighbor*/) {}
  // It has gained its first reflector client, or lost its last.
  virtual void reflecting_changed(const Neighbor& /*neighbor*/) {}
  // Every UPDATE, whatever becomes of it, is in one of these: its body, or several whole messages.
  virtual void update_received(const Neighbor& /*neighbor*/, Bytes /*body*/) {}
  virtual void updates_received(const Neighbor& /*neighbor*/, Bytes /*messages*/) {}
  // One has been added or removed, or has new settings.
  virtual void neighbors_changed() {}
};

// What all neighbors of a router share.
struct RouterParts {
  Host& host;
  Rib rib;
  UpdateDecoder decoder;
  RouterSettings settings;
  std::vector<NeighborObserver*> observers;
  Agenda agenda;
  boost::unordered_flat_map<ConnectionId, Slot> owners;
  bool is_departing = false;
  bool forgoes_restart = false;  // this stop is an ordinary one, whatever the sessions agreed
  bool owes_synced = false;      // to some iBGP neighbor
  RollCall roll_call{host};
  RecentLosses losses;
  LossFlood flood{};
  std::set<Slot> returning{};  // the eBGP neighbors that are owed a SYNCED
  std::weak_ptr<const RoaTable> latest_awaited_roas;
  // After a graceful restart of ours: until when neighbors may have our routes from before.
  Instant remembered_until = Instant::min();
  // A further one for that neighbor, for as long as it exists. Nothing if there are no more.
  std::function<std::optional<Slot>(Neighbor&)> lend_slot{};
  std::shared_ptr<FlowRouter> flows{};  // null until FlowSpec is first used

  // The latest stand-in for RPKI records, or a new one.
  std::shared_ptr<const RoaTable> awaited_roas();
};

struct NeighborHistory {
  std::uint64_t established_count = 0;
  Asn asn{};                   // in its last session
  bool is_kestrel = false;     // likewise
  std::uint32_t path_mtu = 0;  // when that began
  std::optional<Instant> last_up;
  std::optional<Instant> last_down;
  std::uint64_t drains = 0;
  std::uint64_t graceful_restarts = 0;
  std::uint64_t suspicions = 0;
  std::optional<Instant> last_suspect;
  std::uint64_t times_poor = 0;
  std::uint64_t updates_received = 0;
  std::uint64_t malformed_updates = 0;
  OutputCounters sent;

  void carry(auto& archive) {
    archive("established count", established_count);
    archive("as", asn);
    archive("last up", last_up);
    archive("last down", last_down);
    archive("drains?", drains);
    archive("graceful restarts?", graceful_restarts);
    archive("suspicions?", suspicions);
    archive("last suspect?", last_suspect);
    archive("times poor?", times_poor);
    archive("updates received?", updates_received);
    archive("malformed updates?", malformed_updates);
    archive("updates sent?", sent.updates);
    archive("prefixes sent?", sent.prefixes);
  }
};

// Joins one configured neighbor's session to the table.
class Neighbor : private SessionListener {
 public:
  Neighbor(RouterParts& parts, Slot slot, NeighborConfig config, std::uint64_t seed, Instant now);
  Neighbor(const Neighbor&) = delete;
  Neighbor& operator=(const Neighbor&) = delete;
  Neighbor(Neighbor&&) = delete;
  Neighbor& operator=(Neighbor&&) = delete;
  ~Neighbor() override;

  // Resets the session only if it has to be negotiated again.
  void reconfigure(NeighborConfig config, Instant now);
  // Takes up a change in the router's settings.
  void update_profiles();
  // At an operator's word. A neighbor that the configuration disables must not be enabled.
  void enable(Instant now);
  void disable(const Notification& reason, Instant now);
  [[nodiscard]] Penalty penalty() const;
  // In place of the present one. But only a whole table ends a quarantine.
  void resume(const Penalty& penalty, Instant now);
  // RFC 8326, in both directions. It outlasts the session, but not disable().
  void set_draining(bool draining, Linger linger = Linger::no);
  [[nodiscard]] bool is_lingering() const { return is_draining() && linger_ != Linger::no; }
  // Returns the bytes that are left for a later call.
  Bytes receive(ConnectionId id, Bytes bytes, Instant now);
  // Runs the timers that are due, and says when to call again.
  Instant run_timers(Instant now);
  void set_heartbeat(Heartbeat heartbeat, Instant now);
  // When its last BFD packet came, if they have stopped. Otherwise `never`.
  void set_bfd_silence(Instant since, Instant now);
  void set_bfd_state(const char* state) { bfd_state_ = state; }
  void set_bfd_times(BfdTimes times) { bfd_times_ = times; }
  void take_reading(const LinkReading& reading, Instant now);
  // Of some other link. The neighbor has not told us of it.
  void follow_loss(Loss loss, Instant now);
  // Of any link, whoever has told us of it.
  void hear_witness(const Loss& loss, Instant now);
  [[nodiscard]] bool is_working_provider_besides(Asn lost) const;

  // For a handover: the session has taken a connection over.
  void take_over_session(Instant last_heard);
  [[nodiscard]] bool is_within_a_message() const { return has_paused(); }
  void carry(auto& archive) {
    session_.carry(archive);
    archive("history", history_);
    archive("draining", draining_);
    archive("down over limit", is_down_over_limit_);
    archive("offence?", offence_);
    archive("quarantine", quarantine_);
    archive("still sending", still_sending_);
    archive("link judge?", judge_);
    archive("life watch?", life_);
    archive("link quality?", quality_);
  }

  [[nodiscard]] Slot slot() const { return slot_; }
  // That, and then those of its further paths (received_paths.hpp).
  [[nodiscard]] std::span<const Slot> slots() const { return {slots_.data(), slots_.size()}; }
  // Those in which it sends with ADD-PATH.
  [[nodiscard]] PerFamily<bool> families_with_path_ids() const;
  // Of its offer in that slot, if it came with one.
  [[nodiscard]] std::optional<PathIdentifier> path_id(Slot slot, PrefixId id) const;
  // Null until it has had a session with those.
  ReceivedPaths* received_paths() { return paths_.get(); }
  [[nodiscard]] const NeighborConfig& config() const { return config_; }
  [[nodiscard]] Session& session() { return session_; }
  [[nodiscard]] const Session& session() const { return session_; }
  [[nodiscard]] const NeighborHistory& history() const { return history_; }
  // Zero while it has yet to be learned.
  [[nodiscard]] Asn asn() const {
    return config_.session.learns_asn() ? history_.asn : config_.session.asn;
  }
  [[nodiscard]] bool is_established() const { return session_.established() != nullptr; }
  // Its routes from an earlier session are being kept. It may be established again.
  [[nodiscard]] bool is_restarting() const { return help_ != nullptr; }
  [[nodiscard]] const RestartHelp* restart_help() const { return help_.get(); }
  // How many of the received routes those are.
  [[nodiscard]] std::size_t stale() const;
  [[nodiscard]] bool is_stale(Slot slot, PrefixId id) const {
    return parts_.rib.stale_routes().is_stale(slot, id);
  }
  // It will keep our routes if we close the session without a NOTIFICATION.
  [[nodiscard]] bool helps_us_restart() const;
  [[nodiscard]] bool is_draining() const { return draining_; }
  // Whether that change of its settings lets it up again.
  [[nodiscard]] bool is_enabled_by(const NeighborConfig& before, const NeighborConfig& after) const;
  // Whether its session must start again without catalogs, for the log of UPDATEs in `config`.
  [[nodiscard]] bool evades_log_of(const Config& config) const {
    return config.mrt && is_established() && session_.established()->agreement.catalogs;
  }
  // It has sent an End-of-RIB for each family of the session.
  [[nodiscard]] bool has_sent_its_table() const;
  // For a job with its UPDATEs. The host's jobs must be finished between the two.
  void start_import(ImportJob& job);
  void finish_import(ImportJob& job, Instant now);
  // It has not, but RFC 4724 §4 binds it to.
  [[nodiscard]] bool owes_end_of_rib() const;
  [[nodiscard]] bool is_suspect() const { return link_state() != SourceState::usable; }
  // Null unless suspect.
  [[nodiscard]] const char* suspect_reason() const;
  [[nodiscard]] const LinkJudge& judge() const { return judge_; }
  // Its link may have faults and yet not be poor, as on an internal session.
  [[nodiscard]] const LinkQuality& quality() const { return quality_; }
  [[nodiscard]] bool is_poor() const { return is_poor_under(config_); }
  [[nodiscard]] bool is_poor_under(const NeighborConfig& config) const {
    return quality_.faults().any() && avoids_poor_link(config);
  }
  // Null without BFD.
  [[nodiscard]] const char* bfd_state() const {
    // It may stay up after a reload.
    return config_.bfd != BfdUse::off || is_bfd_up() ? bfd_state_ : nullptr;
  }
  [[nodiscard]] std::size_t received() const;
  [[nodiscard]] std::size_t received_of(Family family) const;
  // Of the prefix limits in `config`, the one that it has used the most of.
  [[nodiscard]] LimitUse tightest_limit(const NeighborConfig& config) const;
  // Why its routes' origins are too many for `config`, if they are.
  [[nodiscard]] std::optional<std::string> excess_of_origins(const NeighborConfig& config) const;
  // The most that it has used of any limit, on prefixes or on origins.
  [[nodiscard]] double share_of_limits() const;
  [[nodiscard]] bool is_down_over_limit() const { return is_down_over_limit_; }
  [[nodiscard]] bool has_quarantined_routes() const {
    return quarantine_.is_in_force() && received() > 0;
  }
  [[nodiscard]] std::size_t accepted() const;
  [[nodiscard]] std::size_t advertised() const { return parts_.rib.exporter().advertised(slot_); }

 private:
  void timers_changed() override { parts_.agenda.wake(slot_); }
  void connection_added(ConnectionId id) override { parts_.owners[id] = slot_; }
  void connection_removed(ConnectionId id) override { parts_.owners.erase(id); }
  void session_established(Instant now) override;
  void session_lost(Instant now) override;
  void attempt_failed(Instant now) override;
  void given_up(std::string_view reason) override;
  void open_accepted(const Open& theirs) override;
  [[nodiscard]] bool follows_restart(Instant now) const override;
  std::expected<void, Notification> update_received(Bytes body, Instant now) override;
  std::expected<void, Notification> catalog_message_received(Bytes body, Instant now) override;
  [[nodiscard]] bool has_paused() const override { return reading_.is_paused; }
  void take_more_updates(Bytes& input) override;
  void refresh_requested(Family family) override;
  void flowspec_requested(Family family) override;
  [[nodiscard]] bool may_establish() const override { return parts_.rib.is_vacant(slot_); }
  // A route server offers no catalogs, since a client's second choice is found only among loose
  // offers. Nor does a router with a log of UPDATEs, which would miss their routes.
  [[nodiscard]] bool offers_catalogs() const override {
    return !parts_.settings.config->server && !parts_.settings.config->mrt;
  }
  [[nodiscard]] bool reflects() const override { return parts_.settings.meds.reflects; }
  void reflecting_changed() override {
    for (NeighborObserver* observer : parts_.observers) observer->reflecting_changed(*this);
  }
  [[nodiscard]] bool may_lengthen_hold_time() const override {
    return config_.is_hold_time_default;
  }

  [[nodiscard]] Source source_for(const Connection& connection, Instant last_heard) const;
  void join_table(Instant last_heard);
  void join_with_further_slots();
  void join_with(Slot further);
  void drop_offers();
  void update_import_profile(Slot slot, const Link& link, const Agreement& agreement);
  void report_state();
  void note_heard(Instant now);
  void note_sync();
  void follow_return(Instant now);
  // Over its slots, while it has routes.
  [[nodiscard]] std::size_t sum_of(const auto& count) const;
  std::expected<void, Notification> take_paths(Update& update);
  std::unexpected<Notification> pass_limit(const std::string& excess);
  std::expected<Update*, Notification> decode(Bytes body, Instant now);
  std::expected<void, Notification> commit_input();
  std::expected<void, Notification> import_update(Bytes body, Instant now);
  void begin_read(std::size_t bytes);
  [[nodiscard]] bool may_wait() const;
  bool leave_to_a_job(Bytes body);
  std::expected<void, Notification> import_waiting_updates(Instant now);
  std::expected<void, Notification> import_left(const ImportJob& job, ImportJob::Left left,
                                                Instant now);
  bool commit_routes();
  [[nodiscard]] bool may_pass_a_limit(std::size_t more_prefixes) const;
  [[nodiscard]] bool is_bfd_up() const { return std::string_view{bfd_state_} == "up"; }
  void disable_if_told_to(Instant now);
  void review_quarantine(Instant now);
  void note_loss();
  void begin_help(bool was_cut, Instant now);
  [[nodiscard]] std::size_t stale_of(Family family) const;
  // Towards its limits.
  [[nodiscard]] std::size_t counted_of(Family family) const;
  void expire_stale_routes(PerFamily<bool> spared);
  // Says when to call again.
  Instant review_help(Instant now);
  void end_help();
  [[nodiscard]] Instant start_of_deadlines(Instant now) const;
  [[nodiscard]] SourceState source_state() const;
  [[nodiscard]] ImportProfile import_profile(Slot slot, const Link& link,
                                             const Agreement& agreement);
  void log_unclaimed_routes();
  [[nodiscard]] ExportProfile export_profile(const Connection& connection) const;
  Circumstances circumstances(const Connection& connection, Instant now);
  [[nodiscard]] SourceState link_state() const {
    return life_.is_lifeless() ? SourceState::suspect : judge_.state();
  }
  void look_at_link(Connection& connection, Instant now);
  void report_link(SourceState before, Instant now);
  void report_loss(Instant now);
  void follow_silence(Instant now);
  void note_ending(const Connection::Ending& ending, Instant now);
  Instant review_quality(Instant now);
  void log_malformed(const Update& update, Bytes body);
  void log_start_if_allowed(Instant now);
  void log_session(std::string text);
  void log(std::string_view text);

  RouterParts& parts_;
  Slot slot_;
  Slots slots_{slot_};
  NeighborConfig config_;
  Session session_;
  LinkJudge judge_;
  LifeWatch life_;
  LinkQuality quality_;
  bool is_silent_ = false;
  bool has_heard_bfd_ = false;  // in this session
  std::unique_ptr<RestartHelp> help_;
  std::unique_ptr<ReceivedPaths> paths_;
  Instant noted_keepalive_;
  NeighborHistory history_;
  CatalogReader::Progress reading_;
  UnclaimedRoutes unclaimed_;
  bool draining_ = false;
  Linger linger_ = Linger::no;  // counts only while it is draining
  bool is_down_over_limit_ = false;
  std::optional<Offence> offence_;
  Quarantine quarantine_;
  PerFamily<bool> still_sending_;
  bool makes_jobs_ = false;  // these three are of the latest read
  std::size_t bytes_in_read_ = 0;
  std::size_t bytes_in_series_ = 0;
  const char* bfd_state_ = "down";
  BfdTimes bfd_times_;
  // Each accusation is a chance to take a stall for a cut, and losses may never end. A flapping
  // link of our own AS must not use up the accusations of the neighbor's.
  RateLimit accusations_of_its_as_{3, Seconds{20}};
  RateLimit accusations_by_our_as_{3, Seconds{20}};
  RateLimit complaints_{10, Seconds{10}};
  RateLimit session_lines_{10, Seconds{10}};  // a session whose start was logged has its end logged
  bool is_session_logged_ = false;
  std::size_t sessions_not_logged_ = 0;
};

}  // namespace kestrel
