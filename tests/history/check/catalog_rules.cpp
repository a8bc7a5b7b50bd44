#include "check/catalog_rules.hpp"

#include <algorithm>
#include <set>

#include "check/announcements.hpp"
#include "model/catalogs.hpp"

namespace history {
namespace {

using Offers = std::array<std::optional<CatalogOffer>, 2>;

Offers offers_of(const Events& events) {
  Offers offers;
  for (const Event* event : events) {
    ByteView stream = event->payload();
    const ByteView first = take_message(stream);
    if (!first.empty() && type_of(first) == MessageType::open) {
      offers.at(event->side) = decode_catalog_offer(first);
    }
  }
  return offers;
}

// By prefix: the router's member or one below it originates it.
std::vector<bool> prefixes_below(const Record& record, RouterId top) {
  const Scenario& scenario = record.scenario;
  Findings judged_elsewhere;
  std::vector<bool> prefixes(scenario.prefixes.size());
  std::set<MemberId> met{scenario.routers[top].member};
  for (std::vector<MemberId> left{*met.begin()}; !left.empty();) {
    const Member& member = scenario.members[left.back()];
    left.pop_back();
    for (const Origination& one : member.originations) prefixes[one.prefix] = true;
    for (const RouterId router : member.routers) {
      for (const Announcement& one : trace_announcements(record, router, judged_elsewhere)) {
        if (std::ranges::count(scenario.anycast, one.prefix) != 0) prefixes[one.prefix] = true;
      }
      for (const Link& link : scenario.routers[router].links) {
        const MemberId below = scenario.routers[link.neighbor].member;
        if (link.is_downstream() && met.insert(below).second) left.push_back(below);
      }
    }
  }
  return prefixes;
}

// Follows what one router says on one connection, and the replies to it. A reply is recorded
// before it can be read, so the router may still act as if it had not come.
class Sender {
 public:
  Sender(const Record& record, RouterId router, SessionId session, std::string name, bool in_use,
         std::uint16_t features, Findings& findings)
      : record_{record},
        router_{router},
        link_{*std::ranges::find(record.scenario.routers[router].links, session, &Link::session)},
        name_{std::move(name)},
        in_use_{in_use},
        features_{features},
        findings_{findings} {}

  void say(const Event& event) {
    ByteView stream = event.payload();
    for (ByteView message; !(message = take_message(stream)).empty();) {
      confirmed_ |= type_of(message) == MessageType::keepalive;
      if (type_of(message) != MessageType::catalogs) continue;
      findings_.count(Tally::catalog_messages);
      catalogs::require(in_use_, "catalogs are not in use");
      catalogs::require(confirmed_, "the session is not established");
      for (const auto& one :
           decoder_.decode(message, record_.scenario.prefixes, record_.shelf).records) {
        take(one, event.millis());
      }
    }
  }

  // All of them first, since two hosts' clocks may put a reply after its effect.
  void hear(const Event& event) {
    ByteView stream = event.payload();
    for (ByteView message; !(message = take_message(stream)).empty();) {
      if (type_of(message) != MessageType::catalogs) continue;
      for (const auto& one : catalogs::read_records(message.subspan(header_size))) {
        if (one.is_reply()) replies_[{one.number, one.serial}].push_back({one, event.millis()});
      }
    }
  }

 private:
  struct Reply {
    catalogs::Record record;
    Millis made;
  };
  struct Naming {
    std::uint16_t serial = 0;
    Millis made = 0;
    bool is_wanted = false;
  };

  // Takes it that the router has read those replies that allow the record, if they had been sent.
  void read_replies(const catalogs::Record& record, Millis now) {
    const bool is_body = record.kind == catalogs::Kind::body;
    Naming& naming = namings_[record.number];
    auto& replies = replies_[{record.number, naming.serial}];
    for (; !replies.empty() && turns_.is_unanswered(record.number); replies.pop_front()) {
      const auto& [reply, made] = replies.front();
      const bool is_want = reply.kind == catalogs::Kind::want;
      if (made < naming.made - record_.clock_error) continue;
      if (made > now + record_.clock_error || (is_body && (!is_want || naming.is_wanted))) return;
      // The relay's own WANT may come beside the neighbor's.
      if (!is_want || !std::exchange(naming.is_wanted, true)) turns_.hear(reply);
    }
  }

  void take(const catalogs::Record& record, Millis now) {
    const bool is_body = record.kind == catalogs::Kind::body;
    const bool is_name = record.kind == catalogs::Kind::name;
    if (is_body || is_name || catalogs::Bindings::needs_have(record.kind))
      read_replies(record, now);
    catalogs::require(catalogs::is_allowed(record.kind, features_), "a feature is not in use");
    turns_.send(record);
    if (record.kind == catalogs::Kind::forget) findings_.count(Tally::catalogs_forgotten);
    if (record.kind == catalogs::Kind::ask || record.kind == catalogs::Kind::ask_route)
      findings_.count(Tally::questions);
    if (record.kind == catalogs::Kind::answer || record.kind == catalogs::Kind::answer_route)
      findings_.count(Tally::answers);
    if (record.kind == catalogs::Kind::marker) findings_.count(Tally::markers);
    // The relay reads nothing while the link is cut or stalled, so only a repeat can be judged.
    if (record.kind == catalogs::Kind::loss)
      catalogs::require(losses_.insert(record.loss.id).second, "a LOSS is sent twice");
    if (is_name) {
      namings_[record.number] = {record.serial, now};
      check_privacy(record.name, now);
    }
    if (!is_body) return;
    const auto catalog = record_.shelf.library().find(record.name);
    catalogs::require(catalog != nullptr, "a body is malformed");
    std::ignore = record_.shelf.listings(*catalog);
  }

  void check_privacy(const catalogs::Name& name, Millis now) {
    findings_.count(Tally::catalogs_named);
    const auto catalog = record_.shelf.library().find(name);
    if (!catalog || link_.is_downstream() || link_.relation == Relation::internal) return;
    if (below_.empty()) below_ = prefixes_below(record_, router_);
    for (const Listing& listing : record_.shelf.listings(*catalog)) {
      if (below_[listing.prefix]) continue;
      findings_.broke(Rule::catalog_leak, now, [&] {
        return fmt::format("{} shows {}, which is no customer's", name_,
                           record_.scenario.prefixes.text(listing.prefix));
      });
      return;
    }
  }

  const Record& record_;
  RouterId router_;
  const Link& link_;
  std::string name_;
  bool in_use_;
  std::uint16_t features_;
  Findings& findings_;
  bool confirmed_ = false;
  RouteDecoder decoder_;
  catalogs::Turns turns_;
  std::map<std::uint16_t, Naming> namings_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, std::deque<Reply>>
      replies_;  // by number and serial
  std::vector<bool> below_;
  std::set<std::uint32_t> losses_;  // their identities
};

// A caller leaves the capability out after six hang-ups (docs/standards.md).
bool may_guess(const SessionLife& life, const Connection& connection, Side side) {
  const auto is_earlier_hang_up = [&](const auto& entry) {
    const ConnectionEnd& end = entry.second.ends.at(side);
    return &entry.second != &connection && end.closed <= connection.ends.at(side).opened &&
           end.first_update == forever;
  };
  return std::ranges::count_if(life.connections, is_earlier_hang_up) >= 6;
}

void check_sender(const Record& record, SessionId session, const SessionLife& life,
                  const Connection& connection, const Events& events, Side side,
                  Findings& findings) {
  const RouterId router = record.scenario.sessions[session].routers.at(side);
  const std::string name = fmt::format("on {}, {}", record.scenario.session_name(session),
                                       record.scenario.routers[router].name);
  Millis now = connection.ends.at(side).opened;
  try {
    const Offers offers = offers_of(events);
    const auto& own = offers.at(side);
    const Router& self = record.scenario.routers[router];
    const bool is_on =
        !record.settings.is_plain(router) && !self.is_route_server && self.is_kestrel();
    const CatalogOffer far = offers.at(other(side)).value_or(CatalogOffer{});
    // It must not confirm the OPEN of a neighbor that has them.
    const auto is_harmless_guess = [&] {
      return may_guess(life, connection, side) &&
             (!far.is_usable() || connection.ends.at(side).established == forever);
    };
    if (own && (is_on ? !own->is_usable() && !is_harmless_guess()
                      : own->has_capability || own->features != 0)) {
      findings.broke(Rule::wrong_catalog_offer, now,
                     [&] { return name + (is_on ? " offers none" : " offers them"); });
    }
    const bool in_use = own && own->is_usable() && far.is_usable();
    const std::uint16_t features = own ? own->features & far.features : 0;
    Sender sender{record, router, session, name, in_use, features, findings};
    for (const Event* event : events) {
      if (event->side != side) sender.hear(*event);
    }
    for (const Event* event : events) {
      now = event->millis();
      if (event->side == side && event->kind == Kind::sent) sender.say(*event);
    }
  } catch (const std::runtime_error& error) {
    findings.broke(Rule::catalog_protocol, now,
                   [&] { return fmt::format("{}: {}", name, error.what()); });
  }
}

}  // namespace

Findings check_catalog_rules(const Record& record, const SessionLife& life, SessionId session) {
  std::map<std::uint32_t, Events> sent;
  for (const Event* event : record.by_session[session]) {
    if (event->kind == Kind::sent || event->kind == Kind::injected)
      sent[event->connection].push_back(event);
  }
  Findings findings;
  for (const auto& [number, events] : sent) {
    for (const Side side : both_sides) {
      check_sender(record, session, life, life.connections.at(number), events, side, findings);
    }
  }
  return findings;
}

}  // namespace history
