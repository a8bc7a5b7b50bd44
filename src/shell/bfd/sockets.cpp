#include "shell/bfd/sockets.hpp"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/ip.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "shell/io/inherited_listeners.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bfd {
namespace {

constexpr unsigned first_source_port = 49152;  // RFC 5881 §4
constexpr unsigned source_ports = 16384;
constexpr std::uint16_t discard_port = 9;
constexpr std::size_t batch_size = 8;
// More than a socket's buffer holds, yet a flood cannot keep us from sending.
constexpr int most_batches = 128;

unsigned scope_of(const Peer& peer) { return peer.local.is_link_local() ? peer.interface : 0; }

FileDescriptor udp_socket(Family family) {
  FileDescriptor socket{checked(
      ::socket(socket_domain(family), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "BFD socket")};
  const int descriptor = socket.get();
  const int network_control = IPTOS_CLASS_CS6;
  set_option(descriptor, IPPROTO_IP, IP_FREEBIND, 1);  // the address may not exist yet
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (family == Family::ipv4) {
    set_option(descriptor, IPPROTO_IP, IP_TTL, full_ttl);
    set_option(descriptor, IPPROTO_IP, IP_RECVTTL, 1);
    set_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1);
    set_option(descriptor, IPPROTO_IP, IP_TOS, network_control);
    set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);  // needs no identifier
  } else {
    set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 1);
    set_option(descriptor, IPPROTO_IPV6, IPV6_UNICAST_HOPS, full_ttl);
    set_option(descriptor, IPPROTO_IPV6, IPV6_RECVHOPLIMIT, 1);
    set_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
    set_option(descriptor, IPPROTO_IPV6, IPV6_TCLASS, network_control);
  }
  return socket;
}

bool bind_to(int socket, const Endpoint& local, unsigned scope) {
  const SocketAddress address{local, scope};
  return bind(socket, address.get(), address.size) == 0;
}

// Port 0 matches any.
bool connect_to(int socket, const Endpoint& neighbor, unsigned scope) {
  const SocketAddress address{neighbor, scope};
  return connect(socket, address.get(), address.size) == 0;
}

bool bind_to_source_port(int socket, const Address& local, unsigned scope) {
  const unsigned start = arc4random();  // making a std::random_device traps in a virtual machine
  for (unsigned tries = 0; tries < source_ports; ++tries) {
    const auto port =
        static_cast<std::uint16_t>(first_source_port + (start + tries) % source_ports);
    if (bind_to(socket, {local, port}, scope)) return true;
    if (errno != EADDRINUSE) break;
  }
  return false;
}

bool overlap(const Endpoint& one, const Endpoint& other) {
  return one.port == other.port && (one.address == other.address || one.address.is_unspecified() ||
                                    other.address.is_unspecified());
}

std::system_error refusal(int error, const Endpoint& local) {
  return {error, std::generic_category(), "BFD cannot use " + to_string(local)};
}

template <typename Value>
void attach(msghdr& message, int level, int type, const Value& value) {
  cmsghdr* detail = CMSG_FIRSTHDR(&message);
  detail->cmsg_len = CMSG_LEN(sizeof(value));
  detail->cmsg_level = level;
  detail->cmsg_type = type;
  std::memcpy(CMSG_DATA(detail), &value, sizeof(value));
  message.msg_controllen = CMSG_SPACE(sizeof(value));
}

void attach_source(msghdr& message, const Address& source) {
  const SocketAddress address{Endpoint{source}};
  if (source.family() == Family::ipv4) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, address.get(), sizeof(ipv4));
    attach(message, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = ipv4.sin_addr});
  } else {
    sockaddr_in6 ipv6{};
    std::memcpy(&ipv6, address.get(), sizeof(ipv6));
    attach(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = ipv6.sin6_addr});
  }
}

// Room for one packet.
struct Slot {
  std::array<std::uint8_t, 64> payload;
  alignas(cmsghdr) std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                        CMSG_SPACE(sizeof(in6_pktinfo))> control;
  SocketAddress source;
  iovec part;
};

template <typename Value>
Value value_in(const cmsghdr& detail) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(&detail), sizeof(value));
  return value;
}

// Returns when the packet arrived, by the wall clock.
Duration read_details(msghdr& message, Envelope& envelope) {
  timespec stamp{};
  for (cmsghdr* detail = CMSG_FIRSTHDR(&message); detail != nullptr;
       detail = CMSG_NXTHDR(&message, detail)) {
    if (detail->cmsg_level == SOL_SOCKET && detail->cmsg_type == SO_RXQ_OVFL) {
      envelope.drops = value_in<std::uint32_t>(*detail);
    } else if (detail->cmsg_level == SOL_SOCKET) {
      std::memcpy(&stamp, CMSG_DATA(detail), sizeof(stamp));
    } else if (detail->cmsg_level == IPPROTO_IP && detail->cmsg_type == IP_PKTINFO) {
      const auto arrival = value_in<in_pktinfo>(*detail);
      envelope.interface = arrival.ipi_ifindex;
      envelope.destination = Address::ipv4(ntohl(arrival.ipi_addr.s_addr));
    } else if (detail->cmsg_level == IPPROTO_IPV6 && detail->cmsg_type == IPV6_PKTINFO) {
      const auto arrival = value_in<in6_pktinfo>(*detail);
      envelope.interface = arrival.ipi6_ifindex;
      envelope.destination =
          Address{Family::ipv6, std::bit_cast<std::array<std::uint8_t, 16>>(arrival.ipi6_addr)};
    } else {
      std::memcpy(&envelope.ttl, CMSG_DATA(detail), sizeof(envelope.ttl));
    }
  }
  return Seconds{stamp.tv_sec} + std::chrono::nanoseconds{stamp.tv_nsec};
}

std::size_t read_batch(int socket, std::uint16_t port, Instant last_drain,
                       const Sockets::Deliver& deliver) {
  std::array<Slot, batch_size> slots{};
  std::array<mmsghdr, batch_size> messages{};
  for (std::size_t i = 0; i < batch_size; ++i) {
    Slot& slot = slots.at(i);
    slot.part = {slot.payload.data(), slot.payload.size()};
    messages.at(i).msg_hdr = {.msg_name = slot.source.get(),
                              .msg_namelen = slot.source.size,
                              .msg_iov = &slot.part,
                              .msg_iovlen = 1,
                              .msg_control = slot.control.data(),
                              .msg_controllen = slot.control.size()};
  }
  const int count = recvmmsg(socket, messages.data(), batch_size, 0, nullptr);
  if (count <= 0) return 0;
  // In this order, a stall between the two makes packets look younger and never older.
  const Duration wall_clock = std::chrono::system_clock::now().time_since_epoch();
  const Instant now = Clock::now();
  for (int i = 0; i < count; ++i) {
    const Slot& slot = slots.at(i);
    mmsghdr& message = messages.at(i);
    Envelope envelope{
        .source = slot.source.endpoint(), .single_hop = port == single_hop_port, .port = port};
    const Duration age = wall_clock - read_details(message.msg_hdr, envelope);
    // The wall clock may have been set meanwhile.
    deliver(envelope, Bytes{slot.payload}.first(message.msg_len),
            std::clamp(now - age, last_drain, now));
  }
  return count;
}

}  // namespace

Sockets::Sockets(const std::vector<Peer>& peers, const Sockets& earlier) {
  for (const Peer& peer : peers) {
    try {
      provide_for(peer, earlier);
    } catch (const std::system_error& error) {
      refusals_[peer.name] = error.what();
      lacks_resources_ |=
          error.code() != std::errc::address_in_use && error.code() != std::errc::permission_denied;
    }
  }
  // Only now, or our own bind would have succeeded beside a daemon that came first.
  for (const auto& [key, socket] : sockets_) {
    const bool is_open_to_others = socket.can_yield || (key.neighbor && key.local.port != 0);
    set_option(socket.descriptor->get(), SOL_SOCKET, SO_REUSEADDR, is_open_to_others ? 1 : 0);
    if (!key.only_sends) set_option(socket.descriptor->get(), SOL_SOCKET, SO_RXQ_OVFL, 1);
  }
}

Sockets::Sockets(std::span<const Saved> saved) {
  for (const auto& [key, descriptor, can_yield] : saved)
    sockets_[key] = {std::make_shared<FileDescriptor>(copy_of(descriptor)), can_yield};
}

std::vector<Sockets::Saved> Sockets::save() const {
  std::vector<Saved> saved;
  saved.reserve(sockets_.size());
  for (const auto& [key, socket] : sockets_)
    saved.push_back({key, socket.descriptor->get(), socket.can_yield});
  return saved;
}

// No address on the loopback needs ARP, so those neighbors share one.
Sockets::Key Sockets::sender_for(const Peer& peer) {
  const Endpoint local{peer.local, peer.own_port};
  if (peer.address.is_loopback()) return {local, 0, std::nullopt, peer.own_port == 0};
  return {local, peer.interface, peer.address, true};
}

void Sockets::provide_for(const Peer& peer, const Sockets& earlier) {
  std::vector<Key> keys{{{peer.local, peer.own_port}, scope_of(peer)}};
  if (peer.own_port == 0) {
    keys = {{{peer.local, single_hop_port}, scope_of(peer)},
            {{peer.local, multihop_port}, scope_of(peer)}};
  } else if (peer.own_port == single_hop_port && peer.port == 0) {  // the default, written out
    keys.push_back({{peer.local, multihop_port}, scope_of(peer)});
  }
  if (keys.front() != sender_for(peer)) keys.push_back(sender_for(peer));
  // They join the others at once, so that the sender can share a port with the first.
  std::vector<Key> added;
  try {
    for (const Key& key : keys) {
      if (!sockets_.contains(key)) added.push_back(add(key, peer, earlier));
    }
  } catch (const std::system_error&) {
    for (const Key& key : added) sockets_.erase(key);
    stayers_.erase(peer.name);
    throw;
  }
  for (const Key& key : keys) {
    if (const auto own = sockets_.find(key); own != sockets_.end())
      own->second.can_yield &= peer.is_optional && peer.own_port == 0;
  }
}

Sockets::Key Sockets::add(const Key& key, const Peer& peer, const Sockets& earlier) {
  try {
    sockets_.emplace(key, take_or_open(key, peer, earlier));
    return key;
  } catch (const std::system_error& error) {
    if (!peer.must_stay || peer.own_port != 0 || error.code() != std::errc::address_in_use) throw;
  }
  const Key connected{
      {peer.source.value_or(peer.local), key.local.port}, peer.interface, peer.address};
  sockets_.emplace(connected, take_or_open(connected, peer, earlier));
  stayers_.insert(peer.name);
  return connected;
}

Sockets::Socket Sockets::take_or_open(const Key& key, const Peer& peer,
                                      const Sockets& earlier) const {
  Socket socket{.can_yield = peer.own_port == 0 && !key.only_sends && !key.neighbor};
  const auto kept = earlier.sockets_.find(key);
  if (kept == earlier.sockets_.end()) {
    socket.descriptor = std::make_shared<FileDescriptor>(open(key, earlier));
    return socket;
  }
  if (kept->second.can_yield && has_rival(key, earlier)) throw refusal(EADDRINUSE, key.local);
  socket.descriptor = kept->second.descriptor;
  return socket;
}

FileDescriptor Sockets::open(const Key& key, const Sockets& earlier) const {
  const auto& [local, scope, neighbor, only_sends] = key;
  FileDescriptor socket = udp_socket(local.address.family());
  if (neighbor && scope != 0 && !neighbor->is_link_local())
    set_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, scope);
  if (neighbor && local.port != 0) set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // One peer may need the wildcard and another a single address, so our own sockets share a port.
  // They allow that only for this moment: another daemon would take half of our packets.
  const auto allow_sharing = [&](int allowed) {
    if (key.local.port == 0) return;
    for (const auto* group : {&sockets_, &earlier.sockets_}) {
      for (const auto& [own_key, own] : *group) {
        if (!overlap(own_key.local, key.local) || (own_key.only_sends && key.only_sends)) continue;
        set_option(own.descriptor->get(), SOL_SOCKET, SO_REUSEPORT, allowed);
        set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, allowed);
      }
    }
  };
  allow_sharing(1);
  // A sender on our own port must receive nothing, so it is connected to a port that is mute.
  const std::uint16_t their_port = only_sends ? discard_port : 0;
  const bool bound =
      local.port == 0 ? bind_to_source_port(socket.get(), local.address, scope)
                      : bind_to(socket.get(), local, scope) &&
                            (!neighbor || connect_to(socket.get(), {*neighbor, their_port}, scope));
  const int error = errno;
  allow_sharing(0);
  if (!bound) throw refusal(error, local);
  return socket;
}

// A second socket of ours can join the first, unless a stranger has. Any other failure, such as a
// lack of descriptors, says nothing of that.
bool Sockets::has_rival(const Key& key, const Sockets& earlier) const {
  try {
    std::ignore = open(key, earlier);
    return false;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::address_in_use;
  }
}

bool Sockets::has_rival() const {
  return std::ranges::any_of(
      sockets_, [&](const auto& own) { return own.second.can_yield && has_rival(own.first, {}); });
}

bool Sockets::may_have_overflowed() const {
  return std::ranges::any_of(receiving_descriptors(), [](int descriptor) {
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t size = sizeof(memory);
    return getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0 ||
           memory[SK_MEMINFO_RMEM_ALLOC] > memory[SK_MEMINFO_RCVBUF] / 2;
  });
}

std::vector<int> Sockets::receiving_descriptors() const {
  std::vector<int> descriptors;
  for (const auto& [key, socket] : sockets_) {
    if (!key.only_sends) descriptors.push_back(socket.descriptor->get());
  }
  return descriptors;
}

std::size_t Sockets::drain(const Deliver& deliver, Instant last_drain) const {
  std::size_t total = 0;
  for (const auto& [key, socket] : sockets_) {
    if (key.only_sends) continue;
    const std::uint16_t port = key.local.port;
    for (int batches = 0; batches < most_batches; ++batches) {
      const std::size_t count = read_batch(socket.descriptor->get(), port, last_drain, deliver);
      total += count;
      if (count < batch_size) break;
    }
  }
  return total;
}

void Sockets::send(const Peer& peer, std::uint16_t port, const Packet& packet) const {
  const auto socket = sockets_.find(sender_for(peer));
  if (socket == sockets_.end()) return;
  auto bytes = packet.encode();
  auto tally = packet.tally.value_or(Tally{}).encode();
  static std::array<std::uint8_t, largest_probe> padding{};
  const std::size_t headers = peer.address.family() == Family::ipv4 ? 20 + 8 : 40 + 8;
  std::array parts{iovec{bytes.data(), bytes.size()}, iovec{tally.data(), tally.size()},
                   iovec{padding.data(), peer.large_probe - headers - bytes.size() - tally.size()}};
  const std::size_t without_padding = packet.tally ? 2 : 1;
  const bool is_large = packet.tally && packet.tally->is_large;
  SocketAddress destination{{peer.address, port}, peer.interface};
  msghdr message{.msg_name = destination.get(),
                 .msg_namelen = destination.size,
                 .msg_iov = parts.data(),
                 .msg_iovlen = is_large ? parts.size() : without_padding};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  if (peer.source) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    attach_source(message, *peer.source);
  }
  // A failure to send is just the kind of fault that the neighbor's timer is there to find.
  if (sendmsg(socket->second.descriptor->get(), &message, 0) >= 0 || errno != EMSGSIZE) return;
  // The MTU has fallen, and Linux knows it. So it tells senders too, and nothing is lost silently.
  message.msg_iovlen = without_padding;
  sendmsg(socket->second.descriptor->get(), &message, 0);
}

}  // namespace kestrel::bfd
