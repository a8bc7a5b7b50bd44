#include "check/announcements.hpp"

#include <algorithm>

#include "model/command.hpp"

namespace history {
namespace {

class Tracer {
 public:
  explicit Tracer(Findings& findings) : findings_{findings} {}

  void obey(const Command& command, Nanos asked_at, Millis answered) {
    const Millis asked = to_millis(asked_at);
    findings_.count(Tally::commands);
    const auto lease_from = [&](Millis start) {
      return command.lease_seconds == 0 || start == forever
                 ? forever
                 : start + (command.lease_seconds * 1000);
    };
    Announcement next{command.prefix,
                      parse_communities(command.communities),
                      asked,
                      answered,
                      lease_from(asked),
                      lease_from(answered),
                      asked_at};
    if (const auto found = latest_.find(command.prefix); found != latest_.end()) {
      Announcement& old = all[found->second];
      if (!command.withdraws && old.communities == next.communities && answered < old.until) {
        findings_.count(Tally::renewals);
        old.until = next.until;
        old.surely_over = next.surely_over;
        return;
      }
      if (old.until < asked) findings_.count(Tally::leases_ended);
      // A lease that has not surely run out may be renewed unseen, which `next` then stands for.
      end(old, asked_at, answered);
      latest_.erase(found);
    }
    if (command.withdraws) return;
    latest_[command.prefix] = all.size();
    all.push_back(std::move(next));
  }

  void end_all(Nanos at) {
    const Millis time = to_millis(at);
    for (const auto& [prefix, index] : std::exchange(latest_, {})) {
      findings_.count(all[index].until < time ? Tally::leases_ended : Tally::announcements_ended);
      end(all[index], at, time);
    }
  }

  std::vector<Announcement> all;

 private:
  static void end(Announcement& announcement, Nanos earliest, Millis latest) {
    if (to_millis(earliest) <= announcement.until) {
      announcement.until = to_millis(earliest);
      announcement.ended_at = earliest;
    }
    announcement.surely_over = std::min(announcement.surely_over, latest);
  }

  Findings& findings_;
  std::map<PrefixId, std::size_t> latest_;
};

}  // namespace

std::vector<Announcement> trace_announcements(const Record& record, RouterId router,
                                              Findings& findings) {
  Tracer tracer{findings};
  const Event* asked = nullptr;  // a router is given one command at a time
  const auto settle = [&](Millis answered) {
    if (asked != nullptr) tracer.obey(read_command(*asked), asked->time, answered);
    asked = nullptr;
  };
  for (const Event* event : record.by_router[router]) {
    if (event->kind == Kind::commanded) asked = event;
    if (event->kind == Kind::answered) settle(event->millis());
    if (event->kind == Kind::answered && event->value == 0) {
      findings.broke(Rule::command_ignored, event->millis(),
                     [&] { return record.scenario.routers[router].name + " fails a command"; });
    }
    if (event->kind != Kind::killed && event->kind != Kind::died) continue;
    settle(forever);
    tracer.end_all(event->time);
  }
  settle(forever);
  return std::move(tracer.all);
}

}  // namespace history
