#include "shell/bfd/sockets.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bfd {
namespace {

constexpr unsigned first_source_port = 49152;  // RFC 5881 §4
constexpr unsigned source_ports = 16384;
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
    set_option(descriptor, IPPROTO_IP, IP_TOS, network_control);
    set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);  // needs no identifier
  } else {
    set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 1);
    set_option(descriptor, IPPROTO_IPV6, IPV6_UNICAST_HOPS, full_ttl);
    set_option(descriptor, IPPROTO_IPV6, IPV6_RECVHOPLIMIT, 1);
    set_option(descriptor, IPPROTO_IPV6, IPV6_TCLASS, network_control);
  }
  return socket;
}

bool bind_to(int socket, const Endpoint& local, unsigned scope) {
  const SocketAddress address{local, scope};
  return bind(socket, address.get(), address.size) == 0;
}

// Port 0 matches any.
bool connect_to(int socket, const Address& neighbor, unsigned scope) {
  const SocketAddress address{{neighbor, 0}, scope};
  return connect(socket, address.get(), address.size) == 0;
}

bool bind_to_source_port(int socket, const Address& local, unsigned scope) {
  const unsigned start = std::random_device{}();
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

// Room for one packet.
struct Slot {
  std::array<std::uint8_t, 64> payload;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
  SocketAddress source;
  iovec part;
};

// Returns when the packet arrived, by the wall clock.
Duration read_details(msghdr& message, Envelope& envelope) {
  timespec stamp{};
  for (cmsghdr* detail = CMSG_FIRSTHDR(&message); detail != nullptr;
       detail = CMSG_NXTHDR(&message, detail)) {
    if (detail->cmsg_level == SOL_SOCKET) {
      std::memcpy(&stamp, CMSG_DATA(detail), sizeof(stamp));
    } else {
      std::memcpy(&envelope.ttl, CMSG_DATA(detail), sizeof(envelope.ttl));
    }
  }
  if (envelope.source.address.family() == Family::ipv6) {
    sockaddr_in6 ipv6{};
    std::memcpy(&ipv6, message.msg_name, sizeof(ipv6));
    envelope.interface = ipv6.sin6_scope_id;
  }
  return Seconds{stamp.tv_sec} + std::chrono::nanoseconds{stamp.tv_nsec};
}

std::size_t read_batch(int socket, bool single_hop, Instant last_drain,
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
    Envelope envelope{.source = slot.source.endpoint(), .single_hop = single_hop};
    const Duration age = wall_clock - read_details(message.msg_hdr, envelope);
    // The wall clock may have been set meanwhile.
    deliver(envelope, Bytes{slot.payload}.first(message.msg_len),
            std::clamp(now - age, last_drain, now));
  }
  return count;
}

}  // namespace

Sockets::Sockets(const std::vector<Peer>& peers, std::uint16_t own_port, const Sockets& earlier)
    : own_port_{own_port} {
  for (const Peer& peer : peers) {
    try {
      provide_for(peer, earlier);
    } catch (const std::system_error& error) {
      refusals_[peer.name] = error.what();
    }
  }
  // Only now, or our own bind would have succeeded beside a daemon that came first.
  for (const auto& [key, socket] : sockets_) {
    const bool is_open_to_others = socket.can_yield || key.neighbor;
    set_option(socket.descriptor->get(), SOL_SOCKET, SO_REUSEADDR, is_open_to_others ? 1 : 0);
  }
}

void Sockets::provide_for(const Peer& peer, const Sockets& earlier) {
  std::vector<std::uint16_t> ports{own_port_};
  if (own_port_ == 0) ports = {single_hop_port, multihop_port, 0};
  std::map<Key, Socket> needed;
  for (const std::uint16_t port : ports) {
    const Key key{{peer.local, port}, scope_of(peer)};
    try {
      const auto shared = sockets_.find(key);
      Socket socket = shared == sockets_.end() ? take_or_open(key, earlier) : shared->second;
      socket.can_yield &= peer.is_optional;
      needed[key] = std::move(socket);
    } catch (const std::system_error& error) {
      if (!peer.must_stay || own_port_ != 0 || error.code() != std::errc::address_in_use) throw;
      const Key connected{key.local, peer.interface, peer.address};
      needed[connected] = take_or_open(connected, earlier);
      stayers_.insert(peer.name);
    }
  }
  for (auto& [key, socket] : needed) sockets_[key] = std::move(socket);
}

Sockets::Socket Sockets::take_or_open(const Key& key, const Sockets& earlier) const {
  Socket socket{.can_yield = own_port_ == 0 && key.local.port != 0 && !key.neighbor};
  const auto kept = earlier.sockets_.find(key);
  if (kept == earlier.sockets_.end()) {
    socket.descriptor = std::make_shared<FileDescriptor>(open(key, earlier));
    return socket;
  }
  if (kept->second.can_yield) std::ignore = open(key, earlier);  // throws if it has a rival
  socket.descriptor = kept->second.descriptor;
  return socket;
}

FileDescriptor Sockets::open(const Key& key, const Sockets& earlier) const {
  const auto& [local, scope, neighbor] = key;
  FileDescriptor socket = udp_socket(local.address.family());
  if (neighbor) set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // One peer may need the wildcard and another a single address, so our own sockets share a port.
  // They allow that only for this moment: another daemon would take half of our packets.
  const auto allow_sharing = [&](int allowed) {
    if (key.local.port == 0) return;
    for (const auto* group : {&sockets_, &earlier.sockets_}) {
      for (const auto& [own_key, own] : *group) {
        if (!overlap(own_key.local, key.local)) continue;
        set_option(own.descriptor->get(), SOL_SOCKET, SO_REUSEPORT, allowed);
        set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, allowed);
      }
    }
  };
  allow_sharing(1);
  const bool bound = local.port == 0
                         ? bind_to_source_port(socket.get(), local.address, scope)
                         : bind_to(socket.get(), local, scope) &&
                               (!neighbor || connect_to(socket.get(), *neighbor, scope));
  const int error = errno;
  allow_sharing(0);
  if (!bound) {
    throw std::system_error{error, std::generic_category(), "BFD cannot use " + to_string(local)};
  }
  return socket;
}

// A second socket of ours can join the first, unless a stranger has.
bool Sockets::has_rival() const {
  try {
    for (const auto& [key, socket] : sockets_) {
      if (socket.can_yield) std::ignore = open(key, {});
    }
    return false;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::address_in_use;
  }
}

std::vector<int> Sockets::receiving_descriptors() const {
  std::vector<int> descriptors;
  for (const auto& [key, socket] : sockets_) {
    if (key.local.port != 0) descriptors.push_back(socket.descriptor->get());
  }
  return descriptors;
}

std::size_t Sockets::drain(const Deliver& deliver, Instant last_drain) const {
  std::size_t total = 0;
  for (const auto& [key, socket] : sockets_) {
    const std::uint16_t port = key.local.port;
    if (port == 0) continue;
    for (int batches = 0; batches < most_batches; ++batches) {
      const std::size_t count =
          read_batch(socket.descriptor->get(), port == single_hop_port, last_drain, deliver);
      total += count;
      if (count < batch_size) break;
    }
  }
  return total;
}

void Sockets::send(const Peer& peer, std::uint16_t port, const Packet& packet) const {
  const auto socket = sockets_.find({{peer.local, own_port_}, scope_of(peer)});
  if (socket == sockets_.end()) return;
  const auto bytes = packet.encode();
  const SocketAddress destination{{peer.address, port}, peer.interface};
  // A failure to send is just the kind of fault that the neighbor's timer is there to find.
  sendto(socket->second.descriptor->get(), bytes.data(), bytes.size(), 0, destination.get(),
         destination.size);
}

}  // namespace kestrel::bfd
