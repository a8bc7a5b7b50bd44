#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.hpp"
#include "core/base/buffer.hpp"
#include "core/base/time.hpp"
#include "core/config/config.hpp"

namespace kestrel {

enum class ConnectionId : std::uint64_t {};  // never reused

// A connection's two ends, and the addresses of our interface that can serve as next hops.
struct Link {
  Endpoint local;
  Endpoint remote;
  std::string interface;  // by which its packets leave
  std::optional<Address> ipv4;
  std::optional<Address> ipv6;
  std::optional<Address> link_local;  // only if the neighbor is on the same link
  std::vector<std::string> other_interface_names{};
  unsigned direct_link = 0;       // the interface's index, if there is no router in between
  unsigned bound_link = 0;        // the one that the socket is tied to, if any
  bool is_within_host = false;    // so that the neighbor has all our addresses too
  bool ipv4_is_doubtful = false;  // the neighbor may have no way to it

  [[nodiscard]] bool is_on(const std::string& name) const {
    return name == interface || std::ranges::count(other_interface_names, name) > 0;
  }
};

// Small segments take far more of a receive buffer than their size, so even this many unread bytes
// may have closed the window.
inline constexpr std::size_t least_backlog = 1024;

struct ConnectionHealth {
  Duration silence{};  // since bytes last arrived, whether or not we have read them
  Duration round_trip{};
  Duration slow_round_trip{};    // one that is rarely exceeded, queues included
  std::uint32_t delivered = 0;   // changes whenever the neighbor's TCP acknowledges something new
  bool is_awaiting_ack = false;  // not while the neighbor merely keeps its window closed
  bool is_send_limited = false;  // new bytes would have to wait for an acknowledgement
  // Its window is closed, and at least two probes of that have had their time to be answered.
  bool is_probing_in_vain = false;
  bool has_unread = false;
  bool has_unsent = false;
  bool is_backed_up = false;  // so much is unread that the neighbor may be unable to send
  // The link was cut during the silence, and may be back with the neighbor's TCP yet to resend.
  bool may_be_backing_off = false;
  bool has_dropped = false;          // after a long silence: our kernel has had to discard segments
  std::uint64_t bytes_received = 0;  // in order, whether or not we have read them
  std::uint32_t segments_received = 0;  // that had bytes
  std::uint32_t segment_size = 0;       // of a full one
  std::uint32_t path_mtu = 0;
  bool is_reset = false;  // as when the neighbor closes it with our bytes unread
  unsigned timeouts = 0;  // of TCP's, since the last acknowledgement
};

// It changes only what nothing else touches meanwhile: a few connections, or some UPDATEs that it
// prepares for import. Of the host it calls only write().
using WriteJob = std::function<void(Buffer& scratch)>;

// All that the core asks of the world. The daemon implements it with sockets, and the simulator
// with queues. No member calls back into the router.
class Host {
 public:
  Host() = default;
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  Host(Host&&) = delete;
  Host& operator=(Host&&) = delete;
  virtual ~Host() = default;

  // The outcome comes later, as Router::connected() or Router::closed().
  virtual ConnectionId dial(const SessionConfig& neighbor) = 0;
  // Gives an accepted connection the neighbor's socket options. False if it does not meet them.
  virtual bool adopt(ConnectionId connection, const SessionConfig& neighbor) = 0;
  // Gives a connection that had the `earlier` keys the neighbor's, and asks for the preferred one.
  virtual void change_keys(ConnectionId /*connection*/, const KeyChain& /*earlier*/,
                           const SessionConfig& /*neighbor*/) {}
  // The send_id of the key that signs our segments.
  virtual std::optional<std::uint8_t> key_in_use(ConnectionId /*connection*/) { return {}; }
  // Returns how many bytes were taken. After a short write, Router::writable() follows once there
  // is room again.
  virtual std::size_t write(ConnectionId connection, Bytes bytes) = 0;
  // A host may run these beside each other and the caller, until finish_jobs() returns.
  virtual void start_job(WriteJob job) {  // NOLINT(performance-unnecessary-value-param)
    Buffer scratch;
    job(scratch);
  }
  virtual void finish_jobs() {}
  // From now on, a host that can should send a KEEPALIVE between messages when the router is late.
  virtual void cover_keepalives(ConnectionId /*connection*/, Duration /*hold_time*/) {}
  // For the bytes that end with a NOTIFICATION, just before close(). A host that can should keep
  // those that do not fit, for a neighbor that reads slowly.
  virtual void write_last(ConnectionId connection, Bytes bytes) { write(connection, bytes); }
  // What was written is still delivered if it can be soon. The router hears no more of it.
  virtual void close(ConnectionId connection) = 0;
  virtual ConnectionHealth health(ConnectionId connection) = 0;
  virtual void log(std::string_view line) = 0;
};

}  // namespace kestrel
