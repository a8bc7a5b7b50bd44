#include <algorithm>

#include "check/check.hpp"
#include "model/bgp.hpp"

namespace history {
namespace {

constexpr std::array kind_names{
    "connects",  "sends",   "is made to send", "is heard", "closed",     "lags",
    "caught up", "is cut",  "is restored",     "started",  "killed",     "died",
    "paused",    "resumed", "unsettled",       "table",    "originates", "withdraws"};

std::string describe_messages(ByteView stream, const Prefixes& prefixes, PrefixId prefix) {
  std::string text;
  for (ByteView message; !(message = take_message(stream)).empty();) {
    if (type_of(message) == MessageType::open) text += " OPEN";
    if (type_of(message) == MessageType::keepalive) text += " KEEPALIVE";
    if (type_of(message) == MessageType::notification) {
      text += fmt::format(" NOTIFICATION {}", fmt::join(message.subspan(header_size), "/"));
    }
    if (type_of(message) != MessageType::update) continue;
    const Update update = decode_update(message, prefixes);
    if (std::ranges::count(update.withdrawn, prefix) > 0) text += " WITHDRAW";
    if (std::ranges::count(update.announced, prefix) > 0) {
      text += fmt::format(" ANNOUNCE [{}]", fmt::join(update.path, " "));
    }
  }
  return text;
}

// Empty for an event that does not bear on the prefix.
std::string describe(const Scenario& scenario, const Event& event, PrefixId prefix) {
  std::string what = kind_names.at(std::to_underlying(event.kind));
  if (event.kind == Kind::delivered || event.kind == Kind::table) return {};
  if (event.kind >= Kind::originated) {
    const auto& originations = scenario.members[event.subject].originations;
    const auto is_it = [&](std::uint32_t index) { return originations[index].prefix == prefix; };
    return std::ranges::any_of(event.indexes(), is_it) ? "its member " + what : "";
  }
  if (event.kind >= Kind::started) return scenario.routers[event.subject].name + " " + what;
  if (event.kind == Kind::closed)
    what += std::array{"", " by the relay", " by a fault"}.at(event.value);
  if (event.size != 0) {
    const std::string messages = describe_messages(event.payload(), scenario.prefixes, prefix);
    if (messages.empty()) return {};
    what += messages;
  }
  const auto& ends = scenario.sessions[event.subject].routers;
  return fmt::format("{} > {} #{} {}", scenario.routers[ends.at(event.side)].name,
                     scenario.routers[ends.at(other(event.side))].name, event.connection, what);
}

}  // namespace

void print_trace(const Record& record, RouterId router, PrefixId prefix, Millis from,
                 Millis until) {
  const Router& self = record.scenario.routers[router];
  Events events;
  const auto add = [&](const Events& more) {
    std::ranges::copy_if(more, std::back_inserter(events), [&](const Event* event) {
      return event->millis() >= from && event->millis() <= until;
    });
  };
  add(record.by_router[router]);
  add(record.by_member[self.member]);
  for (const Link& link : self.links) {
    add(record.by_session[link.session]);
    add(record.by_router[link.neighbor]);
  }
  sort_by_time(events);
  for (const Event* event : events) {
    const std::string line = describe(record.scenario, *event, prefix);
    if (!line.empty()) fmt::print("{:9.3f} {}\n", to_seconds(event->millis()), line);
  }
}

}  // namespace history
