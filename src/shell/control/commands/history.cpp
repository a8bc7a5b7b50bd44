#include "shell/control/commands/history.hpp"

#include <fmt/chrono.h>

#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/table_walk.hpp"
#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

constexpr std::size_t most_events_shown = 1000;

struct Wording {
  std::string_view name;
  std::string_view text;  // before the neighbor
};

// In the order of Cause.
constexpr auto wordings = std::to_array<Wording>({
    {"announced", "a better route, or the only one, from"},
    {"updated", "new attributes from"},
    {"withdrawn", "withdrawn by"},
    {"rejected", "replaced with a route that import rejects, by"},
    {"session_lost", "lost the session with"},
    {"link_suspect", "suspected the link to"},
    {"reconsidered", "a link or a next hop's metric changed, in favor of"},
    {"reassessed", "a reload, a drain, RPKI or a next hop changed the verdict on the route from"},
});

Record address_or_null(const std::optional<Address>& address) {
  return address ? Record(to_string(*address)) : Record{};
}

std::string name_of(const std::optional<Address>& address) {
  return address ? to_string(*address) : "this router";
}

std::string time_of_day(Instant time) {
  const std::int64_t milliseconds = unix_ns(time) / 1'000'000;
  return fmt::format("{:%F %T}.{:03}Z", fmt::gmtime(std::time_t{milliseconds / 1000}),
                     milliseconds % 1000);
}

std::string reason_for(const Event& event) {
  std::string reason = fmt::format("{} {}", wordings.at(std::to_underlying(event.cause)).text,
                                   name_of(event.neighbor));
  if (!event.detail.empty()) reason += fmt::format(" ({})", event.detail);
  return reason;
}

Record record_of(const Event& event, Instant time, bool json) {
  constexpr std::array kinds{"came", "changed", "went"};
  Record record{{"time_ns", unix_ns(time)},
                {"change", kinds.at(std::to_underlying(event.kind))},
                {"cause", wordings.at(std::to_underlying(event.cause)).name},
                {"neighbor", address_or_null(event.neighbor)},
                {"reason", reason_for(event)},
                {"prefixes", event.prefix_count}};
  if (event.has_one_outcome && event.kind != Event::Kind::went) {
    record["from"] = json ? address_or_null(event.successor) : Record(name_of(event.successor));
    record["as_path"] = event.path;
  }
  if (!json) record["time"] = time_of_day(time);
  return record;
}

std::string tell(const ChangeLog::Past& past, const Prefix& prefix, bool json) {
  std::span events{past.events};
  std::optional<Instant> unknown_until = past.unknown_until;
  if (events.size() > most_events_shown) {
    unknown_until = events[events.size() - most_events_shown - 1]->end;
    events = events.last(most_events_shown);
  }
  std::vector<Record> records;
  Instant time;
  if (unknown_until) {
    time = events.empty() ? *unknown_until : std::min(*unknown_until, events.front()->time);
    records.push_back(
        {{"time_ns", unix_ns(time)},
         {"cause", "forgotten"},
         {"reason", "changes until " + time_of_day(*unknown_until) + " may be missing"}});
    if (!json) records.back()["time"] = time_of_day(time);
  }
  for (const Event* event : events) {
    time = std::max(time, event->time);  // shared events overlap
    records.push_back(record_of(*event, time, json));
  }
  if (!json && records.empty()) {
    return fmt::format("{} has had no route since the daemon started.\n", to_string(prefix));
  }
  return tabulate(records,
                  {{"TIME", "time"},
                   {"CHANGE", "change"},
                   {"NOW FROM", "from"},
                   {"AS PATH", "as_path"},
                   {"PREFIXES", "prefixes"},
                   {"WHY", "reason"}},
                  json);
}

std::string age_note(std::optional<Instant> changed, std::optional<Instant> horizon, bool json) {
  if (!changed && !horizon) return {};
  const std::int64_t time_ns = unix_ns(changed ? changed : horizon);
  if (json)
    return fmt::format(R"(,"{}":{})", changed ? "changed_ns" : "unchanged_since_ns", time_ns);
  return fmt::format("  ({}{})", changed ? "" : "over ", age_of(time_ns));
}

}  // namespace

std::string age_note(const Router& router, PrefixId id, bool json) {
  const ChangeLog& log = router.change_log();
  return age_note(log.last_change_of(id), log.horizon(), json);
}

Answer history(const Router& router, Request& request) {
  const Prefix prefix = prefix_in(request.take("PREFIX"));
  request.expect_end();
  return inspect_table(router, [&router, prefix, json = request.json] {
    return tell(router.change_log().past_of(prefix, router.selection().prefixes().find(prefix)),
                prefix, json);
  });
}

void Ages::print(const RoutePrinter& printer, const Router& router, PrefixGroup group,
                 std::string& out) {
  // Under churn, taking them anew for every slice would cost more than the listing.
  if (changes_ != router.change_count() && Clock::now() >= stale_at_) {
    stamps_ = router.change_log().stamps();
    horizon_ = router.change_log().horizon();
    changes_ = router.change_count();
    stale_at_ = Clock::now() + Seconds{1};
    shown_.reset();
  }
  const auto page_in = [](const ChangeLog::Stamp& stamp) { return stamp.group.page; };
  for (const auto& stamp : std::ranges::equal_range(stamps_, group.page, {}, page_in)) {
    const PrefixMask part = stamp.group.prefixes & group.prefixes;
    if (part != 0) print_part(printer, router, {group.page, part}, stamp.time, out);
    group.prefixes &= ~part;
    if (group.prefixes == 0) return;
  }
  print_part(printer, router, group, std::nullopt, out);
}

void Ages::print_part(const RoutePrinter& printer, const Router& router, PrefixGroup group,
                      std::optional<Instant> since, std::string& out) {
  if (!shown_ || *shown_ != since) {
    shown_.emplace(since);
    note_ = age_note(since, horizon_, printer.is_json());
  }
  printer.print(router.selection().prefixes(), group, out, note_);
}

}  // namespace kestrel::control
