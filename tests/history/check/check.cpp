#include "check/check.hpp"

#include <atomic>
#include <functional>
#include <future>

#include "check/replay.hpp"
#include "check/sessions.hpp"

namespace history {
namespace {

Findings in_parallel(std::size_t count, unsigned threads,
                     const std::function<Findings(std::uint32_t)>& check) {
  std::atomic<std::uint32_t> next{0};
  std::vector<std::future<Findings>> workers;
  while (workers.size() < threads) {
    workers.push_back(std::async(std::launch::async, [&] {
      Findings findings;
      for (std::uint32_t index = 0; (index = next++) < count;) findings.merge(check(index));
      return findings;
    }));
  }
  Findings all;
  for (auto& worker : workers) all.merge(worker.get());
  return all;
}

void count_campaign(const Record& record, Findings& findings) {
  for (const Events& changes : record.by_member) {
    findings.count(Tally::origination_changes, changes.size());
  }
  for (const Event* event : record.general) {
    if (event->kind == Kind::checkpoint) findings.count(Tally::checkpoints);
    if (event->kind == Kind::fault)
      findings.count_fault(event->text().substr(0, event->text().find(':')));
    if (event->kind == Kind::relay_late) {
      findings.measure(Figure::relay_lateness, static_cast<Millis>(event->value), event->millis(),
                       [] { return std::string{}; });
    }
  }
}

}  // namespace

Findings check_record(const Record& record, unsigned threads) {
  Timeline timeline;
  for (const Events& events : record.by_router)
    timeline.routers.push_back(trace_router_life(events));
  timeline.sessions.resize(record.by_session.size());
  Findings findings = in_parallel(timeline.sessions.size(), threads, [&](SessionId session) {
    timeline.sessions[session] = trace_session_life(record, timeline.routers, session);
    return check_session(record, timeline.sessions[session], session);
  });
  findings.merge(in_parallel(timeline.routers.size(), threads, [&](RouterId router) {
    return RouterReplay{record, timeline, router}.run();
  }));
  count_campaign(record, findings);
  return findings;
}

}  // namespace history
