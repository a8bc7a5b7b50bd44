// The part of Neighbor that deals with graceful restarts, its own and ours.

#include <fmt/format.h>

#include "core/router/neighbor.hpp"

namespace kestrel {

bool Neighbor::helps_us_restart() const {
  const Connection* connection = session_.established();
  return connection != nullptr && connection->agreement.ours.restarts_gracefully() &&
         connection->agreement.theirs.restart && !parts_.forgoes_restart;
}

bool Neighbor::owes_end_of_rib() const {
  const Connection* connection = session_.established();
  return connection != nullptr && connection->agreement.ours.restart &&
         connection->agreement.theirs.restart && !has_sent_its_table();
}

bool Neighbor::follows_restart(Instant now) const {
  return parts_.rib.exporter().defers_announcements() ||
         (config_.session.graceful_restart == GracefulRestart::on &&
          history_.established_count == 0 && now < parts_.remembered_until);
}

std::size_t Neighbor::stale() const { return stale_of(Family::ipv4) + stale_of(Family::ipv6); }

std::size_t Neighbor::stale_of(Family family) const {
  std::size_t count = 0;
  for (const Slot slot : slots_) count += parts_.rib.stale_routes().count(slot, family);
  return count;
}

void Neighbor::note_loss() {
  const Source& source = parts_.rib.table().sources[slot_];
  parts_.losses.note(parts_.rib.exporter().waits().now(), source.last_heard + source.grace);
}

// Routes that a cut has taken out of use must not come back as stale ones.
void Neighbor::begin_help(bool was_cut, Instant now) {
  note_loss();
  const Connection& ended = *session_.established();
  const std::unique_ptr<RestartHelp> earlier = std::move(help_);
  const bool has_routes = received() != 0 || parts_.rib.intake().has_any_of(slot_);
  if (was_cut || !has_routes || !ended.agreement.theirs.restarts_gracefully()) return;
  auto help =
      RestartHelp::after(ended, config_.session.graceful_restart, ended.last_heard(now), now);
  if (!help) return;
  if (parts_.rib.intake().has_any_of(slot_)) parts_.rib.installer().store_whole_intake();
  Instant older_until = never;
  if (earlier && stale() > 0) {
    // RFC 8538 §4.1 keeps what RFC 4724 §4.2 would delete. But stale routes escape the prefix
    // limits, so those of many sessions must not add up.
    const bool keeps_older =
        ended.agreement.restarts_on_notification() && !tightest_limit(config_).is_exceeded();
    older_until = keeps_older ? earlier->until_if_lost_again : now;
    if (keeps_older) help->last_heard = earlier->last_heard;
  }
  help_ = std::make_unique<RestartHelp>(std::move(*help));
  ++history_.graceful_restarts;
  for (const Slot slot : slots_) parts_.rib.stale_routes().mark(slot, older_until);
  for (const Slot slot : slots_) parts_.rib.expire_unreachable_routes(slot);
  report_state();
  note_heard(now);
  expire_stale_routes(help_->families);
  if (!is_session_logged_) return;
  log(fmt::format("it may be restarting, so its routes stay for up to {} s",
                  std::chrono::ceil<Seconds>(help_->until - now).count()));
}

void Neighbor::expire_stale_routes(PerFamily<bool> spared) {
  for (const Family family : all_families) {
    if (spared[family]) continue;
    for (const Slot slot : slots_) parts_.rib.stale_routes().expire(slot, family);
  }
  help_->families = spared;
  timers_changed();
}

void Neighbor::given_up(std::string_view reason) {
  if (!help_) return;
  const bool is_news = help_->families != PerFamily<bool>{};
  if (is_news && is_session_logged_)
    log(fmt::format("its {} stale routes go: {}", stale(), reason));
  // From our first KEEPALIVE on, a new session's routes may come at any moment.
  if (session_.state(never) < SessionState::open_confirm) {
    end_help();
  } else if (is_news) {
    expire_stale_routes({});
  }
}

// Others have the stale routes with the old identifier, and have chosen by it.
void Neighbor::open_accepted(const Open& theirs) {
  if (help_ &&
      (theirs.id != help_->agreement.theirs.id || theirs.asn != help_->agreement.theirs.asn))
    given_up("it has returned with another identifier or AS");
}

Instant Neighbor::review_help(Instant now) {
  if (now >= help_->until && stale() > 0)
    given_up(is_established() ? "its End-of-RIB is overdue" : "it has not returned in time");
  Instant older_until = never;
  // A restart time counts only against a neighbor that is away, but promise 2 always does.
  if (help_ && (help_->is_wary() || !is_established())) {
    for (const Slot slot : slots_)
      older_until = std::min(older_until, parts_.rib.stale_routes().expire_older(slot, now));
  }
  // A handshake wakes the timers, however it ends.
  if (help_ && stale() == 0 && session_.state(never) != SessionState::open_confirm) end_help();
  if (!help_ || stale() == 0) return never;
  return parts_.rib.stale_routes().has_expired() ? now + Milliseconds{1}
                                                 : std::min(help_->until, older_until);
}

void Neighbor::end_help() {
  if (help_->is_wary()) note_loss();  // the withdrawals of its stale routes have only just begun
  help_.reset();
  if (!is_established()) {
    drop_offers();
    return;
  }
  for (const Slot slot : slots_) parts_.rib.stale_routes().forget(slot);
  report_state();
}

// Promise 2 counts from the old session's last message, whatever the new one says.
Instant Neighbor::start_of_deadlines(Instant now) const {
  return help_ && help_->is_wary() ? help_->last_heard : now;
}

SourceState Neighbor::source_state() const {
  return std::max(link_state(),
                  help_ && help_->is_wary() ? SourceState::stale : SourceState::usable);
}

}  // namespace kestrel
