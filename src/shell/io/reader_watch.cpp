#include "shell/io/reader_watch.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "shell/io/tcp.hpp"

namespace kestrel {
namespace {

constexpr Seconds longest_silence{30};
constexpr Seconds longest_stall{480};  // what RFC 9687 §6 allows a BGP neighbor

}  // namespace

ReaderWatch::ReaderWatch(int socket) : socket_{socket} {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
  limit_back_off(socket, 2 * interval);
}

bool ReaderWatch::is_lost() {
  const tcp_info info = info_of(socket_);
  const bool is_quiet = Milliseconds{info.tcpi_last_ack_recv} > interval;
  const bool was_asked = has_probed_ || info.tcpi_retransmits > 1 || info.tcpi_probes > 1;
  unanswered_ = is_quiet && was_asked ? unanswered_ + 1 : 0;

  const bool has_backlog = info.tcpi_notsent_bytes > 0 || info.tcpi_unacked > 0;
  const bool has_moved =
      std::exchange(acknowledged_, info.tcpi_bytes_acked) != info.tcpi_bytes_acked;
  stalled_ = has_backlog && !has_moved ? stalled_ + 1 : 0;
  // Before Linux 6.15, its own probes come up to two minutes apart.
  has_probed_ = has_backlog && is_quiet && send_window_probe(socket_);
  return unanswered_ * interval >= longest_silence || stalled_ * interval >= longest_stall;
}

}  // namespace kestrel
