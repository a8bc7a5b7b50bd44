#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "core/base/rate_limit.hpp"
#include "core/router/agenda.hpp"
#include "core/router/catalog_reader.hpp"
#include "core/router/life_watch.hpp"
#include "core/router/link_judge.hpp"
#include "core/router/profiles.hpp"
#include "core/router/quarantine.hpp"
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

std::string too_many_origins(std::uint64_t limit);

struct LimitUse {
  std::size_t received = 0;
  std::uint32_t limit = 0;
  std::optional<Family> family;  // nothing for the limit on both together

  [[nodiscard]] double share() const { return static_cast<double>(received) / limit; }
  [[nodiscard]] bool is_exceeded() const { return received > limit; }
};

class Neighbor;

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
  RollCall roll_call{host};
  std::weak_ptr<const RoaTable> latest_awaited_roas;

  // The latest stand-in for RPKI records, or a new one.
  std::shared_ptr<const RoaTable> awaited_roas();
};

struct NeighborHistory {
  std::uint64_t established_count = 0;
  Asn asn{};  // in its last session
  std::optional<Instant> last_up;
  std::optional<Instant> last_down;
  std::uint64_t drains = 0;
  std::uint64_t suspicions = 0;
  std::optional<Instant> last_suspect;
  std::uint64_t updates_received = 0;
  OutputCounters sent;
};

// Joins one configured neighbor's session to the table.
class Neighbor : private SessionListener {
 public:
  Neighbor(RouterParts& parts, Slot slot, NeighborConfig config, std::uint64_t seed, Instant now);

  // Resets the session only if it has to be negotiated again.
  void reconfigure(NeighborConfig config, Instant now);
  // Takes up a change in the router's settings.
  void update_profiles();
  // At an operator's word. A neighbor that the configuration disables must not be enabled.
  void enable(Instant now);
  void disable(const Notification& reason, Instant now);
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

  [[nodiscard]] Slot slot() const { return slot_; }
  [[nodiscard]] const NeighborConfig& config() const { return config_; }
  [[nodiscard]] Session& session() { return session_; }
  [[nodiscard]] const Session& session() const { return session_; }
  [[nodiscard]] const NeighborHistory& history() const { return history_; }
  // Zero while it has yet to be learned.
  [[nodiscard]] Asn asn() const {
    return config_.session.learns_asn() ? history_.asn : config_.session.asn;
  }
  [[nodiscard]] bool is_established() const { return session_.established() != nullptr; }
  [[nodiscard]] bool is_draining() const { return draining_; }
  // Whether that change of its settings lets it up again.
  [[nodiscard]] bool is_enabled_by(const NeighborConfig& before, const NeighborConfig& after) const;
  // Whether its session must start again without catalogs, for the log of UPDATEs in `config`.
  [[nodiscard]] bool evades_log_of(const Config& config) const {
    return config.mrt && is_established() && session_.established()->agreement.catalogs;
  }
  // It has sent an End-of-RIB for each family of the session.
  [[nodiscard]] bool has_sent_its_table() const { return still_sending_ == PerFamily<bool>{}; }
  [[nodiscard]] bool is_suspect() const { return link_state() != SourceState::usable; }
  // Null unless suspect.
  [[nodiscard]] const char* suspect_reason() const;
  [[nodiscard]] const LinkJudge& judge() const { return judge_; }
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
  std::expected<void, Notification> update_received(Bytes body, Instant now) override;
  std::expected<void, Notification> catalog_message_received(Bytes body, Instant now) override;
  [[nodiscard]] bool has_paused() const override { return reading_.is_paused; }
  void take_more_updates(Bytes& input) override;
  void refresh_requested(Family family) override;
  [[nodiscard]] bool may_establish() const override { return parts_.rib.is_vacant(slot_); }
  // A route server offers no catalogs, since a client's second choice is found only among loose
  // offers. Nor does a router with a log of UPDATEs, which would miss their routes.
  [[nodiscard]] bool offers_catalogs() const override {
    return !parts_.settings.config->server && !parts_.settings.config->mrt;
  }
  [[nodiscard]] bool reflects() const override { return parts_.settings.meds.reflects; }
  [[nodiscard]] bool may_lengthen_hold_time() const override {
    return config_.is_hold_time_default;
  }

  std::expected<Update*, Notification> decode(Bytes body, Instant now);
  std::expected<void, Notification> commit_input();
  [[nodiscard]] bool is_passive() const {
    return config_.passive || config_.session.address.is_unspecified();
  }
  [[nodiscard]] bool is_bfd_up() const { return std::string_view{bfd_state_} == "up"; }
  void disable_if_told_to(Instant now);
  void review_quarantine(Instant now);
  [[nodiscard]] ImportProfile import_profile(const Connection& connection);
  void log_unclaimed_routes();
  [[nodiscard]] ExportProfile export_profile(const Connection& connection) const;
  Circumstances circumstances(const Connection& connection, Instant now);
  [[nodiscard]] SourceState link_state() const {
    return life_.is_lifeless() ? SourceState::suspect : judge_.state();
  }
  void look_at_link(Connection& connection, Instant now);
  void report_link(SourceState before, Instant now);
  void log_malformed(const Update& update, Bytes body);
  void log_start_if_allowed(Instant now);
  void log_session(std::string text);
  void log(std::string_view text);

  RouterParts& parts_;
  Slot slot_;
  NeighborConfig config_;
  Session session_;
  LinkJudge judge_;
  LifeWatch life_;
  Instant noted_keepalive_;
  NeighborHistory history_;
  CatalogReader::Progress reading_;
  UnclaimedRoutes unclaimed_;
  bool draining_ = false;
  Linger linger_ = Linger::no;  // counts only while it is draining
  bool is_down_over_limit_ = false;
  Quarantine quarantine_;
  PerFamily<bool> still_sending_;
  const char* bfd_state_ = "down";
  BfdTimes bfd_times_;
  RateLimit complaints_{10, Seconds{10}};
  RateLimit session_lines_{10, Seconds{10}};  // a session whose start was logged has its end logged
  bool is_session_logged_ = false;
  std::size_t sessions_not_logged_ = 0;
};

}  // namespace kestrel
