#include "core/router/neighbor.hpp"

#include <fmt/format.h>

#include "core/policy/interim_filter.hpp"
#include "core/policy/roa_table.hpp"
#include "core/router/flow_router.hpp"
#include "core/router/higher_limit.hpp"
#include "core/router/other_ways.hpp"
#include "core/router/received_paths.hpp"
#include "core/router/router_sync.hpp"
#include "core/table/tails.hpp"

namespace kestrel {
namespace {

bool has_slow_bfd(const NeighborConfig& config) {
  const Duration interval = config.bfd_interval.value_or(usual_bfd_interval(config.bfd));
  return config.bfd != BfdUse::off && interval * config.bfd_multiplier > Seconds{1};
}

void continue_wait(auto& after, const auto& before, RouterParts& parts) {
  if (!after.roas || !after.roas->is_awaited()) return;
  const auto [filter, roas] = kestrel::continue_wait({before.filter, before.roas}, after.filter,
                                                     [&] { return parts.awaited_roas(); });
  after.filter = filter;
  after.roas = roas;
}

LifeWatch::Terms terms_of(const Connection& connection) {
  const Duration hold_time = connection.agreement.hold_time;
  return {hold_time, connection.agreement.theirs.is_from_kestrel() ? Seconds{1} : hold_time / 3};
}

}  // namespace

bool have_same_limits(const NeighborConfig& one, const NeighborConfig& other) {
  return prefix_limit(one) == prefix_limit(other) && one.max_prefixes_of == other.max_prefixes_of &&
         one.max_origins == other.max_origins &&
         one.stays_down_over_limit == other.stays_down_over_limit;
}

bool forbids(const NeighborConfig& config, const Offence& offence) {
  const auto is_over = [](std::uint64_t count, auto limit) { return limit && count > *limit; };
  return offence.prefixes.ipv4 + offence.prefixes.ipv6 > prefix_limit(config) ||
         is_over(offence.prefixes.ipv4, config.max_prefixes_of.ipv4) ||
         is_over(offence.prefixes.ipv6, config.max_prefixes_of.ipv6) ||
         is_over(offence.origins, config.max_origins);
}

std::string too_many_origins(std::uint64_t limit) {
  return fmt::format(
      "routes of more than {} origin ASes look like a leak; if they are not, set max_prefixes",
      limit);
}

std::shared_ptr<const RoaTable> RouterParts::awaited_roas() {
  std::shared_ptr<const RoaTable> latest = latest_awaited_roas.lock();
  if (!latest) latest_awaited_roas = latest = rib.awaited_roas();
  return latest;
}

Neighbor::Neighbor(RouterParts& parts, Slot slot, NeighborConfig config, std::uint64_t seed,
                   Instant now)
    : parts_{parts},
      slot_{slot},
      config_{std::move(config)},
      session_{parts.settings.self_towards(config_.session),
               config_.session,
               config_.passive,
               parts.host,
               *this,
               seed,
               now} {
  session_.set_restart_time(config_.max_prefixes_restart);
  disable_if_told_to(now);
}

void Neighbor::reconfigure(NeighborConfig config, Instant now) {
  const NeighborConfig before = std::exchange(config_, std::move(config));
  const bool has_new_limit = !have_same_limits(before, config_);
  session_.set_restart_time(config_.max_prefixes_restart);
  if (!before.enabled) draining_ = false;
  if (is_enabled_by(before, config_)) {
    is_down_over_limit_ = false;
    session_.enable(now);
  }
  disable_if_told_to(now);
  session_.reconfigure(parts_.settings.self_towards(config_.session), config_.session,
                       config_.passive, now);
  if (has_new_limit) session_.end_back_off(now);
  if (has_a_higher_limit(config_, before)) quarantine_.lift();
  if (evades_log_of(*parts_.settings.config))
    session_.reset({ErrorCode::configuration_changed}, now);
  if (config_.session.graceful_restart == GracefulRestart::off)
    given_up("graceful_restart = false");
  update_profiles();
  if (!is_established()) return;
  if (const auto within_limit = commit_input(); !within_limit)
    session_.reset(within_limit.error(), now);
  disable_if_told_to(now);
}

bool Neighbor::is_enabled_by(const NeighborConfig& before, const NeighborConfig& after) const {
  return after.enabled &&
         (!before.enabled || (is_down_over_limit_ && !have_same_limits(before, after)));
}

void Neighbor::enable(Instant now) {
  offence_.reset();
  is_down_over_limit_ = false;
  session_.enable(now);
}

void Neighbor::disable(const Notification& reason, Instant now) {
  is_down_over_limit_ = false;
  session_.disable(reason, now);
  draining_ = false;
}

Penalty Neighbor::penalty() const {
  return {session_.back_off(), quarantine_.is_in_force(), is_down_over_limit_, offence_};
}

void Neighbor::resume(const Penalty& penalty, Instant now) {
  session_.resume(penalty.back_off, now);
  if (penalty.is_quarantined) quarantine_.impose();
  is_down_over_limit_ = penalty.is_down;
  offence_ = penalty.offence;
  disable_if_told_to(now);
}

void Neighbor::disable_if_told_to(Instant now) {
  if (!session_.is_enabled() || (config_.enabled && !is_down_over_limit_)) return;
  session_.disable({ErrorCode::administrative_shutdown}, now);
  if (is_down_over_limit_) log("disabled for passing max_prefixes, until `enable` or a new limit");
}

void Neighbor::update_profiles() {
  const Connection* connection = session_.established();
  if (connection == nullptr && !help_) return;
  Rib& rib = parts_.rib;
  log_unclaimed_routes();
  for (const Slot slot : slots_) {
    connection != nullptr ? update_import_profile(slot, connection->link, connection->agreement)
                          : update_import_profile(slot, help_->link, help_->agreement);
  }
  if (connection == nullptr) return;

  ExportProfile exporting = export_profile(*connection);
  if (const ExportProfile* before = rib.exporter().profile(slot_))
    continue_wait(exporting, *before, parts_);
  if (exporting.takes_other_paths()) rib.path_senders().adopt(slot_);
  rib.exporter().change_profile(slot_, exporting);
}

void Neighbor::update_import_profile(Slot slot, const Link& link, const Agreement& agreement) {
  Rib& rib = parts_.rib;
  rib.set_internal_role(slot, config_.reflector_client, may_offer_spares(config_, agreement));
  ImportProfile profile = import_profile(slot, link, agreement);
  const ImportProfile& before = rib.import_profile(slot);
  continue_wait(profile, before, parts_);
  if (!judge_alike(profile, before)) rib.reassess(slot, differences(before, profile));
  rib.change_import_profile(std::move(profile));
}

ImportProfile Neighbor::import_profile(Slot slot, const Link& link, const Agreement& agreement) {
  ImportProfile profile =
      make_import_profile(parts_.settings, config_, slot, link, agreement, draining_, linger_);
  profile.is_quarantined = quarantine_.is_in_force();
  profile.is_poor = is_poor();
  if (profile.relationship != Relationship::internal) return profile;
  profile.note_unclaimed = [this](const Attributes& route) {
    if (unclaimed_.note(route)) log_unclaimed_routes();
  };
  return profile;
}

void Neighbor::log_unclaimed_routes() {
  if (const auto line = unclaimed_.take_line(*parts_.settings.config)) log(*line);
}

void Neighbor::review_quarantine(Instant now) {
  if (!quarantine_.is_in_force() || !is_established()) return;
  std::optional<Duration> longest_pause;
  if (owes_end_of_rib()) longest_pause = session_.established()->agreement.hold_time;
  if (!has_sent_its_table() &&
      (!quarantine_.has_whole_table(received(), is_suspect(), longest_pause, now) ||
       session_.established()->has_unread()))
    return;
  quarantine_.lift();
  update_profiles();
}

// A departing router's own choices stay as they are. With every preference at zero, a peer's route
// could displace a customer's, which providers would then lose.
ExportProfile Neighbor::export_profile(const Connection& connection) const {
  ExportProfile profile =
      make_export_profile(parts_.settings, config_, connection.link, connection.agreement,
                          draining_ || (parts_.is_departing && !helps_us_restart()));
  profile.asks_to_linger =
      profile.relationship == Relationship::internal && is_lingering() && !parts_.is_departing;
  parts_.settings.hide_specifics(slot_, profile);
  return profile;
}

void Neighbor::set_draining(bool draining, Linger linger) {
  if (draining && !draining_) ++history_.drains;
  draining_ = draining;
  linger_ = linger;
  update_profiles();
}

Bytes Neighbor::receive(ConnectionId id, Bytes bytes, Instant now) {
  reading_.effort = 0;
  const bool had_sent_its_table = is_established() && has_sent_its_table();
  begin_read(bytes.size());
  const Bytes unread = session_.received(id, bytes, now);
  if (is_established()) {
    note_heard(now);
    note_sync();
    if (judge_.is_suspect()) follow_return(now);
    if (const auto committed = commit_input(); !committed) session_.reset(committed.error(), now);
    // Hundreds of members' small tables would crowd out the lone changes.
    if (!had_sent_its_table && has_sent_its_table() &&
        config_.session.relationship == Relationship::route_server_client)
      parts_.rib.exporter().forget_event();
    parts_.rib.exporter().end_input(slot_, bytes.size() - unread.size());
    review_quarantine(now);
    if (help_ || quarantine_.is_in_force()) timers_changed();
  }
  disable_if_told_to(now);
  return unread;
}

void Neighbor::set_heartbeat(Heartbeat heartbeat, Instant now) {
  judge_.set_heartbeat(heartbeat, now);
  if (heartbeat == Heartbeat::heard) life_.note_alive(now);
  has_heard_bfd_ |= heartbeat == Heartbeat::heard;
  if (judge_.wants_look(now) || now >= life_.deadline()) timers_changed();
}

void Neighbor::set_bfd_silence(Instant since, Instant now) {
  const Connection* connection = session_.established();
  if (connection == nullptr || connection->agreement.hold_time == Seconds{0}) return;
  if (since < connection->opened_at) since = never;
  life_.set_bfd_silence(since, parts_.host.health(connection->id), terms_of(*connection), now);
  timers_changed();
}

Instant Neighbor::run_timers(Instant now) {
  Instant next = session_.run_timers(now);
  next = std::min(next, review_quality(now));
  if (help_) next = std::min(next, review_help(now));
  Connection* connection = session_.established();
  if (connection != nullptr && !is_session_logged_) {  // or the log's last word would stay "down"
    const bool has_lasted = now - history_.last_up.value_or(now) >= Seconds{1};
    if (has_lasted) log_start_if_allowed(now);
    next = std::min(next, now + Seconds{1});
  }
  review_quarantine(now);
  // If that is overdue, it waits for unread bytes, and reading them wakes the timers.
  if (connection != nullptr && quarantine_.deadline() > now)
    next = std::min(next, quarantine_.deadline());
  // With a hold time of zero no keepalive may be sent, and silence is no fault.
  if (connection == nullptr || connection->agreement.hold_time == Seconds{0}) return next;
  if (std::exchange(noted_keepalive_, session_.last_keepalive()) != session_.last_keepalive()) {
    judge_.note_keepalive(now);
    if (has_slow_bfd(config_))
      life_.note_keepalive(parts_.host.health(connection->id), terms_of(*connection), now);
  }
  // As after a cut, what its kernel resends is no sign of life.
  if (const auto since = connection->take_wait_for_dropped())
    life_.note_outage(*since, parts_.host.health(connection->id), terms_of(*connection), now);
  const SourceState before = link_state();
  if (judge_.wants_look(now)) look_at_link(*connection, now);
  if (now >= life_.deadline()) {
    if (is_bfd_up()) life_.note_was_alive(now - bfd_times_.expiry, terms_of(*connection));
    life_.look(parts_.host.health(connection->id), terms_of(*connection), now);
  }
  if (link_state() != before) report_link(before, now);
  follow_silence(now);
  next = std::min(next, review_quality(now));
  const bool is_hasty =
      judge_.wants_keepalives() || has_slow_bfd(config_) || connection->has_probed();
  return std::min({next, judge_.deadline(), life_.deadline(),
                   is_hasty ? session_.hasten_keepalive(now) : never});
}

Circumstances Neighbor::circumstances(const Connection& connection, Instant now) {
  Circumstances found{.is_another_make = !connection.agreement.theirs.is_from_kestrel(),
                      .bfd = bfd_times_,
                      .has_routes = accepted() > 0};
  const Relationship relationship = config_.session.relationship;
  if (relationship == Relationship::customer)
    found.has_other_way = [this] { return has_other_way(parts_.rib.table(), slot_); };
  if (relationship == Relationship::route_server) found.culprit = Culprit::elsewhere;
  if (relationship == Relationship::route_server_client) {
    const std::optional<Instant> alarm = judge_.unexplained_since();
    found.culprit = alarm ? parts_.roll_call.culprit(*alarm, now) : Culprit::unknown;
  }
  return found;
}

void Neighbor::look_at_link(Connection& connection, Instant now) {
  const Circumstances around = circumstances(connection, now);
  const Instant last_outage = judge_.unanswered_since();
  const ConnectionHealth health = parts_.host.health(connection.id);
  const bool was_on_probation = judge_.is_on_probation();
  if (judge_.look(health, around, now)) connection.probe();
  if (judge_.take_early_report()) report_loss(now);
  if (judge_.is_on_probation() && !was_on_probation && connection.agreement.catalogs)
    send_sync(connection, now);
  if (judge_.unanswered_since() == last_outage) return;
  life_.note_outage(judge_.unanswered_since(), health, terms_of(connection), now);
}

const char* Neighbor::suspect_reason() const {
  return life_.is_lifeless() ? "the neighbor has sent nothing new for longer than the hold time"
                             : judge_.reason();
}

void Neighbor::report_state() {
  for (const Slot slot : slots_) parts_.rib.set_state(slot, source_state());
}

void Neighbor::note_heard(Instant now) {
  for (const Slot slot : slots_) parts_.rib.note_heard(slot, start_of_deadlines(now));
}

void Neighbor::note_sync() {
  if (!session_.established()->sync.owed) return;
  if (config_.session.relationship == Relationship::internal) {
    parts_.owes_synced = true;
  } else {
    parts_.returning.insert(slot_);
  }
}

void Neighbor::follow_return(Instant now) {
  const Connection& connection = *session_.established();
  if (!connection.agreement.catalogs || connection.sync.confirmed != connection.sync.asked) return;
  judge_.confirm_return(now);
  if (judge_.wants_look(now)) timers_changed();
}

void Neighbor::report_link(SourceState before, Instant now) {
  report_state();
  if (before == SourceState::usable) {
    ++history_.suspicions;
    history_.last_suspect = now;
    if (!judge_.hears_bfd()) report_loss(now);  // or one false loss could breed others
  }
  log(is_suspect() ? fmt::format("the link is suspect: {}; {}", suspect_reason(),
                                 link_state() == SourceState::suspect
                                     ? "its routes are out of use"
                                     : "its routes serve where there is no other")
                   : "the link is in use again");
  const bool stays_suspect = before != SourceState::usable && is_suspect();
  for (NeighborObserver* observer : parts_.observers)
    stays_suspect ? observer->link_regraded(*this) : observer->link_judged(*this);
}

std::size_t Neighbor::sum_of(const auto& count) const {
  if (!is_established() && !help_) return 0;
  std::size_t sum = 0;
  for (const Slot slot : slots_) sum += count(parts_.rib.table().sources[slot]);
  return sum;
}

std::size_t Neighbor::received() const {
  return sum_of([](const Source& source) { return source.received; });
}

std::size_t Neighbor::received_of(Family family) const {
  return sum_of([=](const Source& source) { return source.received_of[family]; });
}

// A neighbor may return with other prefixes, and cannot withdraw its stale ones.
std::size_t Neighbor::counted_of(Family family) const {
  return received_of(family) - (help_ ? stale_of(family) : 0);
}

LimitUse Neighbor::tightest_limit(const NeighborConfig& config) const {
  LimitUse tightest{0, prefix_limit(config)};
  for (const Family family : all_families) {
    if (config.session.families[family]) tightest.received += counted_of(family);
  }
  for (const Family family : all_families) {
    const std::optional<std::uint32_t> limit = config.max_prefixes_of[family];
    if (!limit || !config.session.families[family]) continue;
    const LimitUse use{counted_of(family), *limit, family};
    if (use.share() > tightest.share()) tightest = use;
  }
  return tightest;
}

std::optional<std::string> Neighbor::excess_of_origins(const NeighborConfig& config) const {
  if (!config.max_origins || !is_established()) return std::nullopt;
  const auto has_too_many = [this, limit = *config.max_origins](Slot slot) {
    return has_more_origins_than(parts_.rib.table(), slot, limit);
  };
  if (std::ranges::none_of(slots_, has_too_many)) return std::nullopt;
  return too_many_origins(*config.max_origins);
}

double Neighbor::share_of_limits() const {
  const double of_prefixes = tightest_limit(config_).share();
  if (!config_.max_origins || !is_established()) return of_prefixes;
  const std::size_t origins = count_origins(parts_.rib.table(), slot_, *config_.max_origins / 2);
  return std::max(of_prefixes,
                  static_cast<double>(origins) / static_cast<double>(*config_.max_origins));
}

std::size_t Neighbor::accepted() const {
  return sum_of([](const Source& source) { return source.accepted; });
}

Source Neighbor::source_for(const Connection& connection, Instant last_heard) const {
  const Open& theirs = connection.agreement.theirs;
  return {.address = config_.session.address,
          .port = config_.session.port,
          .asn = theirs.asn,
          .id = theirs.id,
          .relationship = config_.session.relationship,
          .reflector_client = config_.reflector_client,
          .grace = connection.agreement.hold_time + Seconds{5},
          .last_heard = last_heard,
          .takes_catalogs = connection.agreement.catalogs,
          .is_kestrel = theirs.catalogs || theirs.reflects.has_value(),
          .may_offer_spares = may_offer_spares(config_, connection.agreement)};
}

void Neighbor::join_table(Instant last_heard) {
  Connection& connection = *session_.established();
  Source source = source_for(connection, last_heard);
  history_.is_kestrel = connection.agreement.theirs.is_from_kestrel();
  history_.path_mtu = parts_.host.health(connection.id).path_mtu;
  if (KernelTable* kernel = parts_.rib.kernel(); kernel != nullptr && help_) {
    kernel->neighbor_returned(config_.session.address);
  } else if (kernel != nullptr) {
    source.costs = kernel->source_up(slot_, config_.session);
  }
  unclaimed_ = {};
  parts_.rib.add_neighbor(
      source, import_profile(slot_, connection.link, connection.agreement),
      {export_profile(connection), &connection.output(), &history_.sent,
       connection.agreement.catalogs, connection.agreement.features().has(Feature::markers)});
  if (connection.agreement.features().has(Feature::route_questions))
    parts_.rib.exporter().holds().questions().allow_examples(slot_);
  join_with_further_slots();
  if (config_.session.relationship == Relationship::route_server_client &&
      connection.agreement.hold_time != Seconds{0}) {
    parts_.roll_call.add(slot_, session_);
  }
}

void Neighbor::take_over_session(Instant last_heard) {
  join_table(last_heard);
  note_sync();
  is_session_logged_ = true;
  timers_changed();
  for (NeighborObserver* observer : parts_.observers) observer->neighbor_up(*this);
}

void Neighbor::session_established(Instant now) {
  join_table(start_of_deadlines(now));
  const Connection& connection = *session_.established();
  still_sending_ = connection.agreement.families;
  if (help_) {
    help_->note_return(connection, now);
    expire_stale_routes(help_->families);
    update_profiles();
  }
  quarantine_.begin_session();
  offence_.reset();
  ++history_.established_count;
  history_.asn = connection.agreement.theirs.asn;
  history_.last_up = now;
  log_start_if_allowed(now);
  for (NeighborObserver* observer : parts_.observers) observer->neighbor_up(*this);
}

void Neighbor::session_lost(Instant now) {
  history_.last_down = now;
  if (offence_) offence_->at = now;
  const Connection::Ending& ending = session_.established()->ending;
  if (ending.is_ours && ending.notification && ending.notification->unwrapped().is_over_limit())
    quarantine_.impose();
  const bool was_cut = link_state() == SourceState::suspect ||
                       (is_suspect() && session_.established()->ending.is_ours);
  if (ending.is_path_dead && !is_suspect()) report_loss(now);
  note_ending(ending, now);
  judge_ = {};
  life_ = {};
  reading_ = {};
  parts_.roll_call.remove(slot_);
  if (is_session_logged_ || session_lines_.allow(now)) {
    log_session(fmt::format("down: {}", session_.last_error()));
  } else {
    ++sessions_not_logged_;
  }
  // Its routes may outlast the session. A fault in them can end nothing more.
  if (session_.established()->agreement.theirs.restarts_gracefully())
    std::ignore = import_waiting_updates(now);
  parts_.rib.end_session(slot_, now);
  begin_help(was_cut, now);
  if (!help_) drop_offers();
  for (NeighborObserver* observer : parts_.observers) observer->neighbor_down(*this);
}

void Neighbor::attempt_failed(Instant now) {
  if (complaints_.allow(now)) log(session_.last_error());
}

std::expected<void, Notification> Neighbor::update_received(Bytes body, Instant now) {
  ++history_.updates_received;
  for (NeighborObserver* observer : parts_.observers) observer->update_received(*this, body);
  if (leave_to_a_job(body)) return {};
  if (auto imported = import_waiting_updates(now); !imported) return imported;
  return import_update(body, now);
}

std::expected<void, Notification> Neighbor::import_update(Bytes body, Instant now) {
  Rib& rib = parts_.rib;
  const auto update = decode(body, now);
  if (!update) return std::unexpected(update.error());
  if (parts_.flows && !((*update)->other_reach.empty() && (*update)->other_unreach.empty())) {
    if (auto taken = parts_.flows->receive(*this, **update, now); !taken) return taken;
  }
  if (const auto family = (*update)->end_of_rib;
      family && std::exchange(still_sending_[*family], false)) {
    for (const Slot slot : slots_) rib.stale_routes().expire(slot, *family);
  }
  if (paths_ && families_with_path_ids() != PerFamily<bool>{}) return take_paths(**update);
  rib.importer().add(rib.import_profile(slot_), **update, body,
                     session_.established()->agreement.families);
  if (rib.importer().wants_commit()) return commit_input();
  return {};
}

void Neighbor::take_more_updates(Bytes& input) {
  if (makes_jobs_) return;
  const Bytes all = input;
  history_.updates_received += parts_.rib.importer().add_alike(input);
  if (input.size() == all.size()) return;
  bytes_in_series_ += all.size() - input.size();
  for (NeighborObserver* observer : parts_.observers)
    observer->updates_received(*this, all.first(all.size() - input.size()));
}

std::expected<void, Notification> Neighbor::catalog_message_received(Bytes body, Instant now) {
  CatalogFetcher::Limits limits{prefix_limit(config_)};
  for (const Family family : all_families) {
    limits.of_family[family] = config_.max_prefixes_of[family].value_or(limits.total);
  }
  return CatalogReader{parts_.rib,
                       slot_,
                       session_.established()->agreement.families,
                       limits,
                       [&](Bytes specimen) { return decode(specimen, now); },
                       history_.updates_received,
                       now,
                       reading_,
                       session_.established()->sync,
                       parts_.flood,
                       session_.established()->agreement.features()}
      .read(body);
}

std::expected<Update*, Notification> Neighbor::decode(Bytes body, Instant now) {
  auto update = parts_.decoder.decode(body, session_.established()->agreement.dialect);
  if (!update || !(*update)->fault.empty()) ++history_.malformed_updates;
  if (update && !(*update)->fault.empty() && complaints_.allow(now)) log_malformed(**update, body);
  return update;
}

void Neighbor::refresh_requested(Family family) { parts_.rib.exporter().resend(slot_, family); }

void Neighbor::flowspec_requested(Family family) {
  if (parts_.flows) parts_.flows->resend(slot_, family);
}

// Rejected routes are stored too, so they count towards the limit.
std::expected<void, Notification> Neighbor::commit_input() {
  if (!commit_routes()) return table_is_full();
  const LimitUse use = tightest_limit(config_);
  const std::optional<std::string> excess =
      use.is_exceeded() ? fmt::format("more than {} {}prefixes", use.limit,
                                      use.family ? fmt::format("{} ", to_string(*use.family)) : "")
                        : excess_of_origins(config_);
  if (!excess) return {};
  offence_ = {.prefixes = {counted_of(Family::ipv4), counted_of(Family::ipv6)},
              .origins = use.is_exceeded() ? 0 : config_.max_origins.value_or(0) + 1};
  return pass_limit(*excess);
}

std::unexpected<Notification> Neighbor::pass_limit(const std::string& excess) {
  is_down_over_limit_ = config_.stays_down_over_limit;
  if (config_.max_prefixes_restart && !is_down_over_limit_) {
    log(fmt::format("it has passed its limit, and may return in {} s, or after `enable`",
                    config_.max_prefixes_restart->count()));
  }
  return std::unexpected(Notification{ErrorCode::prefix_limit_reached, excess});
}

// RFC 7606 §6.
void Neighbor::log_malformed(const Update& update, Bytes body) {
  constexpr std::size_t most_prefixes = 8;
  constexpr std::size_t most_bytes = 512;
  std::vector<std::string> prefixes;
  for (const Announcement& announcement : update.announced) {
    for_each_prefix(announcement.nlri, [&](const Prefix& prefix) {
      if (prefixes.size() < most_prefixes) prefixes.push_back(to_string(prefix));
      if (prefixes.size() == most_prefixes) prefixes.emplace_back("...");
    });
  }
  log(fmt::format("malformed UPDATE: {}; {} for {}; message {:02x}", update.fault,
                  update.treat_as_withdraw ? "treated as a withdrawal" : "attribute discarded",
                  fmt::join(prefixes, " "),
                  fmt::join(body.first(std::min(body.size(), most_bytes)), "")));
}

void Neighbor::log_start_if_allowed(Instant now) {
  is_session_logged_ = session_lines_.allow(now);
  if (!is_session_logged_) return;
  const Seconds hold_time = session_.established()->agreement.hold_time;
  log_session(fmt::format("established, hold time {} s", hold_time.count()));
}

void Neighbor::log_session(std::string text) {
  if (const std::size_t count = std::exchange(sessions_not_logged_, 0); count > 0) {
    text += fmt::format(" ({} brief sessions were not logged)", count);
  }
  log(text);
}

void Neighbor::log(std::string_view text) {
  parts_.host.log(fmt::format("neighbor {}: {}", config_.name, text));
}

}  // namespace kestrel
