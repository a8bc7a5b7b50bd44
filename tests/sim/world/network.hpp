#pragma once

#include <array>
#include <deque>
#include <limits>
#include <map>

#include "core/base/heartbeat.hpp"
#include "core/session/host.hpp"
#include "sim/model/blueprint.hpp"
#include "sim/model/transcript.hpp"
#include "sim/world/world.hpp"

// TCP, as far as a router can tell: delay, bounded buffers, FIN and RST.

namespace kestrel::sim {

inline constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

struct CableTraits {
  Duration delay = std::chrono::microseconds{100};
  std::size_t buffer = 65536;  // at each end
  bool has_bfd = true;
  // The two ends see each other's OPEN without four-byte ASes and extended messages.
  bool is_antique = false;
};

struct Bfd {
  bool is_filtered = false;
  bool passes = false;
  bool rests = false;     // at one packet a second
  bool is_quick = false;  // at 20 ms, unless it rests. Here no stall slows it down
  unsigned epoch = 0;     // counts the changes to that
  Heartbeat heartbeat = Heartbeat::absent;
  Instant heard_from = never;  // its latest spell of being heard with packets passing
  Instant heard_until = never;
  Instant found_fault_at = Instant::min();  // by counting packets

  [[nodiscard]] bool was_heard_at(Instant when) const {
    return heard_from < when && when <= heard_until;
  }
};

// One direction of the path between two routers.
struct Cable {
  RouterIndex from = 0;
  RouterIndex to = 0;
  CableTraits traits;
  bool is_cut = false;
  Instant cut_at = never;
  Instant mended_at;
  std::size_t read_rate = unlimited;  // bytes a second
  Instant excused_until;              // until when a fault may end the session
  Cable* back = nullptr;
  std::shared_ptr<Bfd> bfd;  // of both directions
};

// One direction of a connection. The counters are positions, each at most the one before it.
struct Stream {
  std::vector<std::uint8_t> bytes;  // from `discarded` to all that the writer has encoded
  std::size_t written = 0;
  std::size_t travelled = 0;
  std::size_t arrived = 0;
  std::size_t read = 0;
  std::size_t discarded = 0;
  std::size_t acknowledged = 0;  // `arrived`, as the writer's TCP has heard it
  std::size_t known_read = 0;    // and `read`
  Instant last_arrival;
  Instant blocked_at;  // the last write that found it so, or left it so
  bool is_blocked = false;
  bool has_ended = false;  // the FIN has travelled
  Transcript transcript;

  [[nodiscard]] std::size_t encoded() const { return discarded + bytes.size(); }
  [[nodiscard]] Bytes from(std::size_t position) const {
    return Bytes{bytes}.subspan(position - discarded);
  }
};

struct Socket {
  enum class State : std::uint8_t { unborn, dialling, connected, incoming, open, closed, vanished };

  ConnectionId id{};
  Cable* cable = nullptr;  // outwards
  Socket* peer = nullptr;
  const Socket* closed_in_favor_of = nullptr;
  State state = State::unborn;
  bool is_writable = false;
  bool is_reset = false;
  bool ended_without_excuse = false;
  bool missed_the_close = false;  // a cut kept the other end's FIN from arriving
  Instant answered_at;            // a handshake does not outlive the process that began it
  Instant unpowered_since = never;
  Instant next_read;
  Instant kept_backed_up_at;  // the last time that a limit on reading left it so
  Stream out;

  [[nodiscard]] Stream& in() const { return peer->out; }
  [[nodiscard]] std::size_t room() const {
    return 2 * cable->traits.buffer - (out.written - out.read);
  }
  [[nodiscard]] bool is_backed_up() const { return in().arrived - in().read >= 16 << 10; }
  // Since when nothing that it sends can be acknowledged.
  [[nodiscard]] Instant broken_since() const {
    return std::min({cable->cut_at, cable->back->cut_at, peer->unpowered_since});
  }
  [[nodiscard]] bool is_gone() const { return state >= State::closed; }
  [[nodiscard]] ConnectionHealth health(Instant now) const {
    return {.silence = now - in().last_arrival,
            .round_trip = 2 * cable->traits.delay,
            .delivered = static_cast<std::uint32_t>(out.acknowledged),
            .is_awaiting_ack =
                out.acknowledged < std::min(out.written, out.known_read + cable->traits.buffer),
            .has_unread = in().read < in().arrived,
            .has_unsent = out.arrived < out.written,
            .is_backed_up = is_backed_up()};
  }
};

struct Machine {
  bool has_power = true;
  Instant listening_since = never;
  std::vector<Socket*> sockets;
  std::vector<Socket*> vanished;  // with its power
  std::function<void()> wake;
};

class Network {
 public:
  explicit Network(World& world) : world_{world} {}

  Machine& add_machine() { return machines_.emplace_back(); }
  void lay_cable(RouterIndex one, RouterIndex other, CableTraits traits);
  Cable& cable(RouterIndex from, RouterIndex to) { return cables_.at({from, to}); }
  Socket& socket(ConnectionId id) { return sockets_[std::to_underlying(id)]; }
  [[nodiscard]] const auto& cables() const { return cables_; }

  Socket& dial(RouterIndex from, RouterIndex to);
  // Sends up to `wanted` of the bytes already in the stream, and says how many.
  std::size_t write(Socket& socket, std::size_t wanted);
  void note_read(Socket& socket, std::size_t count);
  void close(Socket& socket);

  void cut(Cable& cable);
  void mend(Cable& cable);
  // As a middlebox would.
  void reset(const Cable& cable);
  void cut_power(RouterIndex router);
  void restore_power(RouterIndex router);

 private:
  void answer(Socket& caller);
  void transmit(Socket& sender);
  void retransmit(Socket& sender);
  void deliver(Socket& sender, std::size_t position, bool with_fin);
  void fill_window(Socket& sender);
  void send_reset(Socket& victim);
  void report_room(Socket& writer, Duration delay);
  Machine& machine_of(const Socket& socket) { return machines_[socket.cable->from]; }

  World& world_;
  std::deque<Machine> machines_;
  std::map<std::pair<RouterIndex, RouterIndex>, Cable> cables_;
  std::deque<Socket> sockets_;
};

}  // namespace kestrel::sim
