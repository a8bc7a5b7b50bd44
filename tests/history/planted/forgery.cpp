#include "planted/forgery.hpp"

#include <unistd.h>

#include "catalogs/writer.hpp"
#include "check/check.hpp"

namespace history {
namespace {

Event on(const Forgery::Spot& spot, Kind kind, Side side, std::int64_t value) {
  return {.kind = kind,
          .side = side,
          .subject = spot.link.session,
          .connection = spot.connection,
          .value = value};
}

}  // namespace

Forgery::Forgery(const std::filesystem::path& original)
    : original_{original}, record_{original}, timeline_{record_} {
  const auto copy = [&](const Events& events) {
    for (const Event* event : events) {
      events_.emplace_back(*event, Bytes{event->payload().begin(), event->payload().end()});
    }
  };
  for (const auto* lists : {&record_.by_session, &record_.by_router, &record_.by_member}) {
    std::ranges::for_each(*lists, copy);
  }
  copy(record_.general);
  for (SessionId session = 0; session < record_.by_session.size(); ++session) {
    timeline_.sessions[session] = trace_session_life(record_, timeline_, session);
  }
}

std::vector<Forgery::Spot> Forgery::spots(RouterId router, Millis time) const {
  std::vector<Spot> found;
  for (const Link& link : record_.scenario.routers[router].links) {
    for (const auto& [number, connection] : timeline_.sessions[link.session].connections) {
      if (connection.established() < time &&
          time < std::min(connection.ended(), connection.ends.at(link.side).lost)) {
        found.push_back({router, link, number, time});
      }
    }
  }
  return found;
}

void Forgery::say(const Spot& spot, const Update& update) {
  if (!uses_catalogs_) {
    say_bytes(spot, encode_update(update, record_.scenario.prefixes, 0));
    return;
  }
  const Detour detour{update, record_.scenario.prefixes, 0};
  say_bytes(spot, detour.name);
  reply(spot, catalogs::Kind::want);
  say_bytes(spot, detour.body);
  reply(spot, catalogs::Kind::have);
  say_bytes(spot, catalogs::joined(detour.routes, detour.forget));
}

void Forgery::reply(Spot spot, catalogs::Kind kind) {
  spot.link.side = other(spot.link.side);
  say_bytes(spot, Detour::reply(kind));
}

void Forgery::say_bytes(const Spot& spot, Bytes messages) {
  add(on(spot, Kind::sent, spot.link.side, never_delivered), spot.time, std::move(messages));
}

void Forgery::hear(const Spot& spot, const Update& update) {
  Bytes messages = encode_update(update, record_.scenario.prefixes, 0);
  if (uses_catalogs_) {
    const Detour detour{update, record_.scenario.prefixes, 0};
    messages = catalogs::joined(detour.name, detour.body, detour.routes, detour.forget);
  }
  hear_bytes(spot, std::move(messages));
}

void Forgery::hear_bytes(const Spot& spot, Bytes messages) {
  const Side sender = other(spot.link.side);
  add(on(spot, Kind::injected, sender, 0), spot.time, std::move(messages));
  add(on(spot, Kind::delivered, sender, std::numeric_limits<std::int64_t>::max()), spot.time);
}

void Forgery::add(Event event, Millis time, Bytes payload, Nanos later) {
  event.time = (Nanos{time} * 1'000'000) + later;
  events_.emplace_back(event, std::move(payload));
}

void Forgery::remove(const std::function<bool(const Event&)>& unwanted) {
  std::erase_if(events_, [&](const auto& entry) { return unwanted(entry.first); });
}

void Forgery::shift_clock(HostId host, Millis by) {
  const auto writer_of = [&](const Event& event) {
    const Subject subject = subject_of(event.kind);
    if (subject == Subject::host) return event.subject;
    if (subject == Subject::member) return record_.settings.host_of(event.subject);
    if (subject == Subject::router) return record_.host_of(event.subject);
    const Side side = event.kind == Kind::delivered ? other(event.side) : event.side;
    return record_.host_of(record_.scenario.sessions[event.subject].routers.at(side));
  };
  for (auto& [event, payload] : events_) {
    if (writer_of(event) != host) continue;
    event.time += Nanos{by} * 1'000'000;
    if (event.kind == Kind::table) event.value += by;
  }
}

Findings Forgery::check() const {
  const auto folder = original_.parent_path() / ("forged-" + std::to_string(getpid()));
  std::filesystem::remove_all(folder);
  begin_record(folder, original_.parent_path() / "scenario", record_.settings);
  {
    RecordWriter writer{folder, "all"};
    for (const auto& [event, payload] : events_) writer.write(event, payload);
  }
  return check_record(Record{folder}, 2);
}

}  // namespace history
