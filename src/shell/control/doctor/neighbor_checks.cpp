#include <map>

#include "shell/control/commands/status.hpp"
#include "shell/control/doctor/checks.hpp"
#include "shell/control/doctor/session_errors.hpp"
#include "shell/control/doctor/session_failures.hpp"
#include "shell/control/text/record.hpp"
#include "shell/io/tcp_ao.hpp"

namespace kestrel::control {
namespace {

constexpr double near_a_limit = 0.9;

bool is_wanted_up(const Neighbor& neighbor) {
  return neighbor.config().enabled &&
         (neighbor.session().is_enabled() || neighbor.is_down_over_limit());
}

void check_session(const SessionFailures& failures, const Neighbor& neighbor, Look& look) {
  const NeighborConfig& config = neighbor.config();
  if (neighbor.is_suspect()) {
    look.report(
        {"suspect_link",
         fmt::format("The link to {} seems cut: {}.", config.name, neighbor.suspect_reason()),
         "Check the link in both directions. If small packets pass, set a lower `tcp_mss`.",
         &neighbor});
  } else if (lacks_its_interface(neighbor)) {
    look.report({"no_such_interface",
                 fmt::format("This host has no interface {}, which the neighbor {} needs.",
                             quote(config.session.interface), config.name),
                 "Create it, or correct `interface`. That takes a name, and no pattern.",
                 &neighbor});
  } else if (!config.session.keys.empty() && !tcp_ao::is_supported()) {
    look.report(
        {"no_tcp_ao",
         fmt::format("The session with {} stays closed: {}.", config.name, tcp_ao::unsupported),
         "Boot such a kernel, or agree on a `password` in place of `keys`.", &neighbor});
  } else if (!neighbor.is_established()) {
    const std::string& error = neighbor.session().last_error();
    const bool is_kept_out =
        neighbor.is_down_over_limit() || neighbor.session().restart_in(look.now);
    if (config.range && !is_kept_out && was_closed_on_purpose(neighbor)) return;  // it has left
    const bool has_had_its_time = !error.empty() && !was_closed_on_purpose(neighbor) &&
                                  failures.tried_since(neighbor) + Doctor::patience < look.now;
    const std::optional<Instant> since = neighbor.history().last_down;
    look.report(
        {.code = "session_down",
         .finding = fmt::format("The session with {} {}{}{}.", config.name,
                                since ? "ended " + age_of(unix_ns(since)) : "has not come up",
                                error.empty() ? "" : ": ", error),
         .advice = advice_on_last_error(neighbor),
         .neighbor = &neighbor,
         .may_pass = !is_kept_out && !has_had_its_time});
  }
}

void check_link(const SessionFailures& failures, const Neighbor& neighbor, Look& look) {
  const std::string& name = neighbor.config().name;
  const LinkQuality& quality = neighbor.quality();
  const char* avoided = neighbor.is_poor() ? " Traffic takes another way where there is one." : "";
  if (quality.faults().has(LinkFault::lossy)) {
    const float loss = quality.loss().value_or(0);
    look.report(
        {"lossy_link",
         fmt::format("The link to {} has been losing packets{}.{}", name,
                     loss >= 0.01F ? fmt::format(", now {:.0f}%", 100 * loss) : "", avoided),
         "Look for errors and full queues on its ports, or `drain` it.", &neighbor});
  }
  if (const SessionFailures::Last* last = failures.if_repeated(neighbor, look.now)) {
    look.report({"flapping_session",
                 fmt::format("The session with {} has failed three times in five minutes: {}.",
                             name, last->error),
                 last->advice, &neighbor});
  }
  const bool stalls =
      failures.stalls_on_large_packets(neighbor, look.now);  // which looks like cuts
  if (quality.faults().has(LinkFault::flapping) && !stalls) {
    look.report({"flapping_link", fmt::format("The link to {} keeps failing.{}", name, avoided),
                 "Check its cables and optics, or `drain` it until it is mended.", &neighbor});
  }
  if (quality.faults().has(LinkFault::large_packets_lost) || stalls) {
    look.report(
        {"large_packets_lost",
         fmt::format("Large packets to or from {} are lost.{}", name, avoided),
         "Give both ends an MTU that the link carries. Until then, set a lower `tcp_mss` to "
         "keep the session up.",
         &neighbor});
  }
}

void check_limits(const Neighbor& neighbor, Look& look) {
  const double share = neighbor.is_established() ? neighbor.share_of_limits() : 0;
  if (!(share >= near_a_limit)) return;
  const LimitUse use = neighbor.tightest_limit(neighbor.config());
  const std::string& name = neighbor.config().name;
  const bool is_of_origins = use.share() < share;
  const std::string suffix = use.family ? fmt::format("_{}", to_string(*use.family)) : "";
  look.report(
      {"near_prefix_limit",
       is_of_origins
           ? fmt::format("{} has used {:.0f}% of its limit on origins.", name, 100 * share)
           : fmt::format("{} sends {} prefixes, and may send {}.", name, use.received, use.limit),
       fmt::format("Past that its session closes. If the routes are right, {}, and reload.",
                   is_of_origins ? "give it a prefix list" : "raise `max_prefixes" + suffix + "`"),
       &neighbor});
}

void check_bfd(const Neighbor& neighbor, Look& look) {
  if (!neighbor.is_established() || neighbor.config().bfd != BfdUse::on) return;
  const std::string_view state = neighbor.bfd_state();
  if (state == "up") return;
  look.report({.code = "bfd_down",
               .finding = fmt::format("BFD with {} is {}, so a cut would be noticed late.",
                                      neighbor.config().name, state),
               .advice = "Turn BFD on at its end, and open UDP ports 3784 and 4784.",
               .neighbor = &neighbor,
               .may_pass = true});
}

void check_key(const Neighbor& neighbor, Look& look) {
  const KeyChain& keys = neighbor.config().session.keys;
  const Connection* connection = neighbor.session().established();
  const auto in_use =
      keys.empty() || connection == nullptr ? std::nullopt : connection->key_in_use();
  if (!in_use || in_use == keys.front().send_id) return;
  look.report({.code = "other_key_in_use",
               .finding = fmt::format("{} asks for TCP-AO key {}, but we prefer key {}.",
                                      neighbor.config().name, *in_use, keys.front().send_id),
               .advice = "Prefer the same key at both ends before you remove either.",
               .neighbor = &neighbor,
               .may_pass = true});
}

// Any neighbor lags while it is sent a table. A slow one has kept our bytes waiting for all of the
// doctor's patience, and at that pace needs twice as long again.
class SlowReaders {
 public:
  SlowReaders(const Router& router, Host& host) : router_{router}, host_{host} {}

  void operator()(Look& look) {
    const auto backlogs = look.is_last ? router_.output().backlogs() : std::vector<std::size_t>{};
    for (const auto& neighbor : router_.neighbors()) {
      const Connection* connection = neighbor->session().established();
      if (connection == nullptr || neighbor->is_suspect()) continue;
      const ConnectionHealth health = host_.health(connection->id);
      if (connection->has_room() && !health.has_unsent) continue;
      const Progress now{health.delivered, neighbor->history().sent.prefixes};
      const Progress first = first_.try_emplace(connection->id, now).first->second;
      const std::size_t backlog = look.is_last ? backlogs[neighbor->slot()] : 0;
      const bool has_stopped = now.delivered == first.delivered;
      if (look.is_last && !has_stopped && backlog <= 2 * (now.prefixes - first.prefixes)) continue;
      look.report({.code = "slow_neighbor",
                   .finding = fmt::format(
                       "{} {}, and {} prefixes wait to be sent to it.", neighbor->config().name,
                       has_stopped ? "has stopped reading" : "reads slowly", backlog),
                   .advice = "Its routes are out of date. Check its load and the link's speed, or "
                             "send it fewer routes.",
                   .neighbor = neighbor.get(),
                   .may_pass = true});
    }
  }

 private:
  struct Progress {
    std::uint32_t delivered = 0;
    std::uint64_t prefixes = 0;
  };

  const Router& router_;
  Host& host_;
  std::map<ConnectionId, Progress> first_;
};

}  // namespace

void add_neighbor_checks(Doctor& doctor, Router& router, Host& host) {
  const auto add_for_each = [&](const auto& check) {
    doctor.add([&router, check](Look& look) {
      for (const auto& neighbor : router.neighbors()) {
        if (is_wanted_up(*neighbor)) check(*neighbor, look);
      }
    });
  };
  const auto failures = std::make_shared<SessionFailures>(router, host);
  for (const auto check : {check_session, check_link})
    add_for_each([=](const Neighbor& neighbor, Look& look) { check(*failures, neighbor, look); });
  add_for_each(check_bfd);
  add_for_each(check_key);
  add_for_each(check_limits);
  doctor.add(SlowReaders{router, host});
}

}  // namespace kestrel::control
