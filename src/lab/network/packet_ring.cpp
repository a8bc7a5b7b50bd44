#include "lab/network/packet_ring.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/mman.h>

#include <atomic>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/unix_time.hpp"

namespace kestrel::lab {
namespace {

constexpr std::size_t slot_size = 2048;
constexpr std::size_t slot_count = 16384;
constexpr std::size_t ring_size = slot_size * slot_count;
constexpr std::size_t ring_block_size = 64 * 1024;
constexpr std::size_t checksum_note_size = 10;  // a virtio_net_hdr, whose header is not C++

template <typename Value>
void require_option(int socket, int level, int name, const Value& value) {
  if (!set_option(socket, level, name, value)) throw_errno("setting up a packet socket");
}

}  // namespace

PacketRing::PacketRing(unsigned interface)
    : socket_{checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "opening a packet socket")},
      slots_{nullptr, [](std::uint8_t* slots) { munmap(slots, ring_size); }} {
  const int socket = socket_.get();
  require_option(socket, SOL_SOCKET, SO_MARK, passed_mark);
  require_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  require_option(socket, SOL_PACKET, PACKET_VNET_HDR, 1);
  require_option(socket, SOL_PACKET, PACKET_QDISC_BYPASS, 1);  // so no ring hears what one sends
  require_option(socket, SOL_PACKET, PACKET_RX_RING,
                 tpacket_req{ring_block_size, ring_size / ring_block_size, slot_size, slot_count});
  void* slots = mmap(nullptr, ring_size, PROT_READ | PROT_WRITE, MAP_SHARED, socket, 0);
  if (slots == MAP_FAILED) throw_errno("mapping a packet socket's ring");
  slots_.reset(static_cast<std::uint8_t*>(slots));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(interface)};
  checked(bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
          "binding a packet socket");
  require_option(socket, SOL_PACKET, PACKET_FANOUT, PACKET_FANOUT_HASH << 16);
}

void PacketRing::wait(Duration longest) const {
  const auto seconds = std::chrono::floor<Seconds>(longest);
  const timespec timeout{seconds.count(), std::chrono::nanoseconds{longest - seconds}.count()};
  pollfd wanted{.fd = socket_.get(), .events = POLLIN};
  ppoll(&wanted, 1, &timeout, nullptr);
}

void PacketRing::receive(const std::function<void(const Arrival&)>& take) {
  const auto clocks_apart = unix_time(Instant{});
  for (;; next_ = (next_ + 1) % slot_count) {
    std::uint8_t* slot = slots_.get() + next_ * slot_size;
    auto& header = *reinterpret_cast<tpacket2_hdr*>(slot);
    const std::atomic_ref status{header.tp_status};
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return;
    const Bytes packet{slot + header.tp_mac - checksum_note_size,
                       header.tp_snaplen + checksum_note_size};
    const auto stamp = Seconds{header.tp_sec} + std::chrono::nanoseconds{header.tp_nsec};
    // The kernel's stamp is of the host's clock, which may just have been set back.
    take({packet.subspan(checksum_note_size), packet,
          std::min(Instant{stamp - clocks_apart}, Clock::now())});
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
  }
}

void PacketRing::send(std::span<Departure> departures) const {
  std::vector<sockaddr_ll> addresses(departures.size());
  std::vector<iovec> pieces(departures.size());
  std::vector<mmsghdr> messages(departures.size());
  for (std::size_t i = 0; i < departures.size(); ++i) {
    addresses[i] = {.sll_family = AF_PACKET,
                    .sll_ifindex = static_cast<int>(departures[i].interface)};
    pieces[i] = {departures[i].packet.data(), departures[i].packet.size()};
    messages[i].msg_hdr = {.msg_name = &addresses[i],
                           .msg_namelen = sizeof(sockaddr_ll),
                           .msg_iov = &pieces[i],
                           .msg_iovlen = 1};
  }
  // A frame that its interface refuses is lost, as on any link.
  for (std::span rest{messages}; !rest.empty();) {
    rest = rest.subspan(std::max(1, sendmmsg(socket_.get(), rest.data(), rest.size(), 0)));
  }
}

std::uint64_t PacketRing::take_overflows() const {
  tpacket_stats counts{};
  socklen_t size = sizeof(counts);
  checked(getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size),
          "reading a packet socket's counts");
  return counts.tp_drops;
}

}  // namespace kestrel::lab
