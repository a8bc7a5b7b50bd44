#pragma once

#include <deque>
#include <limits>
#include <stdexcept>

#include "core/router/router.hpp"

namespace kestrel::sim {

// One router whose neighbors are played by the test, byte by byte.
class ScriptedRouter : private Host {
 public:
  struct Line {
    Address remote;
    Instant last_arrival;
    Buffer sent;                                                 // by the router
    std::size_t room = std::numeric_limits<std::size_t>::max();  // for more of it
    std::uint32_t writes_taken = 0;
    bool is_closed = false;
  };

  explicit ScriptedRouter(Config config, std::uint64_t seed = 1)
      : router{std::make_shared<const Config>(std::move(config)), *this, seed, now} {
    run();
  }

  [[nodiscard]] const SessionConfig& settings(std::size_t neighbor) const {
    return router.config().neighbors[neighbor].session;
  }
  Line& line(ConnectionId id) { return lines_[std::to_underlying(id)]; }
  Host& host() { return *this; }
  [[nodiscard]] std::size_t line_count() const { return lines_.size(); }

  // The router gets no turn.
  ConnectionId ring(std::size_t neighbor) {
    const ConnectionId id = dial(settings(neighbor));
    router.accepted(id, link_of(id), now);
    return id;
  }
  ConnectionId call(std::size_t neighbor) {
    const ConnectionId id = ring(neighbor);
    run();
    return id;
  }
  void pick_up(ConnectionId dialled) {
    router.connected(dialled, link_of(dialled), now);
    run();
  }
  void hang_up(ConnectionId id) {
    if (!line(id).is_closed) router.closed(id, "hung up", now);
    run();
  }

  [[nodiscard]] Open usual_open(std::size_t neighbor) const {
    return {.asn = settings(neighbor).asn,
            .hold_time = static_cast<std::uint16_t>(settings(neighbor).hold_time.count()),
            .id = RouterId{static_cast<std::uint32_t>(neighbor + 1)},
            .families = {true, true},
            .four_byte_as = true,
            .route_refresh = true};
  }
  [[nodiscard]] Open open_with_catalogs(std::size_t neighbor) const {
    Open open = usual_open(neighbor);
    open.extended_messages = true;
    open.catalogs = true;
    return open;
  }
  [[nodiscard]] Open open_with_features(std::size_t neighbor) const {
    Open open = open_with_catalogs(neighbor);
    open.features = our_features;
    return open;
  }
  static Buffer greeting(const Open& open) {
    Buffer messages;
    encode(open, messages);
    encode_keepalive(messages);
    return messages;
  }
  ConnectionId establish(std::size_t neighbor, const Open& open) {
    const ConnectionId id = call(neighbor);
    send(id, greeting(open).bytes());
    return id;
  }
  ConnectionId establish(std::size_t neighbor) { return establish(neighbor, usual_open(neighbor)); }

  void send(ConnectionId id, Bytes bytes) {
    if (line(id).is_closed) return;
    line(id).last_arrival = now;
    // A copy of the exact size, so that the sanitizers see any read past its end.
    router.received(id, std::vector(bytes.begin(), bytes.end()), now);
    run();
  }
  static void append_message(MessageType type, Bytes body, Buffer& out) {
    const std::size_t start = begin_message(type, out);
    out.append(body);
    finish_message(start, out);
  }
  void send(ConnectionId id, MessageType type, Bytes body) {
    Buffer message;
    append_message(type, body, message);
    send(id, message.bytes());
  }
  // The attributes include the next hop.
  void announce(ConnectionId id, const Prefix& prefix, const Attributes& attributes) {
    Buffer nlri;
    encode(prefix, nlri);
    UpdateTemplate update;
    update.set(attributes, prefix.family(), true);
    Buffer message;
    update.write(nlri.bytes(), extended_message_limit, message);
    send(id, message.bytes());
  }
  // Visits each whole message that the router has sent since the last call.
  template <typename Visit>
  void take_sent(ConnectionId id, const Visit& visit) {
    std::size_t whole = 0;
    while (const auto message = frame_message(line(id).sent.bytes().subspan(whole)).value()) {
      whole += message->size();
    }
    // The visitor may make the router send more.
    const std::vector taken(line(id).sent.bytes().begin(), line(id).sent.bytes().begin() + whole);
    line(id).sent.drop_front(whole);
    for (Bytes rest = taken; const auto message = frame_message(rest).value();) {
      visit(*message);
      rest = rest.subspan(message->size());
    }
  }
  void make_room(ConnectionId id, std::size_t room) {
    line(id).room = room;
    if (!line(id).is_closed) router.writable(id, now);
    run();
  }

  void run() {
    for (unsigned turns = 0; before_each_turn(), (due_ = router.run(now)) <= now; ++turns) {
      if (turns > 10'000) throw std::logic_error{"the router spins"};
    }
  }
  void advance(Duration span) {
    const Instant end = now + span;
    while (due_ <= end) {
      now = due_;
      run();
    }
    now = end;
  }

 private:
  Link link_of(ConnectionId id) {
    const Address local = Address::ipv4(std::to_underlying(router.config().id));
    Link link{.local = {local, bgp_port}, .remote = {line(id).remote, bgp_port}, .ipv4 = local};
    adjust_link(link);
    return link;
  }

  ConnectionId dial(const SessionConfig& neighbor) override {
    lines_.push_back({neighbor.address, now});
    return ConnectionId{lines_.size() - 1};
  }
  bool adopt(ConnectionId /*id*/, const SessionConfig& /*neighbor*/) override { return true; }
  std::size_t write(ConnectionId id, Bytes bytes) override {
    const Bytes taken = bytes.first(std::min(bytes.size(), line(id).room));
    line(id).sent.append(taken);
    line(id).room -= taken.size();
    if (!taken.empty()) ++line(id).writes_taken;
    return taken.size();
  }
  void close(ConnectionId id) override { line(id).is_closed = true; }
  ConnectionHealth health(ConnectionId id) override {
    return {.silence = now - line(id).last_arrival,
            .round_trip = round_trip,
            .delivered = line(id).writes_taken};
  }
  void log(std::string_view /*line*/) override {}

  std::deque<Line> lines_;
  Instant due_ = never;

 public:
  Instant now = Instant{} + std::chrono::hours{1};
  Duration round_trip{};
  std::function<void()> before_each_turn = [] {};
  std::function<void(Link&)> adjust_link = [](Link& /*link*/) {};
  Router router;
};

}  // namespace kestrel::sim
