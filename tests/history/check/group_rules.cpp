#include "check/group_rules.hpp"

#include <algorithm>

#include "model/groups.hpp"

namespace history {
namespace {

using Offers = std::array<std::optional<GroupOffer>, 2>;

Offers offers_of(const Events& events) {
  Offers offers;
  for (const Event* event : events) {
    ByteView stream = event->payload();
    const ByteView first = take_message(stream);
    if (!first.empty() && type_of(first) == MessageType::open) {
      offers.at(event->side) = decode_group_offer(first);
    }
  }
  return offers;
}

// Follows what one router says on one connection.
class Sender {
 public:
  Sender(const Record& record, const ConnectionEnd& end, std::string name,
         std::optional<std::uint32_t> limit, Findings& findings)
      : record_{record}, end_{end}, name_{std::move(name)}, limit_{limit}, findings_{findings} {}

  void take(const Event& event) {
    now_ = event.millis();
    ByteView stream = event.payload();
    for (ByteView message; !(message = take_message(stream)).empty();) take(message);
  }

  // A connection may end between a definition and its announcement.
  void finish() {
    now_ = std::min({end_.gone(), end_.last_sent, record_.end});
    for (const auto& [prefix, promise] : unannounced_) require_in_time(prefix, promise);
  }

 private:
  struct Promise {
    Label label;
    Millis made;
  };

  void take(ByteView message) {
    const MessageType type = type_of(message);
    if (type == MessageType::keepalive) {
      confirmed_ = true;
      // The order in the stream shows what a starved sender or relay would blur in the times.
      for (const auto& entry : std::exchange(unannounced_, {})) {
        complain(Rule::needless_definition, entry.first,
                 "and sends a KEEPALIVE before announcing it");
      }
    }
    if (type == MessageType::groups) {
      findings_.count(Tally::group_messages);
      if (!limit_) throw std::runtime_error("groups are not in use");
      if (!confirmed_) throw std::runtime_error("the session is not established");
    } else if (unannounced_.empty()) {
      return;
    }
    Meaning meaning = decoder_.decode(message, record_.scenario.prefixes);
    if (decoder_.places_defined() > limit_) throw std::runtime_error("it defines too many places");
    findings_.count(Tally::places_defined, meaning.defined.size());
    for (auto& [prefix, label] : meaning.defined) {
      Promise& promise = unannounced_.try_emplace(prefix, Promise{{}, now_}).first->second;
      promise.label.insert(promise.label.end(), label.begin(), label.end());
    }
    for (const PrefixId prefix : meaning.forgotten) drop(prefix);
    for (const Update& update : meaning.updates) {
      if (unannounced_.empty()) continue;
      for (const PrefixId prefix : update.withdrawn) drop(prefix);
      for (const PrefixId prefix : update.announced) keep(prefix, update);
    }
  }

  void drop(PrefixId prefix) {
    if (unannounced_.erase(prefix) != 0) {
      complain(Rule::needless_definition, prefix, "and withdraws or forgets it unannounced");
    }
  }

  void keep(PrefixId prefix, const Update& announcement) {
    const auto found = unannounced_.find(prefix);
    if (found == unannounced_.end()) return;
    require_in_time(prefix, found->second);
    const auto is_announced = [&](const Community& community) {
      return std::ranges::count(announcement.communities, community) > 0;
    };
    if (!std::ranges::all_of(found->second.label, is_announced)) {
      complain(Rule::label_leak, prefix, "with a community that its announcement lacks");
    }
    unannounced_.erase(found);
  }

  void require_in_time(PrefixId prefix, const Promise& promise) {
    if (now_ <= promise.made || end_.stalls.time_outside(promise.made, now_) <= grace) return;
    complain(Rule::needless_definition, prefix, "and is not about to announce it");
  }

  void complain(Rule rule, PrefixId prefix, const char* how) {
    findings_.broke(rule, now_, [&] {
      return fmt::format("{} defines {} {}", name_, record_.scenario.prefixes.text(prefix), how);
    });
  }

  const Record& record_;
  const ConnectionEnd& end_;
  std::string name_;
  std::optional<std::uint32_t> limit_;  // the receiver's, if groups are in use
  Findings& findings_;
  Millis now_ = 0;
  bool confirmed_ = false;
  RouteDecoder decoder_;
  boost::unordered_flat_map<PrefixId, Promise> unannounced_;
};

void check_sender(const Record& record, SessionId session, const Connection& connection,
                  const Events& events, Side side, Findings& findings) {
  const RouterId router = record.scenario.sessions[session].routers.at(side);
  const std::string name = fmt::format("on {}, {}", record.scenario.session_name(session),
                                       record.scenario.routers[router].name);
  Millis now = connection.ends.at(side).opened;
  try {
    const Offers offers = offers_of(events);
    const auto& own = offers.at(side);
    const bool is_on = !record.settings.is_plain(router);
    if (own && (is_on ? !own->is_usable() : own->limit.has_value())) {
      findings.broke(Rule::wrong_group_offer, now,
                     [&] { return name + (is_on ? " offers none" : " offers them"); });
    }
    const GroupOffer far = offers.at(other(side)).value_or(GroupOffer{});
    const bool in_use = own && own->is_usable() && far.is_usable();
    Sender sender{record, connection.ends.at(side), name, in_use ? far.limit : std::nullopt,
                  findings};
    for (const Event* event : events) {
      now = event->millis();
      if (event->side == side) sender.take(*event);
    }
    sender.finish();
  } catch (const std::runtime_error& error) {
    findings.broke(Rule::group_protocol, now,
                   [&] { return fmt::format("{}: {}", name, error.what()); });
  }
}

}  // namespace

Findings check_group_rules(const Record& record, const SessionLife& life, SessionId session) {
  std::map<std::uint32_t, Events> sent;
  for (const Event* event : record.by_session[session]) {
    if (event->kind == Kind::sent) sent[event->connection].push_back(event);
  }
  Findings findings;
  for (const auto& [number, events] : sent) {
    for (const Side side : both_sides) {
      check_sender(record, session, life.connections.at(number), events, side, findings);
    }
  }
  return findings;
}

}  // namespace history
