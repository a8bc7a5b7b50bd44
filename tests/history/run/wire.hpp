#pragma once

#include <atomic>
#include <list>

#include "run/body_watch.hpp"
#include "run/network.hpp"

namespace history {

// What the wires of one relay thread share.
struct WireContext {
  const Network& network;
  const Hosts& hosts;
  bool drop_packets;  // a cut leaves the present connections without acknowledgements
  RecordWriter record;
  Descriptor epoll;
  Bytes block;
  std::atomic<Millis> last_update{0};  // when an UPDATE last moved
  BodyWatch::Seen bodies_seen;
};

// One session's stretch of the relay: takes both routers' connections, records what they say,
// and passes it on unless a fault is in the way. A silent cut holds bytes back rather than losing
// them, as TCP would retransmit them.
//
// A session between two hosts has a wire on each, and each stands in for the far router with a
// connection to the other wire. A wire records only what its own router says and is handed.
class Wire {
 public:
  Wire(WireContext& context, SessionId session, bool is_internal);

  void service(int ready = -1);  // `ready` is the socket that epoll reported
  void refill(Millis elapsed);

  void set_cut(Side from, bool cut);
  void set_rate(Side from, std::int64_t bytes_per_second);  // 0 lifts the limit
  void reset();
  // Slips an UPDATE in, or takes the detour if there is one and that router uses catalogs.
  void inject(Side from, ByteView update, const std::optional<Detour>& detour);

 private:
  // One router's end of a connection, and what that router has sent.
  struct End {
    Descriptor socket;
    std::uint32_t interest = 0;
    bool opened = false;
    bool closed = false;
    bool deaf = false;
    bool lagging = false;
    bool uses_catalogs = false;
    std::optional<Detour> detour;  // whose name awaits the other router's reply
    BodyWatch bodies;
    bool dropping = false;
    bool awaits_resend = false;  // from the first dropping until bytes arrive after it
    Bytes partial;               // the start of a message
    Bytes waiting;               // whole messages, but for the front
    std::int64_t delivered = 0;
    std::int64_t end_of_updates = 0;
  };
  struct Connection {
    std::uint32_t number;  // 0 until the far wire has told it
    std::array<End, 2> ends;
  };
  struct Direction {
    Descriptor listener;
    bool cut = false;
    std::int64_t rate = 0;
    std::int64_t budget = 0;
  };

  void set_dropping(Connection& connection, Side side, bool dropping);
  void accept_from(Side side);
  static void take_number(Connection& connection, Side side);
  void dial(Connection& connection, Side side);
  void read_from(Connection& connection, Side side);
  void take_messages(Connection& connection, Side side);
  void take_record(Connection& connection, Side side, const catalogs::Record& record);
  void follow_detour(Connection& connection, Side from, const catalogs::Record& reply);
  void queue(Connection& connection, Side side, Kind kind, ByteView messages);
  void forward(Connection& connection, Side from);
  bool pass_on_close(Connection& connection);
  void close(Connection& connection, Side side, Closer closer);
  void update_interest(Connection& connection, Side side);
  void watch(const Descriptor& socket, std::uint32_t before, std::uint32_t after) const;
  [[nodiscard]] static bool is_full(const Connection& connection, Side side);
  [[nodiscard]] std::size_t forwardable(const Connection& connection, Side from) const;
  void note(const Event& event, ByteView payload = {}) const;
  [[nodiscard]] bool is_far(Side side) const { return !context_.hosts.has(session_, side); }
  [[nodiscard]] Event event(Kind kind, const Connection& connection, Side side) const;

  WireContext& context_;
  SessionId session_;
  bool is_internal_;
  std::array<Direction, 2> directions_;
  std::list<Connection> connections_;
  std::uint32_t connections_made_ = 0;
};

}  // namespace history
