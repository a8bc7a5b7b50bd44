#pragma once

#include "sim/catalog_messages.hpp"
#include "sim/heard_routes.hpp"
#include "sim/scripted_router.hpp"

namespace kestrel::sim {

// A session of a ScriptedRouter, with both directions held to the rules. Whichever end breaks one,
// catalogs::Breach is thrown.
class PlayedNeighbor {
 public:
  PlayedNeighbor(ScriptedRouter& stage, catalogs::Library& library, std::size_t index,
                 const Open& open)
      : line{stage.establish(index, open)},
        offered{terms_of(stage, open)},
        told{terms_of(stage, open)},
        stage_{stage},
        library_{library},
        index_{index},
        features_{open.features.bits} {}
  PlayedNeighbor(ScriptedRouter& stage, catalogs::Library& library, std::size_t index)
      : PlayedNeighbor{stage, library, index, stage.open_with_catalogs(index)} {}

  // It waits for flush(), so that one read can bring several messages.
  void write(MessageType type, Bytes body) {
    ScriptedRouter::append_message(type, body, unsent_);
    if (type == MessageType::update) {
      offered.read_update(body);
      return;
    }
    for (const catalogs::Record& record : offered.read_catalogs(body, library_)) {
      require_feature(record);
      if (record.is_reply()) told.turns().hear(record);
    }
  }
  void flush() { stage_.send(line, std::exchange(unsent_, {}).bytes()); }
  // The same, but the router gets no turn.
  void deliver() { stage_.router.received(line, std::exchange(unsent_, {}).bytes(), stage_.now); }
  void say(Bytes records, MessageType type = catalog_message_type) {
    write(type, records);
    flush();
    listen();
  }

  // Reads what the router has sent, and fetches what it names.
  void listen() {
    for (Body replies = read_sent(); !replies.empty(); replies = read_sent()) {
      write(catalog_message_type, replies);
      flush();
    }
  }

  void name(std::uint16_t number, const Body& body) {
    say(catalogs::name_record(number, ++serial_, catalogs::name_of(body)));
  }
  // Names it and sends the body, if that is wanted. Returns whether the router then has it.
  bool supply(std::uint16_t number, const Body& body) {
    name(number, body);
    if (offered.turns().is_wanted(number)) say(catalogs::body_record(number, body));
    return offered.turns().may_use(number);
  }

  [[nodiscard]] const Neighbor& neighbor() const { return *stage_.router.neighbors()[index_]; }
  [[nodiscard]] std::optional<std::string> difference() const {
    return offered.difference(stage_.router, neighbor());
  }

  ConnectionId line;
  HeardRoutes offered;  // to the router
  HeardRoutes told;     // by it
  std::map<catalogs::Kind, std::size_t> records_read;
  std::map<catalogs::Kind, std::uint16_t> last_path_read;
  std::vector<catalogs::Record> names_read;
  std::vector<catalogs::Record> extensions_read;  // those that need a feature
  std::optional<ErrorCode> closed_with;
  // To a NAME. Nothing leaves it unanswered.
  std::optional<catalogs::Kind> reply = catalogs::Kind::want;

 private:
  static CatalogBook::Terms terms_of(const ScriptedRouter& stage, const Open& open) {
    return {open.families,
            {.four_byte_as = open.four_byte_as, .internal = open.asn == stage.router.config().asn}};
  }

  void require_feature(const catalogs::Record& record) const {
    catalogs::require(catalogs::is_allowed(record.kind, features_), "a feature was not agreed");
  }

  // Returns the replies that are due.
  Body read_sent() {
    Body replies;
    stage_.take_sent(line, [&](const Message& message) {
      if (message.type == MessageType::notification) {
        closed_with = decode_notification(message.body).code;
      }
      if (message.type == MessageType::update) told.read_update(message.body);
      if (message.type != catalog_message_type) return;
      for (const catalogs::Record& record : told.read_catalogs(message.body, library_)) {
        catalogs::append(replies, take(record));
      }
    });
    return replies;
  }

  Body take(const catalogs::Record& record) {
    using enum catalogs::Kind;
    require_feature(record);
    if (record.kind > synced) extensions_read.push_back(record);
    ++records_read[record.kind];
    last_path_read[record.kind] = record.path;
    if (record.is_reply()) offered.turns().hear(record);
    if (record.kind == body) return reply_record(have, record.number, serials_[record.number]);
    if (record.kind != catalogs::Kind::name) return {};
    names_read.push_back(record);
    serials_[record.number] = record.serial;
    return reply ? reply_record(*reply, record.number, record.serial) : Body{};
  }

  ScriptedRouter& stage_;
  catalogs::Library& library_;
  std::size_t index_;
  std::uint16_t features_;
  std::uint16_t serial_ = 0;
  std::map<std::uint16_t, std::uint16_t> serials_;  // of the router's numbers
  Buffer unsent_;
};

}  // namespace kestrel::sim
