#pragma once

#include <deque>

#include "core/session/session.hpp"

namespace kestrel {

// One session, whose neighbor, network and owner are all played by the test.
class ScriptedSession : private Host, private SessionListener {
 public:
  static SessionConfig usual_config() {
    return {.address = Address::ipv4(2), .asn = Asn{2}, .relationship = Relationship::peer};
  }
  static Open usual_open() {
    return {.asn = Asn{2},
            .hold_time = 9,
            .id = RouterId{2},
            .families = {true, true},
            .four_byte_as = true,
            .extended_messages = true};
  }

  explicit ScriptedSession(SessionConfig config = usual_config(), bool passive = true)
      : session{{Asn{1}, RouterId{1}}, std::move(config), passive, *this, *this, 1, now} {}

  ConnectionId call() {
    const ConnectionId id = dial({});
    if (!session.accept(id, {}, now)) close(id);
    return id;
  }
  // Sends the OPEN and the first KEEPALIVE.
  void greet(ConnectionId id, const Open& open = usual_open()) {
    Buffer greeting;
    encode(open, greeting);
    encode_keepalive(greeting);
    send(id, greeting);
  }
  void send(ConnectionId id, const Buffer& bytes) {
    session.received(id, bytes.bytes(), now);
    advance({});
  }
  void advance(Duration span) {
    const Instant end = now + span;
    for (Instant due; due = session.run_timers(now), due <= end;) now = std::max(now, due);
    now = end;
  }

  [[nodiscard]] std::vector<Message> sent(ConnectionId id) const {
    std::vector<Message> messages;
    for (Bytes rest = lines.at(std::to_underlying(id)).bytes(); !rest.empty();) {
      messages.push_back(frame_message(rest).value().value());
      rest = rest.subspan(messages.back().size());
    }
    return messages;
  }
  [[nodiscard]] Open our_open(ConnectionId id) const {
    return decode_open(sent(id).at(0).body).value();
  }

  Instant now = Instant{} + std::chrono::hours{1};
  std::deque<Buffer> lines;  // what we sent on each connection
  std::vector<KeyChain> dialled;
  KeyChain changed_keys;
  ConnectionHealth stated;
  bool is_full = false;  // the socket
  bool is_ready = true;
  std::size_t catalog_messages = 0;
  std::size_t sessions_begun = 0;
  Session session;

 private:
  ConnectionId dial(const SessionConfig& neighbor) override {
    dialled.push_back(neighbor.keys);
    lines.emplace_back();
    return ConnectionId{lines.size() - 1};
  }
  bool adopt(ConnectionId /*id*/, const SessionConfig& /*neighbor*/) override { return true; }
  void change_keys(ConnectionId /*id*/, const KeyChain& /*earlier*/,
                   const SessionConfig& neighbor) override {
    changed_keys = neighbor.keys;
  }
  std::size_t write(ConnectionId id, Bytes bytes) override {
    if (is_full) return 0;
    lines.at(std::to_underlying(id)).append(bytes);
    return bytes.size();
  }
  void close(ConnectionId /*id*/) override {}
  ConnectionHealth health(ConnectionId /*id*/) override { return stated; }
  void log(std::string_view /*line*/) override {}

  void timers_changed() override {}
  void connection_added(ConnectionId /*id*/) override {}
  void connection_removed(ConnectionId /*id*/) override {}
  void session_established(Instant /*now*/) override { ++sessions_begun; }
  void session_lost(Instant /*now*/) override {}
  void attempt_failed(Instant /*now*/) override {}
  std::expected<void, Notification> update_received(Bytes /*body*/, Instant /*now*/) override {
    return {};
  }
  std::expected<void, Notification> catalog_message_received(Bytes /*body*/,
                                                             Instant /*now*/) override {
    ++catalog_messages;
    return {};
  }
  void refresh_requested(Family /*family*/) override {}
  [[nodiscard]] bool may_establish() const override { return is_ready; }
  [[nodiscard]] bool offers_catalogs() const override { return true; }
  [[nodiscard]] bool may_lengthen_hold_time() const override { return true; }
};

}  // namespace kestrel
