#include "shell/kestreld/tcp_options.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "shell/io/system_error.hpp"
#include "shell/io/tcp.hpp"
#include "shell/io/tcp_ao.hpp"
#include "shell/kestreld/back_off.hpp"

namespace kestrel {
namespace {

// The kernel's buffers are queues too: what sits in them can no longer collapse, and delays a
// withdrawal or a keepalive behind it.
constexpr int most_unsent_bytes = 64 << 10;
constexpr int receive_buffer_bytes = 192 << 10;
constexpr Duration near_round_trip = Milliseconds{1};  // such a buffer then carries 1.5 Gbit/s
constexpr int highest_ttl = 255;
constexpr int network_control_class = 0xc0;  // DSCP CS6

template <typename Value>
void require_option(int socket, int level, int name, const Value& value, const char* what) {
  checked(setsockopt(socket, level, name, &value, sizeof(value)), what);
}

bool has_dropped(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof(figures);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS] > 0;
}

// They are a second apart (back_off.hpp), and the second has had its time to be answered.
bool have_two_probes_failed(const tcp_info& info) {
  const Duration enough = Milliseconds{2250} + 2 * std::chrono::microseconds{info.tcpi_rtt};
  return info.tcpi_probes >= 2 && Milliseconds{info.tcpi_last_ack_recv} > enough;
}

}  // namespace

FileDescriptor open_bgp_socket(Family family) {
  FileDescriptor socket = open_tcp_socket(family);
  if (!socket) throw_errno("socket");
  const int raw = socket.get();
  require_option(raw, IPPROTO_TCP, TCP_NODELAY, 1, "TCP_NODELAY");
  require_option(raw, IPPROTO_TCP, TCP_NOTSENT_LOWAT, most_unsent_bytes, "TCP_NOTSENT_LOWAT");
  // Always the highest TTL, so that a neighbor may turn on TTL security by itself (RFC 5082).
  if (family == Family::ipv4) {
    require_option(raw, IPPROTO_IP, IP_TTL, highest_ttl, "IP_TTL");
    require_option(raw, IPPROTO_IP, IP_TOS, network_control_class, "IP_TOS");
  } else {
    require_option(raw, IPPROTO_IPV6, IPV6_UNICAST_HOPS, highest_ttl, "IPV6_UNICAST_HOPS");
    require_option(raw, IPPROTO_IPV6, IPV6_TCLASS, network_control_class, "IPV6_TCLASS");
    require_option(raw, IPPROTO_IPV6, IPV6_V6ONLY, 1, "IPV6_V6ONLY");
  }
  return socket;
}

bool bound_buffer_if_near(int socket) {
  return std::chrono::microseconds{info_of(socket).tcpi_min_rtt} <= near_round_trip &&
         set_option(socket, SOL_SOCKET, SO_RCVBUF, receive_buffer_bytes) &&
         set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, receive_buffer_bytes);
}

void set_segment_size(int socket, int size) {
  require_option(socket, IPPROTO_TCP, TCP_MAXSEG, size, "TCP_MAXSEG");
}

void set_neighbor_options(int socket, const SessionConfig& neighbor) {
  if (neighbor.ttl_security && neighbor.address.family() == Family::ipv4) {
    require_option(socket, IPPROTO_IP, IP_MINTTL, highest_ttl, "IP_MINTTL");
  } else if (neighbor.ttl_security) {
    require_option(socket, IPPROTO_IPV6, IPV6_MINHOPCOUNT, highest_ttl, "IPV6_MINHOPCOUNT");
  }
  if (neighbor.hold_time != Seconds{0}) BackOff::limit(socket);
}

// Linux remembers the TTL of the handshake, and hands it out in the form of ancillary data.
bool came_from_next_door(int socket, Family family) {
  const bool is_ipv4 = family == Family::ipv4;
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  require_option(socket, level, is_ipv4 ? IP_RECVTTL : IPV6_RECVHOPLIMIT, 1, "asking for the TTL");
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> message{};
  socklen_t size = message.size();
  checked(getsockopt(socket, level, is_ipv4 ? IP_PKTOPTIONS : IPV6_2292PKTOPTIONS, message.data(),
                     &size),
          "reading the TTL");
  int ttl = 0;
  std::memcpy(&ttl, &message[CMSG_LEN(0)], sizeof(ttl));
  return ttl == highest_ttl;
}

void set_signatures(int socket, const SessionConfig& neighbor) {
  const Prefix host = Prefix::host(neighbor.address);
  if (!neighbor.password.empty()) set_password(socket, host, neighbor.password);
  if (neighbor.keys.empty()) return;
  for (const TcpKey& key : neighbor.keys) tcp_ao::add_key(socket, host, key);
  tcp_ao::sign_with(socket, neighbor.keys.front());
  tcp_ao::ask_for(socket, neighbor.keys.front());
}

void set_password(int socket, const Prefix& callers, std::string_view password) {
  tcp_md5sig key{.tcpm_flags = TCP_MD5SIG_FLAG_PREFIX,
                 .tcpm_prefixlen = static_cast<std::uint8_t>(callers.length())};
  const SocketAddress address{Endpoint{callers.address()}};
  std::memcpy(&key.tcpm_addr, address.get(), address.size);
  password = password.substr(0, sizeof(key.tcpm_key));
  key.tcpm_keylen = static_cast<std::uint16_t>(password.size());
  std::ranges::copy(password, key.tcpm_key);
  // Removing a key that is not there is no failure.
  if (set_option(socket, IPPROTO_TCP, TCP_MD5SIG_EXT, key) || password.empty()) return;
  throw_errno(errno == ENOMEM ? "TCP_MD5SIG: net.core.optmem_max is too small for so many keys"
                              : "TCP_MD5SIG");
}

// Linux may leave the first two unanswered, being rate-limited. Before 6.15 they back off for as
// long as the window stays closed, so one that follows a long silence has to do.
bool are_window_probes_unanswered(const tcp_info& info) {
  constexpr Milliseconds three_quick_probes{2500};
  return info.tcpi_probes >= 3 ||
         (info.tcpi_probes > 0 && Milliseconds{info.tcpi_last_ack_recv} > three_quick_probes);
}

ConnectionHealth health_of(int socket) {
  constexpr std::uint8_t closed_state = 7;  // TCP_CLOSE. A FIN leaves it in TCP_CLOSE_WAIT
  const tcp_info info = info_of(socket);
  int unread = 0;
  ioctl(socket, SIOCINQ, &unread);
  const std::uint32_t next_segment =
      std::max(1U, std::min(info.tcpi_notsent_bytes, info.tcpi_snd_mss));
  const bool has_window = info.tcpi_snd_wnd >= next_segment;
  // Bytes that fit the window and are still unsent were refused by our own host's route or filter.
  const bool is_under_way =
      info.tcpi_unacked > 0 ? info.tcpi_snd_wnd > 0 : info.tcpi_notsent_bytes > 0 && has_window;
  // If the window closed on bytes in flight, their resending serves for probes, and is not counted.
  const Duration timeout = std::chrono::microseconds{info.tcpi_rto};
  const Duration two_tries = std::clamp<Duration>(Seconds{2}, timeout, 3 * timeout);
  const bool is_window_silent =
      are_window_probes_unanswered(info) || have_two_probes_failed(info) ||
      (info.tcpi_unacked > 0 && Milliseconds{info.tcpi_last_ack_recv} > two_tries);
  // The least round trip, since on a quiet session the average is mostly delayed acknowledgements.
  return {.silence = Milliseconds{info.tcpi_last_data_recv},
          .round_trip = std::chrono::microseconds{std::min(info.tcpi_min_rtt, info.tcpi_rtt)},
          .slow_round_trip = std::chrono::microseconds{info.tcpi_rtt + 4 * info.tcpi_rttvar},
          .delivered = info.tcpi_delivered,
          .is_awaiting_ack = is_under_way || is_window_silent,
          .is_send_limited = info.tcpi_notsent_bytes > 0 && (info.tcpi_unacked > 0 || !has_window),
          .is_probing_in_vain = !has_window && have_two_probes_failed(info),
          .has_unread = unread > 0,
          .has_unsent = info.tcpi_notsent_bytes > 0,
          .is_backed_up = std::cmp_greater_equal(unread, least_backlog),
          .has_dropped = Milliseconds{info.tcpi_last_data_recv} > Seconds{2} && has_dropped(socket),
          .bytes_received = info.tcpi_bytes_received,
          .segments_received = info.tcpi_data_segs_in,
          .segment_size = info.tcpi_snd_mss,
          .path_mtu = info.tcpi_pmtu,
          .is_reset = info.tcpi_state == closed_state,
          .timeouts = info.tcpi_retransmits};
}

bool is_answering(int socket, Duration within) {
  return !health_of(socket).is_awaiting_ack ||
         Milliseconds{info_of(socket).tcpi_last_ack_recv} < within;
}

}  // namespace kestrel
