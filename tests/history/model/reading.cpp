// Reads a record, or merges those of several hosts into what one recorder would have written.
#include <fmt/format.h>

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <ranges>

#include "model/record.hpp"

namespace history {
namespace {

using Folders = std::vector<std::filesystem::path>;

// One for each run of a recorder.
Folders parts_of(const std::filesystem::path& folder) {
  if (exists(folder / "settings.json")) return {folder};
  Folders parts;
  for (const auto& entry : std::filesystem::recursive_directory_iterator{folder}) {
    if (entry.path().filename() == "settings.json") parts.push_back(entry.path().parent_path());
  }
  if (parts.empty()) throw std::runtime_error(folder.string() + " holds no record");
  return parts;
}

void require_one_campaign(const Folders& parts) {
  using Characters = std::istreambuf_iterator<char>;
  for (const auto& part : parts | std::views::drop(1)) {
    const auto is_same = [&](const char* name) {
      std::ifstream first{parts[0] / name};
      std::ifstream second{part / name};
      return std::equal(Characters{first}, {}, Characters{second}, {});
    };
    if (is_same("settings.json") && std::ranges::all_of(scenario_files, is_same)) continue;
    throw std::runtime_error(
        fmt::format("{} and {} are of different campaigns", parts[0].string(), part.string()));
  }
}

void add(Record& record, const Event& event) {
  if (subject_of(event.kind) == Subject::session) {
    record.by_session.at(event.subject).push_back(&event);
  } else if (subject_of(event.kind) == Subject::router) {
    record.by_router.at(event.subject).push_back(&event);
  } else if (subject_of(event.kind) == Subject::member) {
    record.by_member.at(event.subject).push_back(&event);
  } else {
    record.general.push_back(&event);
  }
}

// What the files of one run of a recorder have shown so far.
struct Run {
  std::optional<HostId> host;
  Nanos last = 0;
  bool finished = false;
  bool cut_short = false;
};

void index_file(Record& record, std::span<const char> rest, Run& run) {
  while (rest.size() >= sizeof(Event)) {
    const auto& event = *reinterpret_cast<const Event*>(rest.data());
    const std::size_t size = sizeof(Event) + event.size + padding_after(event.size);
    if (rest.size() < size) break;
    add(record, event);
    if (event.kind == Kind::joined) run.host = event.subject;
    run.last = std::max(run.last, event.time);
    run.finished |= event.kind == Kind::finished;
    rest = rest.subspan(size);
  }
  run.cut_short |= !rest.empty();
}

// A recorder that loses its power takes its routers along, and the faults that it was playing.
void infer_power_loss(Record& record, HostId host, Nanos time) {
  const auto infer = [&](Kind kind, std::uint32_t subject, Side side = 0, std::int64_t value = 0) {
    add(record, record.inferred.emplace_back(Event{
                    .time = time, .kind = kind, .side = side, .subject = subject, .value = value}));
  };
  infer(Kind::vanished, host);
  for (HostId far = 0; far < record.settings.host_count; ++far) infer(Kind::hears, host, 0, far);
  for (RouterId router = 0; router < record.by_router.size(); ++router) {
    if (record.host_of(router) != host) continue;
    infer(Kind::killed, router);
    infer(Kind::resumed, router);
    for (const Link& link : record.scenario.routers[router].links) {
      infer(Kind::restored, link.session, link.side);
    }
  }
}

void read_part(Record& record, const std::filesystem::path& folder) {
  Run run;
  for (const auto& entry : std::filesystem::directory_iterator{folder}) {
    if (entry.path().extension() != ".events" || entry.file_size() == 0) continue;
    constexpr auto mode = boost::interprocess::read_only;
    const auto& file = record.files.emplace_back(
        boost::interprocess::file_mapping{entry.path().c_str(), mode}, mode);
    index_file(record, {static_cast<const char*>(file.get_address()), file.get_size()}, run);
  }
  if (run.finished && run.cut_short) throw std::runtime_error(folder.string() + " is cut short");
  if (!run.finished && run.host) infer_power_loss(record, *run.host, run.last + 1);
}

const Event* last_of(const Record& record, Kind kind, HostId host) {
  for (const Event* event : record.general | std::views::reverse) {
    if (event->kind == kind && event->subject == host) return event;
  }
  return nullptr;
}

Nanos first_finish(const Record& record) {
  Nanos first = std::numeric_limits<Nanos>::max();
  for (HostId host = 0; host < record.settings.host_count; ++host) {
    const Event* finish = last_of(record, Kind::finished, host);
    if (finish == nullptr)
      throw std::runtime_error(fmt::format("the campaign did not finish on host {}", host));
    first = std::min(first, finish->time);
  }
  return first;
}

void require_clocks_to_agree(const Record& record) {
  const auto lead = [](const Event* event) {
    return event->kind == Kind::beat ? to_millis(event->value) : -1;
  };
  const Event* worst = std::ranges::max(record.general, {}, lead);
  if (lead(worst) < record.clock_error) return;
  throw std::runtime_error(fmt::format(
      "host {}'s clock was at least {} ms behind another, which --clock-error does not allow for",
      worst->subject, lead(worst)));
}

// Promise 3 counts from the last change, and a fault from outside may have come after the round.
// The tables of such a checkpoint are not judged.
void drop_disturbed_checkpoints(Record& record, HostId host) {
  const auto is_disturbed = [&](const Event& checkpoint) {
    return std::ranges::any_of(record.general, [&](const Event* event) {
      const bool is_change =
          event->kind > Kind::beat || (event->kind == Kind::joined && event->millis() > 1'000);
      return is_change && event->millis() > checkpoint.value &&
             event->millis() <= checkpoint.millis() + record.clock_error;
    });
  };
  const Event* last = last_of(record, Kind::checkpoint, host);
  Nanos previous = 0;
  for (const Event* checkpoint : Events{record.general}) {
    if (checkpoint->kind != Kind::checkpoint || checkpoint->subject != host) continue;
    const Nanos since = std::exchange(previous, checkpoint->time);
    if (!is_disturbed(*checkpoint)) continue;
    if (checkpoint == last)
      throw std::runtime_error("a host's fault began or ended after the last round");
    std::erase(record.general, checkpoint);
    for (Events& events : record.by_router) {
      std::erase_if(events, [&](const Event* event) {
        const bool is_final =
            event->kind == Kind::unsettled ||
            (event->kind == Kind::table && TableKind{event->side} == TableKind::final);
        return is_final && record.host_of(event->subject) == host && event->time > since &&
               event->time <= checkpoint->time;
      });
    }
  }
}

}  // namespace

Record::Record(const std::filesystem::path& folder, Millis between_hosts)
    : settings{read_settings(parts_of(folder)[0])},
      scenario{parts_of(folder)[0], settings.features, settings.seed},
      clock_error{settings.host_count > 1 ? between_hosts : 0},
      by_session(scenario.sessions.size()),
      by_router(scenario.routers.size()),
      by_member(scenario.members.size()) {
  scenario.prefixes.sample(settings.features.sample, scenario.bait);
  const Folders parts = parts_of(folder);
  require_one_campaign(parts);
  for (const auto& part : parts) read_part(*this, part);
  sort_by_time(general);
  const Nanos finish = first_finish(*this);
  end = to_millis(finish);
  for (auto* lists : {&by_session, &by_router, &by_member}) {
    for (Events& events : *lists) {
      std::erase_if(events, [&](const Event* event) { return event->time > finish; });
      sort_by_time(events);
    }
  }
  for (const Events& events : by_session) {
    for (const Event* event : events) shelf.collect(event->payload(), scenario.prefixes);
  }
  require_clocks_to_agree(*this);
  for (HostId host = 0; host < settings.host_count; ++host) drop_disturbed_checkpoints(*this, host);
}

}  // namespace history
