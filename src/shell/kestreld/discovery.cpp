#include "shell/kestreld/discovery.hpp"

#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr Duration interval = Seconds{3};  // the least that RFC 4861 §6.2.1 allows
constexpr int highest_hop_limit = 255;
constexpr std::uint8_t all_nodes = 1;
constexpr std::uint8_t all_routers = 2;
constexpr std::size_t mac_size = 6;

bool has_unnumbered(const Config& config) {
  return std::ranges::any_of(config.neighbors, &NeighborConfig::is_unnumbered);
}

bool is_sought(const Neighbor& neighbor) {
  return neighbor.config().is_unnumbered && neighbor.session().is_enabled();
}

FileDescriptor open_socket() {
  FileDescriptor descriptor{
      checked(socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMPV6),
              "a neighbor without an address needs IPv6 and CAP_NET_RAW")};
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ND_ROUTER_ADVERT, &filter);
  ICMP6_FILTER_SETPASS(ND_ROUTER_SOLICIT, &filter);
  const int raw = descriptor.get();
  if (!set_option(raw, IPPROTO_ICMPV6, ICMP6_FILTER, filter) ||
      !set_option(raw, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, highest_hop_limit) ||
      !set_option(raw, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0) ||
      !set_option(raw, IPPROTO_IPV6, IPV6_RECVHOPLIMIT, 1)) {
    throw_errno("setting up for router advertisements");
  }
  return descriptor;
}

// RFC 4861 §6.1: with any other hop limit, it has come through a router.
bool is_from_the_link(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  int hop_limit = 0;
  if (header != nullptr) std::memcpy(&hop_limit, CMSG_DATA(header), sizeof(hop_limit));
  return hop_limit == highest_hop_limit;
}

}  // namespace

void Discovery::prepare(const Config& config) {
  if (watch_ || !has_unnumbered(config)) return;
  socket_ = open_socket();
  watch_.emplace(loop_, socket_.get(), EPOLLIN, [this](std::uint32_t) { read(); });
}

void Discovery::configure() {
  if (has_unnumbered(router_.config())) {
    prepare(router_.config());
    timer_.set(Clock::now());
    return;
  }
  timer_.set(never);
  watch_.reset();
  socket_ = {};
}

// Even to a neighbor that is up, since it may restart and have to find us again.
void Discovery::call_all() {
  constexpr std::array<std::uint8_t, sizeof(nd_router_solicit)> solicitation{ND_ROUTER_SOLICIT};
  timer_.set(Clock::now() + interval);
  for (const auto& neighbor : router_.neighbors()) {
    if (!is_sought(*neighbor)) continue;
    const std::string& interface = neighbor->config().session.interface;
    advertise(interface);
    if (!neighbor->is_established()) send(interface, all_routers, solicitation);
  }
}

void Discovery::read() {
  std::array<std::uint8_t, sizeof(nd_router_advert)> start{};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
  sockaddr_in6 sender{};
  iovec part{start.data(), start.size()};
  msghdr message{.msg_name = &sender,
                 .msg_namelen = sizeof(sender),
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  std::array<char, IF_NAMESIZE> name{};
  if (size < 0 || !is_from_the_link(message) || start[1] != 0 ||
      if_indextoname(sender.sin6_scope_id, name.data()) == nullptr) {
    return;
  }
  const std::string interface{name.data()};
  if (std::ranges::none_of(router_.neighbors(), [&](const auto& neighbor) {
        return is_sought(*neighbor) && neighbor->config().session.interface == interface;
      })) {
    return;
  }
  const Instant now = Clock::now();
  const Address address{Family::ipv6, sender.sin6_addr.s6_addr};
  const bool wants_answer =
      start[0] == ND_ROUTER_SOLICIT ||
      (std::cmp_equal(size, start.size()) && router_.sighted(interface, address, now));
  if (wants_answer && answers_.allow(now)) advertise(interface);
}

// FRR forwards IPv4 to the link-layer address that it finds here.
void Discovery::advertise(const std::string& interface) const {
  constexpr std::size_t option = sizeof(nd_router_advert);
  std::array<std::uint8_t, option + 2 + mac_size> message{ND_ROUTER_ADVERT};
  ifreq request{};
  interface.copy(&request.ifr_name[0], IFNAMSIZ - 1);
  const bool is_ethernet = ioctl(socket_.get(), SIOCGIFHWADDR, &request) == 0 &&
                           request.ifr_hwaddr.sa_family == ARPHRD_ETHER;
  message[option] = ND_OPT_SOURCE_LINKADDR;
  message[option + 1] = 1;  // in units of 8 bytes
  std::memcpy(&message[option + 2], &request.ifr_hwaddr.sa_data[0], mac_size);
  send(interface, all_nodes, Bytes{message}.first(is_ethernet ? message.size() : option));
}

// A link that is absent, down or without an address yet is tried again at the next interval.
void Discovery::send(const std::string& interface, std::uint8_t group, Bytes message) const {
  const unsigned index = if_nametoindex(interface.c_str());
  if (index == 0) return;
  sockaddr_in6 to{.sin6_family = AF_INET6, .sin6_scope_id = index};
  const std::array<std::uint8_t, 16> multicast{0xff, 2, 0, 0, 0, 0, 0, 0,
                                               0,    0, 0, 0, 0, 0, 0, group};
  std::memcpy(&to.sin6_addr, multicast.data(), multicast.size());
  sendto(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<sockaddr*>(&to),
         sizeof(to));
}

}  // namespace kestrel
