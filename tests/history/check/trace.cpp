#include <algorithm>
#include <map>

#include "check/check.hpp"
#include "model/catalogs.hpp"
#include "model/command.hpp"

namespace history {
namespace {

constexpr std::array kind_names{
    "connects",  "sends",   "is made to send", "is heard", "closed",     "lags",
    "caught up", "is cut",  "is restored",     "started",  "killed",     "died",
    "paused",    "resumed", "unsettled",       "table",    "originates", "withdraws"};

using Decoders = std::map<std::tuple<SessionId, std::uint32_t, Side>, RouteDecoder>;

const char* describe_naming(const catalogs::Record& record, const Shelf& shelf, PrefixId prefix) {
  if (record.kind != catalogs::Kind::name && record.kind != catalogs::Kind::body) return "";
  const auto named = shelf.library().find(record.name);
  if (!named || std::ranges::count(shelf.listings(*named), prefix, &Listing::prefix) == 0)
    return "";
  return record.kind == catalogs::Kind::name ? " NAME" : " BODY";
}

std::string describe_messages(ByteView stream, RouteDecoder& decoder, const Record& record,
                              PrefixId prefix) {
  std::string text;
  for (ByteView message; !(message = take_message(stream)).empty();) {
    if (type_of(message) == MessageType::open) text += " OPEN";
    if (type_of(message) == MessageType::keepalive) text += " KEEPALIVE";
    if (type_of(message) == MessageType::notification) {
      text += fmt::format(" NOTIFICATION {}", fmt::join(message.subspan(header_size), "/"));
    }
    const Meaning meaning = decoder.decode(message, record.scenario.prefixes, record.shelf);
    for (const auto& one : meaning.records) text += describe_naming(one, record.shelf, prefix);
    for (const Update& update : meaning.updates) {
      if (std::ranges::count(update.withdrawn, prefix) > 0) text += " WITHDRAW";
      if (std::ranges::count(update.announced, prefix) > 0) {
        text += fmt::format(" ANNOUNCE [{}]", fmt::join(update.path, " "));
      }
    }
  }
  return text;
}

// Empty for an event that does not bear on the prefix.
std::string describe(const Record& record, const Event& event, PrefixId prefix,
                     Decoders& decoders) {
  const Scenario& scenario = record.scenario;
  if (event.kind == Kind::answered) return {};
  if (event.kind == Kind::commanded) {
    const Command command = read_command(event);
    if (command.prefix != prefix) return {};
    return fmt::format("{} is told: {}", scenario.routers[event.subject].name,
                       fmt::join(command.words(scenario.prefixes), " "));
  }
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
    RouteDecoder& decoder = decoders[{event.subject, event.connection, event.side}];
    const std::string messages = describe_messages(event.payload(), decoder, record, prefix);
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
    std::ranges::copy_if(more, std::back_inserter(events),
                         [&](const Event* event) { return event->millis() <= until; });
  };
  add(record.by_router[router]);
  add(record.by_member[self.member]);
  for (const Link& link : self.links) {
    add(record.by_session[link.session]);
    add(record.by_router[link.neighbor]);
  }
  sort_by_time(events);
  Decoders decoders;  // which need the names from before `from` too
  for (const Event* event : events) {
    const std::string line = describe(record, *event, prefix, decoders);
    if (!line.empty() && event->millis() >= from)
      fmt::print("{:9.3f} {}\n", to_seconds(event->millis()), line);
  }
}

}  // namespace history
