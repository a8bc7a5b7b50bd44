#include "shell/bfd/sockets.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>

#include <cstring>
#include <utility>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::bfd {
namespace {

constexpr unsigned first_source_port = 49152;  // RFC 5881 §4
constexpr unsigned source_ports = 16384;
// More than a socket's buffer holds, yet a flood cannot keep us from sending.
constexpr int most_reads = 1024;

unsigned scope_of(const Peer& peer) { return peer.local.is_link_local() ? peer.interface : 0; }

FileDescriptor udp_socket(Family family) {
  FileDescriptor socket{checked(
      ::socket(socket_domain(family), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "BFD socket")};
  const int descriptor = socket.get();
  const int network_control = IPTOS_CLASS_CS6;
  set_option(descriptor, IPPROTO_IP, IP_FREEBIND, 1);  // the address may not exist yet
  if (family == Family::ipv4) {
    set_option(descriptor, IPPROTO_IP, IP_TTL, full_ttl);
    set_option(descriptor, IPPROTO_IP, IP_RECVTTL, 1);
    set_option(descriptor, IPPROTO_IP, IP_TOS, network_control);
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

bool read_one(int socket, bool single_hop, const Sockets::Deliver& deliver) {
  std::array<std::uint8_t, 256> payload{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  SocketAddress source;
  iovec part{payload.data(), payload.size()};
  msghdr message{.msg_name = source.get(),
                 .msg_namelen = source.size,
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket, &message, 0);
  if (size < 0) return false;
  Envelope envelope{.source = source.endpoint(), .single_hop = single_hop};
  if (const cmsghdr* ttl = CMSG_FIRSTHDR(&message)) {
    std::memcpy(&envelope.ttl, CMSG_DATA(ttl), sizeof(envelope.ttl));
  }
  if (envelope.source.address.family() == Family::ipv6) {
    sockaddr_in6 ipv6{};
    std::memcpy(&ipv6, &source.storage, sizeof(ipv6));
    envelope.interface = ipv6.sin6_scope_id;
  }
  deliver(envelope, Bytes{payload}.first(size));
  return true;
}

}  // namespace

Sockets::Sockets(const std::vector<Peer>& peers, std::uint16_t own_port, const Sockets& earlier)
    : own_port_{own_port} {
  for (const Peer& peer : peers) {
    open({{peer.local, own_port}, scope_of(peer)}, earlier);
    if (own_port != 0) continue;
    open({{peer.local, single_hop_port}, scope_of(peer)}, earlier);
    open({{peer.local, multihop_port}, scope_of(peer)}, earlier);
  }
}

void Sockets::open(const Key& key, const Sockets& earlier) {
  if (sockets_.contains(key)) return;
  if (const auto kept = earlier.sockets_.find(key); kept != earlier.sockets_.end()) {
    sockets_.insert(*kept);
    return;
  }
  const auto& [local, scope] = key;
  FileDescriptor socket = udp_socket(local.address.family());
  // One peer may need the wildcard and another a single address, so our own sockets share a port.
  // They allow that only for this moment: another daemon would take half of our packets.
  const auto allow_sharing = [&](int allowed) {
    set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, allowed);
    for (const auto* group : {&std::as_const(sockets_), &earlier.sockets_}) {
      for (const auto& own : *group) {
        if (own.first.first.port == key.first.port)
          set_option(own.second->get(), SOL_SOCKET, SO_REUSEPORT, allowed);
      }
    }
  };
  allow_sharing(local.port == 0 ? 0 : 1);
  const bool bound = local.port == 0 ? bind_to_source_port(socket.get(), local.address, scope)
                                     : bind_to(socket.get(), local, scope);
  const int error = errno;
  allow_sharing(0);
  if (!bound) {
    throw std::system_error{error, std::generic_category(), "BFD cannot use " + to_string(local)};
  }
  sockets_.emplace(key, std::make_shared<FileDescriptor>(std::move(socket)));
}

std::vector<int> Sockets::receiving_descriptors() const {
  std::vector<int> descriptors;
  for (const auto& [key, socket] : sockets_) {
    if (key.first.port != 0) descriptors.push_back(socket->get());
  }
  return descriptors;
}

void Sockets::drain(const Deliver& deliver) const {
  for (const auto& [key, socket] : sockets_) {
    const std::uint16_t port = key.first.port;
    if (port == 0) continue;
    for (int reads = 0; reads < most_reads; ++reads) {
      if (!read_one(socket->get(), port == single_hop_port, deliver)) break;
    }
  }
}

void Sockets::send(const Peer& peer, std::uint16_t port, const Packet& packet) const {
  const auto socket = sockets_.find({{peer.local, own_port_}, scope_of(peer)});
  if (socket == sockets_.end()) return;
  const auto bytes = packet.encode();
  const SocketAddress destination{{peer.address, port}, peer.interface};
  // A failure to send is just the kind of fault that the neighbor's timer is there to find.
  sendto(socket->second->get(), bytes.data(), bytes.size(), 0, destination.get(), destination.size);
}

}  // namespace kestrel::bfd
