#include <algorithm>
#include <set>
#include <span>

#include "lab/report/record.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

template <typename T>
void append(std::vector<T>& to, const std::vector<T>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

void combine(Episode& whole, const Episode& part) {
  if (part.clean() > whole.clean()) {
    whole.last_router = part.last_router;
    whole.last_load = part.last_load;
  }
  if (part.awaited.at > whole.awaited.at) whole.awaited = part.awaited;
  append(whole.finishes, part.finishes);
  whole.detection = std::max(whole.detection, part.detection);
  whole.updates += part.updates;
  whole.prefixes_sent += part.prefixes_sent;
  whole.cpu_seconds += part.cpu_seconds;
  whole.cpu_until_clean += part.cpu_until_clean;
  whole.harm += part.harm;
  whole.last_resort_withdrawals += part.last_resort_withdrawals;
  whole.false_suspicions += part.false_suspicions;
  whole.lacked_link = std::max(whole.lacked_link, part.lacked_link);
  whole.avoided_link = std::max(whole.avoided_link, part.avoided_link);
  append(whole.loads, part.loads);
  append(whole.holds, part.holds);
  whole.least_work.insert(part.least_work.begin(), part.least_work.end());
}

void combine(Check& whole, const Check& part) {
  whole.routers += part.routers;
  whole.routes += part.routes;
  whole.convergence = std::max(whole.convergence, part.convergence);
  whole.duration = std::max(whole.duration, part.duration);
}

template <typename T>
void combine_by_step(std::vector<T>& wholes, const std::vector<T>& parts) {
  for (const T& part : parts) {
    const auto place = std::ranges::lower_bound(wholes, part.step, {}, &T::step);
    if (place != wholes.end() && place->step == part.step) {
      combine(*place, part);
    } else {
      wholes.insert(place, part);
    }
  }
}

void combine(Record& whole, const Record& part) {
  const auto identity = [](const Record& record) {
    return std::tie(record.digest, record.hosts, record.began, record.hold_seconds, record.bfd,
                    record.plain, record.equal_shares);
  };
  if (identity(whole) != identity(part)) {
    refuse("the records of hosts {} and {} are from different runs", whole.host, part.host);
  }
  combine_by_step(whole.episodes, part.episodes);
  combine_by_step(whole.checks, part.checks);
  whole.findings.merge(part.findings);
  whole.sessions_lost = std::max(whole.sessions_lost, part.sessions_lost);
  whole.restarts += part.restarts;
  whole.updates += part.updates;
  whole.cpu_seconds += part.cpu_seconds;
  whole.last_resort_withdrawals += part.last_resort_withdrawals;
  whole.longest_search = std::max(whole.longest_search, part.longest_search);
  whole.latest_keepalive_ms = std::max(whole.latest_keepalive_ms, part.latest_keepalive_ms);
  whole.bytes_between_hosts += part.bytes_between_hosts;
  append(whole.timelines, part.timelines);
}

// A host that was restarted has several records, but held only one's daemons at a time.
std::map<std::string, Usage> total_usage(const std::vector<Record>& records) {
  std::map<std::size_t, const Record*> fullest;
  std::map<std::string, Usage> total;
  for (const Record& record : records) {
    const Record*& entry = fullest.try_emplace(record.host, &record).first->second;
    if (record.peak_memory() > entry->peak_memory()) entry = &record;
  }
  for (const auto& [host, record] : fullest) {
    for (const auto& [make, used] : record->usage) {
      total[make].peak_memory += used.peak_memory;
      append(total[make].settled_memory, used.settled_memory);
    }
  }
  return total;
}

void require_coverage(Record& whole) {
  if (whole.checks.size() != whole.checks_planned) {
    whole.findings.note(Flaw::unchecked, fmt::format("only {} of {} checks were made",
                                                     whole.checks.size(), whole.checks_planned));
  }
  for (std::size_t number = 0; number < whole.checks.size(); ++number) {
    const Check& check = whole.checks[number];
    if (check.routers == check.routers_expected) continue;
    whole.findings.note(Flaw::unchecked, fmt::format("check {} covers {} of {} routers", number + 1,
                                                     check.routers, check.routers_expected));
  }
}

}  // namespace

Record merge_records(std::vector<Record> records) {
  if (records.empty()) refuse("there is no record to merge");
  // A record may have been copied more than once as it grew; the longest copy counts.
  std::ranges::stable_sort(records, std::greater{},
                           [](const Record& record) { return record.checks.size(); });
  std::set<std::pair<std::size_t, UnixTime>> seen;
  std::erase_if(records, [&](const Record& record) {
    return !seen.emplace(record.host, record.launched).second;
  });

  Record whole = records.front();
  for (const Record& part : std::span{records}.subspan(1)) combine(whole, part);
  whole.usage = total_usage(records);
  require_coverage(whole);
  return whole;
}

}  // namespace kestrel::lab
