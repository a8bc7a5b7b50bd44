#include "check/host_life.hpp"

#include <fmt/format.h>

#include <map>

namespace history {

std::vector<HostLife> trace_host_lives(const Record& record) {
  const HostId count = record.settings.host_count;
  std::vector<HostLife> lives(count, {.deaf_to = std::vector<Periods>(count)});
  for (const Event* event : record.general) {
    HostLife& life = lives.at(event->subject);
    const Millis now = event->millis();
    if (event->kind == Kind::frozen) life.frozen.begin(now);
    if (event->kind == Kind::thawed) life.frozen.end(now);
    if (event->kind == Kind::vanished) life.off.begin(now);
    if (event->kind == Kind::joined) life.off.end(now);
    if (event->kind == Kind::deaf_to) life.deaf_to.at(event->value).begin(now);
    if (event->kind == Kind::hears) life.deaf_to.at(event->value).end(now);
  }
  return lives;
}

std::string describe_hosts(const Record& record) {
  if (record.settings.host_count == 1) return {};
  std::multimap<Millis, std::string> lines;
  const auto list = [&](const Periods& periods, const std::string& what) {
    for (const auto [from, until] : periods.all()) {
      if (from >= record.end) continue;
      lines.emplace(from, fmt::format("{:12.2f} s  to {:.2f} s: {}\n", to_seconds(from),
                                      to_seconds(std::min(until, record.end)), what));
    }
  };
  const auto lives = trace_host_lives(record);
  std::vector<const Periods*> silences;
  for (HostId host = 0; host < lives.size(); ++host) {
    list(lives[host].frozen, fmt::format("host {} is paused", host));
    list(lives[host].off, fmt::format("host {} is off", host));
    for (const Periods& periods : lives[host].deaf_to) silences.push_back(&periods);
  }
  list(Periods::join(silences), "some hosts do not hear others");
  std::string text = fmt::format("{} hosts, with clocks taken to agree within {} ms:\n",
                                 lives.size(), record.clock_error);
  for (const auto& [time, line] : lines) text += line;
  return text;
}

}  // namespace history
