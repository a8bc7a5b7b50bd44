#include "check/suspicion.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

namespace history {
namespace {

constexpr std::array<Millis, 3> wait_for_flapping{0, 3'000, 15'000};  // beyond the usual 1 s
constexpr Millis forgiveness = 15'000;
constexpr Millis memory_of_flapping = 60'000;
constexpr Millis time_for_bfd = 4'000;
constexpr Millis longest_penalty = 45'000;
constexpr Millis time_to_resend = 1'000;

}  // namespace

Periods trace_doubts(const SessionLife& life, const Link& link, const Connection& connection) {
  Periods doubts;
  int recent = 0;  // the most suspicions that the router can hold against the link
  Millis healed = 0;
  for (const auto [from, until] : life.dropping.at(link.side).all()) {
    if (until < connection.ends.at(link.side).opened) continue;
    recent = std::max(recent - ((from - std::exchange(healed, until)) / forgiveness), 0) + 1;
    const Millis wait = longest_to_trust + wait_for_flapping.at(std::min(recent, 3) - 1);
    doubts.add({from, life.impossible.advance(until, wait)});
  }
  return doubts;
}

Periods trace_penalties(const SessionLife& life, const Link& link) {
  Periods penalties;
  if (link.relation == Relation::internal || link.relation == Relation::route_server ||
      link.relation == Relation::client) {
    return penalties;
  }
  const Periods outages = Periods::join({life.cuts.data(), &life.cuts[1]});
  std::optional<Millis> healed;
  for (const auto [from, until] : outages.all()) {
    if (healed && from - *healed < memory_of_flapping)
      penalties.add({from, life.impossible.advance(until, longest_penalty)});
    healed = until;
  }
  return penalties;
}

bool must_be_suspect(const Timeline& timeline, RouterId router, const Link& link,
                     Periods::Period during) {
  const SessionLife& life = timeline.sessions[link.session];
  const auto cut = life.dropping.at(link.side).last_begun_by(during.from);
  if (!cut || cut->until <= during.until ||
      timeline.routers[router].paused.time_outside(cut->from, during.from) < longest_to_suspect) {
    return false;
  }
  // Where the relay was full already, TCP has nothing under way that could go unanswered.
  return std::ranges::any_of(life.connections, [&](const auto& entry) {
    const Connection& connection = entry.second;
    const ConnectionEnd& end = connection.ends.at(link.side);
    return connection.established() < cut->from && connection.ended() > cut->from &&
           !end.stalls.contains(cut->from - 1);
  });
}

bool must_be_withdrawn(const Record& record, const Timeline& timeline, RouterId router,
                       const Link& link, Periods::Period during) {
  const SessionLife& life = timeline.sessions[link.session];
  if (record.settings.host_count > 1 || link.relation == Relation::route_server ||
      link.relation == Relation::client || !record.scenario.routers[link.neighbor].is_kestrel()) {
    return false;
  }
  const Millis cut_at = life.dropping.at(link.side).last_begun_by(during.from)->from;
  const auto back =
      life.dropping.at(other(link.side)).last_begun_by(during.from - longest_to_suspect);
  if (!back || back->until <= during.until) return false;
  const Millis began = std::min(cut_at, back->from);
  const auto is_calm = [&](RouterId end) {
    return !timeline.routers[end].paused.overlaps(began - time_for_bfd, during.until);
  };
  const auto had_time = [&](const auto& entry) {
    const Millis established = entry.second.established();
    const Millis since = std::max(established, began - memory_of_flapping);
    return established < began - time_for_bfd && entry.second.ended() > began &&
           std::ranges::none_of(
               life.dropping, [&](const Periods& cuts) { return cuts.overlaps(since, began - 1); });
  };
  return is_calm(router) && is_calm(link.neighbor) &&
         std::ranges::any_of(life.connections, had_time);
}

void judge_own_account(const Record& record, const Timeline& timeline, const Event& neighbors,
                       Millis started, Findings& findings) {
  const Router& self = record.scenario.routers[neighbors.subject];
  std::map<std::string, std::ptrdiff_t> suspicions;  // by address
  std::istringstream lines{neighbors.text()};
  for (std::string line; std::getline(lines, line);) {
    const auto neighbor = nlohmann::json::parse(line);
    suspicions[neighbor.at("address")] = neighbor.at("suspicions");
    findings.count(Tally::restarts_helped, neighbor.value("graceful_restarts", 0U));
  }
  for (const Link& link : self.links) {
    const auto count = suspicions.at(dotted(address_of(link.session, other(link.side))));
    std::ptrdiff_t cuts = 0;
    // What a paused neighbor's kernel resends after a cut is old, and does not move promise 2's
    // clock.
    std::ptrdiff_t hidden_pauses = 0;
    for (const auto cut : timeline.sessions[link.session].dropping.at(link.side).all()) {
      if (cut.until <= started || cut.from > neighbors.millis()) continue;
      ++cuts;
      const Periods& paused = timeline.routers[link.neighbor].paused;
      const auto is_hidden_at = [&](Millis time) {
        return paused.contains(time) &&
               paused.contains(std::max(time, cut.from + (record.settings.hold() * 2 / 3)));
      };
      const Millis resent_at = cut.until == forever ? forever : cut.until + time_to_resend;
      if (is_hidden_at(cut.until) || is_hidden_at(resent_at)) ++hidden_pauses;
    }
    if (count <= cuts + hidden_pauses) continue;
    findings.broke(Rule::false_suspicion, neighbors.millis(), [&] {
      return fmt::format("{} has suspected {} {} times in {} cuts", self.name,
                         record.scenario.session_name(link.session), count, cuts);
    });
  }
}

}  // namespace history
