#include "core/forecast/session_fates.hpp"

#include <fmt/format.h>

namespace kestrel {
namespace {

using enum SessionFate::Kind;

std::string changed_keys(const Config& running, const Config& candidate, const SessionConfig& old,
                         const SessionConfig& next) {
  std::vector<std::string_view> keys;
  const auto compare = [&](std::string_view key, auto member) {
    if (old.*member != next.*member) keys.push_back(key);
  };
  if (running.asn != candidate.asn) keys.emplace_back("router.asn");
  if (running.id != candidate.id) keys.emplace_back("router.id");
  if (running.med != candidate.med && old.negotiates_meds != next.negotiates_meds)
    keys.emplace_back("router.med");
  compare("address", &SessionConfig::address);
  compare("port", &SessionConfig::port);
  compare("local_address", &SessionConfig::local_address);
  compare("interface", &SessionConfig::interface);
  if (old.asn != next.asn || old.asn_spans != next.asn_spans) keys.emplace_back("asn");
  compare("local_as", &SessionConfig::local_as);
  compare("id", &SessionConfig::id);
  compare("relationship", &SessionConfig::relationship);
  compare("hold_time", &SessionConfig::hold_time);
  compare("send_hold_time", &SessionConfig::send_hold_time);
  compare("families", &SessionConfig::families);
  compare("flowspec", &SessionConfig::flowspec);
  compare("password", &SessionConfig::password);
  if (old.keys != next.keys && !can_roll_over(old.keys, next.keys)) keys.emplace_back("keys");
  compare("tcp_mss", &SessionConfig::tcp_mss);
  compare("ttl_security", &SessionConfig::ttl_security);
  if ((old.graceful_restart == GracefulRestart::on) !=
      (next.graceful_restart == GracefulRestart::on))
    keys.emplace_back("graceful_restart");
  compare("add_path", &SessionConfig::add_path);
  compare("route_groups", &SessionConfig::route_groups);
  return fmt::format("changed: {}", fmt::join(keys, ", "));
}

SessionFate newcomer(const NeighborConfig& config, std::string reason = {}) {
  return {.name = config.name,
          .kind = added,
          .reason = std::move(reason),
          .newcomer = std::make_shared<NeighborConfig>(config)};
}

SessionFate fate_of(const Config& running, const Config& candidate, const Neighbor& neighbor,
                    const NeighborConfig& next) {
  if (!neighbor.session().is_enabled()) {
    return neighbor.is_enabled_by(neighbor.config(), next)
               ? newcomer(next, "it would be enabled")
               : SessionFate{next.name, kept, {}, &neighbor};
  }
  if (!next.enabled) return {next.name, closed, "enabled = false", &neighbor};
  const SessionConfig& old = neighbor.config().session;
  SessionFate fate{next.name, kept, {}, &neighbor, std::make_shared<NeighborConfig>(next)};
  const Speaker self{next.session.local_as.value_or(candidate.asn), candidate.id};
  if (!neighbor.session().can_go_on_with(self, next.session)) {
    fate.kind = reset;
    fate.reason = changed_keys(running, candidate, old, next.session);
  } else if (neighbor.evades_log_of(candidate)) {
    fate.kind = reset;
    fate.reason = "[mrt] needs UPDATEs in place of catalogs";
  } else if (old.keys != next.session.keys) {
    fate.reason = "its keys roll over";
  }
  if (old.address != next.session.address || old.asn != next.session.asn ||
      (neighbor.is_established() && !next.session.admits(neighbor.asn())))
    fate.newcomer = std::exchange(fate.successor, nullptr);
  if (const LimitUse use = neighbor.tightest_limit(next); fate.successor && use.is_exceeded()) {
    const std::string suffix = use.family ? fmt::format("_{}", to_string(*use.family)) : "";
    return {next.name, closed,
            fmt::format("its {} prefixes exceed max_prefixes{}", use.received, suffix), &neighbor};
  }
  return fate;
}

// The callers that a range has are neighbors, with fates of their own.
void note_ranges(const Config& running, const Config& candidate, std::vector<SessionFate>& fates) {
  const auto same_range_in = [](const Config& config, const NeighborConfig& range) {
    const auto found = std::ranges::find(config.neighbors, range.range, &NeighborConfig::range);
    return found != config.neighbors.end() && found->session.asn == range.session.asn ? &*found
                                                                                      : nullptr;
  };
  for (const NeighborConfig& old : running.neighbors) {
    if (!old.range || !old.enabled) continue;
    const NeighborConfig* next = same_range_in(candidate, old);
    if (next == nullptr) {
      fates.push_back({old.name, removed, "a range"});
    } else if (!next->enabled) {
      fates.push_back({old.name, closed, "a range, with enabled = false"});
    }
  }
  for (const NeighborConfig& next : candidate.neighbors) {
    if (!next.range || !next.enabled) continue;
    const NeighborConfig* old = same_range_in(running, next);
    if (old == nullptr) {
      fates.push_back({next.name, added, "a range"});
    } else if (!old->enabled) {
      fates.push_back({next.name, added, "a range, which would be enabled"});
    }
  }
}

}  // namespace

std::vector<SessionFate> session_fates(const Router& router, const Config& candidate) {
  const std::vector<NeighborConfig> wanted = router.roster().wanted_under(candidate);
  const std::vector<Neighbor*> predecessors = router.roster().predecessors(wanted);
  std::vector<SessionFate> fates;
  for (std::size_t i = 0; i < predecessors.size(); ++i) {
    const NeighborConfig& next = wanted[i];
    if (predecessors[i] == nullptr && !next.enabled) continue;
    fates.push_back(predecessors[i] != nullptr
                        ? fate_of(router.config(), candidate, *predecessors[i], next)
                        : newcomer(next));
  }
  for (const auto& neighbor : router.neighbors()) {
    if (std::ranges::find(predecessors, neighbor.get()) != predecessors.end()) continue;
    fates.push_back({neighbor->config().name, removed, {}, neighbor.get()});
  }
  note_ranges(router.config(), candidate, fates);
  return fates;
}

}  // namespace kestrel
