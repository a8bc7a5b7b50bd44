// A whole router, fed catalogs and UPDATEs by its neighbors. A session must end if and only if
// docs/catalogs.md says so, and until then the table must hold exactly what the messages mean.
// What the router sends must keep the same rules, and nothing may be left in the end.
//
// The input is steps: a byte of verb and neighbor, a length of two bytes, and that many bytes.

#include "fuzz/busy_config.hpp"
#include "fuzz/fuzzing.hpp"
#include "sim/played_neighbor.hpp"

namespace kestrel::fuzz {
namespace {

constexpr std::size_t neighbor_count = 4;
constexpr std::uint32_t most_prefixes = 200;

// No fuzzer finds a digest, so two verbs take a number of one byte and a body, and work it out.
// Any other verb sends its bytes as records.
enum class Verb : std::uint8_t { wait = 1, reconnect, update, supply, name, refuse_names };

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

  void step(Verb verb, std::size_t neighbor, Bytes bytes) {
    if (verb == Verb::wait) {
      stage_.advance(Seconds{std::min<std::size_t>(bytes.size(), 130)});
    } else if (verb == Verb::reconnect) {
      reconnect(neighbor);
    } else if (verb == Verb::refuse_names) {
      sessions_.at(neighbor).reply = catalogs::Kind::refuse;
    } else if ((verb == Verb::supply || verb == Verb::name) && !bytes.empty()) {
      name(neighbor, bytes[0], bytes.subspan(1), verb == Verb::supply);
    } else {
      send(neighbor, verb == Verb::update ? MessageType::update : sim::catalog_message_type, bytes);
    }
    for (auto& [index, session] : sessions_) check(session);
  }

  void finish() {
    for (const auto& [index, session] : sessions_) stage_.hang_up(session.line);
    stage_.advance(time_to_free_offers);
    require(stage_.router.selection().distinct_offers() <= own_offers_, "only our offers are left");
  }

 private:
  void connect(std::size_t neighbor) {
    sessions_.try_emplace(
        neighbor, stage_, library_, neighbor,
        neighbor == 1 ? stage_.open_with_catalogs(neighbor) : stage_.open_with_features(neighbor));
  }

  void reconnect(std::size_t neighbor) {
    stage_.hang_up(sessions_.at(neighbor).line);
    sessions_.erase(neighbor);
    connect(neighbor);
  }

  void name(std::size_t neighbor, std::uint16_t number, Bytes body, bool sends_body) {
    send(neighbor, sim::catalog_message_type,
         catalogs::name_record(number, ++serial_, catalogs::name_of(body)));
    sessions_.at(neighbor).listen();
    if (!sends_body || !sessions_.at(neighbor).offered.turns().is_wanted(number)) return;
    send(neighbor, sim::catalog_message_type, catalogs::body_record(number, body));
  }

  void send(std::size_t neighbor, MessageType type, Bytes body) {
    sim::PlayedNeighbor& session = sessions_.at(neighbor);
    bool is_valid = false;
    bool may_go_unseen = false;
    try {
      session.write(type, body);
      is_valid = session.offered.routes().size() <= most_prefixes;
    } catch (const catalogs::OutOfTurn&) {
      may_go_unseen = true;
    } catch (const catalogs::Breach& breach) {
      last_breach_ = breach.what();
    }
    session.flush();
    if (is_valid) return;
    require(may_go_unseen || stage_.line(session.line).is_closed,
            "the session ends if " + last_breach_);
    stage_.hang_up(session.line);
    stage_.advance(Seconds{70});  // past any back-off
    reconnect(neighbor);
  }

  static void check(sim::PlayedNeighbor& session) {
    session.listen();
    const Neighbor& neighbor = session.neighbor();
    require(neighbor.is_established(), neighbor.session().last_error());
    const auto difference = session.difference();
    require(!difference, difference.value_or(""));
    require(session.told.routes().size() == neighbor.advertised(), "what is sent is counted");
  }

  sim::ScriptedRouter stage_{config_with_limits()};
  std::size_t own_offers_;
  catalogs::Library library_;
  std::map<std::size_t, sim::PlayedNeighbor> sessions_;
  std::uint16_t serial_ = 0;
  std::string last_breach_;
};

}  // namespace

void try_input(Bytes input) {
  Conversation conversation;
  for (Reader reader{input}; !reader.empty();) {
    const std::uint8_t head = reader.u8();
    conversation.step(static_cast<Verb>(head >> 4), head % neighbor_count,
                      take_up_to(reader, reader.u16()));
  }
  conversation.finish();
}

}  // namespace kestrel::fuzz
