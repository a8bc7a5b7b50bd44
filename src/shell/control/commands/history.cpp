#include "shell/control/commands/history.hpp"

#include <fmt/chrono.h>

#include <boost/icl/interval_set.hpp>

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
    {"restarting", "a graceful restart of"},
    {"reconsidered", "a link or a next hop's metric changed, in favor of"},
    {"reassessed", "a reload, a drain, RPKI or a next hop changed the verdict on the route from"},
});

Record address_or_null(const std::optional<Address>& address) {
  return address ? Record(to_string(*address)) : Record{};
}

std::string name_of(const std::optional<Address>& address) {
  return address ? to_string(*address) : "this router";
}

std::string date_and_time(Instant time) {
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

// A route, as far as it is known.
struct Outcome {
  std::optional<std::optional<Address>> from;  // no address for our own
  std::optional<Event::Path> path;

  bool operator==(const Outcome&) const = default;
};

// All unknown if the prefix has no route.
Outcome installed_for(const Router& router, const Prefix& prefix) {
  const auto choice = router.selection().find(prefix);
  const auto route = choice ? choice->installed() : std::nullopt;
  if (!route) return {};
  const Route::Path path = route->path();
  Outcome outcome{.path = Event::Path{path.begin(), path.end()}};
  outcome.from.emplace(route->is_own() ? std::nullopt : std::optional{route->source().address});
  return outcome;
}

Outcome outcome_of(const ChangeLog::Past& past, std::size_t index, const Outcome& installed) {
  const Event& event = *past.events[index];
  if (event.kind == Event::Kind::went) return {};
  if (index + 1 == past.events.size() && past.is_complete_after(event)) return installed;
  Outcome outcome{.path = past.path_after(index)};
  if (event.has_one_successor) outcome.from.emplace(event.successor);
  return outcome;
}

Record record_of(const Event& event) {
  constexpr std::array kinds{"came", "changed", "went"};
  return {{"change", kinds.at(std::to_underlying(event.kind))},
          {"cause", wordings.at(std::to_underlying(event.cause)).name},
          {"neighbor", address_or_null(event.neighbor)},
          {"reason", reason_for(event)},
          {"prefixes", event.prefix_count}};
}

struct Story {
  Story(const Router& router, const Prefix& of)
      : prefix{of},
        past{router.change_log().past_of(of, router.selection().prefixes().find(of))},
        installed{installed_for(router, of)} {}

  Prefix prefix;
  ChangeLog::Past past;
  Outcome installed;
};

std::vector<Record> lines_of(const Story& story, bool json) {
  std::vector<Record> lines;
  Instant time;
  Outcome last;
  const auto add = [&](Instant when, const Record& line, Outcome outcome) {
    time = std::max(time, when);  // shared events overlap
    last = std::move(outcome);
    Record record{{"time_ns", unix_ns(time)}, {"prefix", to_string(story.prefix)}};
    record.update(line);
    if (last.from)
      record["from"] = json ? address_or_null(*last.from) : Record(name_of(*last.from));
    if (last.path) record["as_path"] = *last.path;
    if (!json) record["time"] = date_and_time(time);
    lines.push_back(std::move(record));
  };
  const auto& events = story.past.events;
  const std::size_t first = events.size() - std::min(events.size(), most_events_shown);
  if (const auto until = first > 0 ? events[first - 1]->end : story.past.unknown_until) {
    add(events.empty() ? *until : std::min(*until, events[first]->time),
        {{"cause", "forgotten"},
         {"reason", "changes until " + date_and_time(*until) + " may be missing"}},
        {});
  }
  for (std::size_t index = first; index < events.size(); ++index) {
    add(events[index]->time, record_of(*events[index]),
        outcome_of(story.past, index, story.installed));
  }
  if (last != story.installed) {
    const char* reason = story.installed.path ? "its route now" : "it has no route now";
    add(Clock::now(), {{"cause", "current"}, {"reason", reason}}, story.installed);
  }
  return lines;
}

using Periods = boost::icl::interval_set<Instant::rep>;

enum class Certainty : std::uint8_t { surely, perhaps };

// When the prefix had a route. A shared event says only between which times it changed.
Periods routed(const Story& story, Certainty certainty) {
  const bool is_sure = certainty == Certainty::surely;
  Periods periods;
  const auto add = [&](Instant from, Instant until) {
    periods.add(Periods::interval_type::right_open(from.time_since_epoch().count(),
                                                   until.time_since_epoch().count()));
  };
  Instant since = is_sure ? story.past.unknown_until.value_or(Instant{}) : Instant{};
  for (const Event* event : story.past.events) {
    if (event->kind == Event::Kind::came) since = is_sure ? event->end : event->time;
    if (event->kind != Event::Kind::went) continue;
    add(since, is_sure ? event->time : event->end + Duration{1});
    since = Clock::now();
  }
  if (story.installed.path) add(since, never);
  return periods;
}

// It was only a moment ahead in the same table's transfer, and has not changed since.
bool came_with_longer(const Story& story, const Periods& carried, const Periods& covered) {
  return story.past.events.size() == 1 && story.installed.path && !covered.empty() &&
         upper(carried) <= lower(covered) && Duration{length(carried)} < Seconds{1};
}

// For an address: the prefixes that had a route while no longer one did, the longest first.
std::vector<Story> stories_of(const Router& router, const Subject& subject) {
  std::vector<Story> stories;
  std::optional<Instant> unknown_until;  // of those that are left out
  if (subject.is_address) {
    const auto freed = router.change_log().freed_prefixes_around(subject.prefix);
    Periods covered;
    bool has_met_stranger = false;  // the history says the same of all that it has no name for
    for (unsigned length = subject.prefix.length() + 1; length-- > 0;) {
      const Prefix prefix{subject.prefix.address(), length};
      const bool is_stranger = router.selection().prefixes().find(prefix) == PrefixIndex::absent &&
                               std::ranges::find(freed, prefix) == freed.end();
      if (is_stranger && std::exchange(has_met_stranger, true)) continue;
      Story story{router, prefix};
      const Periods carried = routed(story, Certainty::perhaps) - covered;
      if (carried.empty() || came_with_longer(story, carried, covered)) {
        unknown_until = std::max(unknown_until, story.past.unknown_until);
        continue;
      }
      covered += routed(story, Certainty::surely);
      stories.push_back(std::move(story));
    }
  }
  if (stories.empty()) stories.emplace_back(router, subject.prefix);
  ChangeLog::Past& first = stories.front().past;
  first.unknown_until = std::max(first.unknown_until, unknown_until);
  return stories;
}

std::string tell(const Router& router, const Subject& subject, bool json) {
  std::string out;
  for (const Story& story : stories_of(router, subject)) {
    const std::vector<Record> lines = lines_of(story, json);
    if (!json && lines.empty()) {
      return fmt::format("{} has had no route since the daemon started.\n", subject.text());
    }
    if (!json && subject.is_address) {
      out += fmt::format("{}{}:\n", out.empty() ? "" : "\n", to_string(story.prefix));
    }
    out += tabulate(lines,
                    {{"TIME", "time"},
                     {"CHANGE", "change"},
                     {"NOW FROM", "from"},
                     {"AS PATH", "as_path"},
                     {"PREFIXES", "prefixes"},
                     {"WHY", "reason"}},
                    json);
  }
  return out;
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
  return inspect_table(router, [&router, subject = Subject{request}, json = request.json] {
    return tell(router, subject, json);
  });
}

Ages::Ages(std::weak_ptr<Stamps>& shared) : stamps_{shared.lock()} {
  if (!stamps_) shared = stamps_ = std::make_shared<Stamps>();
  stamps_->stale_at = {};
}

void Ages::print(const RoutePrinter& printer, const Router& router, PrefixGroup group,
                 std::string& out) {
  // Under churn, taking them anew for every slice would cost more than the listing.
  if (stamps_->changes != router.change_count() && Clock::now() >= stamps_->stale_at) {
    *stamps_ = {};  // so that there are never two
    *stamps_ = {router.change_log().stamps(), router.change_log().horizon(),
                Clock::now() + Seconds{1}, router.change_count()};
  }
  if (std::exchange(horizon_, stamps_->horizon) != stamps_->horizon) shown_.reset();
  const auto page_in = [](const ChangeLog::Stamp& stamp) { return stamp.group.page; };
  for (const auto& stamp : std::ranges::equal_range(stamps_->by_page, group.page, {}, page_in)) {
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
