#include "shell/kestreld/other_advertiser.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip6.h>

#include <algorithm>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr std::size_t checksum_at = 2;
constexpr std::size_t lifetime_at = offsetof(nd_router_advert, nd_ra_router_lifetime);

void pass_only_outgoing_advertisements(int tap) {
  constexpr std::uint16_t word = BPF_LD | BPF_W | BPF_ABS;
  constexpr std::uint16_t byte = BPF_LD | BPF_B | BPF_ABS;
  constexpr std::uint16_t equals = BPF_JMP | BPF_JEQ | BPF_K;
  // A jump gives the lines to skip if equal, and if not.
  std::array<sock_filter, 12> code{{
      BPF_STMT(word, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(equals, PACKET_OUTGOING, 0, 9),
      BPF_STMT(word, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_JUMP(equals, ETH_P_IPV6, 0, 7),
      BPF_STMT(byte, offsetof(ip6_hdr, ip6_nxt)),
      BPF_JUMP(equals, IPPROTO_ICMPV6, 0, 5),
      BPF_STMT(byte, offsetof(ip6_hdr, ip6_hlim)),
      BPF_JUMP(equals, 255, 0, 3),  // a packet that we merely forward has less
      BPF_STMT(byte, sizeof(ip6_hdr)),
      BPF_JUMP(equals, ND_ROUTER_ADVERT, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0xffffffff),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{code.size(), code.data()};
  if (!set_option(tap, SOL_SOCKET, SO_ATTACH_FILTER, program)) throw_errno("packet filter");
}

}  // namespace

FileDescriptor OtherAdvertiser::open_tap() {
  return FileDescriptor{checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "a neighbor without an address needs AF_PACKET and CAP_NET_RAW")};
}

OtherAdvertiser::OtherAdvertiser(EventLoop& loop, unsigned interface)
    : interface_{interface}, tap_{open_tap()} {
  pass_only_outgoing_advertisements(tap_.get());
  sockaddr_ll link{.sll_family = AF_PACKET,
                   .sll_protocol = htons(ETH_P_ALL),  // no other gets outgoing packets
                   .sll_ifindex = static_cast<int>(interface)};
  checked(bind(tap_.get(), reinterpret_cast<sockaddr*>(&link), sizeof(link)), "tapping the link");
  watch_.emplace(loop, tap_.get(), EPOLLIN, [this](std::uint32_t) { read_tap(); });
}

FileDescriptor OtherAdvertiser::release_tap() {
  watch_.reset();
  return std::move(tap_);
}

void OtherAdvertiser::note(const Header& header) {
  Header unsummed = header;
  unsummed[checksum_at] = unsummed[checksum_at + 1] = 0;
  if (unsummed == ours_) return;
  theirs_ = unsummed;
  their_expiry_ = Clock::now() + Seconds{load_big_u16(&header[lifetime_at])};
}

void OtherAdvertiser::read_tap() {
  struct {
    ip6_hdr outer;
    Header header;
  } packet{};
  while (recv(tap_.get(), &packet, sizeof(packet), 0) == sizeof(packet)) note(packet.header);
}

OtherAdvertiser::Header OtherAdvertiser::next_header() {
  read_tap();
  const Instant now = Clock::now();
  const auto left = std::chrono::floor<Seconds>(std::max(their_expiry_, now) - now).count();
  ours_ = theirs_;
  ours_[0] = ND_ROUTER_ADVERT;
  ours_[lifetime_at] = static_cast<std::uint8_t>(left >> 8);
  ours_[lifetime_at + 1] = static_cast<std::uint8_t>(left);
  return ours_;
}

}  // namespace kestrel
