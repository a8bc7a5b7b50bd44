#include "check/suspicion.hpp"

#include <algorithm>

namespace history {
namespace {

bool can_suspect(const Record& record, RouterId router) {
  return record.settings.build_of(router) != Build::released;
}

}  // namespace

Periods trace_doubts(const Record& record, const SessionLife& life, SessionId session, Side side) {
  Periods doubts;
  if (!can_suspect(record, record.scenario.sessions[session].routers.at(side))) return doubts;
  for (const auto [from, until] : life.dropping.at(side).all()) {
    doubts.add({from, life.impossible.advance(until, longest_to_trust)});
  }
  return doubts;
}

bool must_be_suspect(const Record& record, const Timeline& timeline, RouterId router,
                     const Link& link, Periods::Period during) {
  if (!can_suspect(record, router)) return false;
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

}  // namespace history
