// A whole router, fed group messages and UPDATEs by its neighbors. A session must end if and only
// if docs/route-groups.md says so, and until then the table must hold exactly what the messages
// mean. What the router sends must keep the same rules, and nothing may be left in the end.
//
// The input is steps: a byte of verb and neighbor, a length of two bytes, and a message's body.

#include "fuzz/busy_config.hpp"
#include "fuzz/fuzzing.hpp"
#include "sim/heard_routes.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::fuzz {
namespace {

constexpr std::size_t neighbor_count = 4;
constexpr std::uint32_t most_prefixes = 200;
constexpr std::uint32_t most_places_sent = 150;

// One of each relationship, and one with rules.
Config config_with_limits() {
  Config config = busy_config();
  config.neighbors.resize(neighbor_count);
  for (NeighborConfig& neighbor : config.neighbors) {
    neighbor.max_prefixes = most_prefixes;
    neighbor.session.hold_time = Seconds{0};
  }
  return config;
}

class Conversation {
 public:
  Conversation() : own_offers_{stage_.router.selection().distinct_offers()} {
    for (std::size_t neighbor = 0; neighbor < neighbor_count; ++neighbor) connect(neighbor);
  }

  void step(unsigned verb, std::size_t neighbor, Bytes body) {
    if (verb == 1) {
      stage_.advance(Seconds{std::min<std::size_t>(body.size(), 70)});
    } else if (verb == 2) {
      stage_.hang_up(sessions_.at(neighbor).line);
      connect(neighbor);
    } else {
      send(neighbor, verb == 3 ? MessageType::update : sim::group_message_type, body);
    }
    for (auto& [index, session] : sessions_) check(index, session);
  }

  void finish() {
    for (const auto& [index, session] : sessions_) stage_.hang_up(session.line);
    require(stage_.router.selection().distinct_offers() <= own_offers_, "only our offers are left");
  }

 private:
  struct Session {
    ConnectionId line{};
    sim::HeardRoutes heard;
    sim::HeardRoutes told;
  };

  void connect(std::size_t neighbor) {
    const Open open = stage_.open_with_groups(neighbor, most_places_sent);
    const UpdateDialect dialect{.internal = open.asn == stage_.router.config().asn};
    sessions_.erase(neighbor);
    sessions_.emplace(neighbor,
                      Session{stage_.establish(neighbor, open),
                              sim::HeardRoutes{{.limit = most_prefixes, .dialect = dialect}},
                              sim::HeardRoutes{{.limit = most_places_sent, .dialect = dialect}}});
  }

  void send(std::size_t neighbor, MessageType type, Bytes body) {
    Session& session = sessions_.at(neighbor);
    const bool is_valid =
        session.heard.read(type, body) && session.heard.routes().size() <= most_prefixes;
    stage_.send(session.line, type, body);
    if (is_valid) return;
    require(stage_.line(session.line).is_closed, "a broken rule ends the session");
    stage_.advance(Seconds{70});  // past any back-off
    connect(neighbor);
  }

  void check(std::size_t index, Session& session) {
    const Neighbor& neighbor = *stage_.router.neighbors()[index];
    require(neighbor.is_established(), neighbor.session().last_error());
    const auto difference = session.heard.difference(stage_.router, neighbor);
    require(!difference, difference.value_or(""));
    Buffer& sent = stage_.line(session.line).sent;
    Bytes rest = sent.bytes();
    while (const auto message = frame_message(rest).value()) {
      rest = rest.subspan(message->size());
      if (message->type != MessageType::update && message->type != sim::group_message_type)
        continue;
      require(session.told.read(message->type, message->body), "what is sent keeps the rules");
    }
    sent.drop_front(sent.size() - rest.size());
    require(session.told.routes().size() == neighbor.advertised(), "what is sent is counted");
  }

  sim::ScriptedRouter stage_{config_with_limits()};
  std::size_t own_offers_;
  std::map<std::size_t, Session> sessions_;
};

}  // namespace

void try_input(Bytes input) {
  Conversation conversation;
  for (Reader reader{input}; !reader.empty();) {
    const std::uint8_t head = reader.u8();
    conversation.step(head >> 4, head % neighbor_count, take_up_to(reader, reader.u16()));
  }
  conversation.finish();
}

}  // namespace kestrel::fuzz
