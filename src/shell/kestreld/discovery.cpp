#include "shell/kestreld/discovery.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>
#include <set>

#include "shell/io/background.hpp"
#include "shell/io/log.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr Duration interval = Seconds{3};               // the least that RFC 4861 §6.2.1 allows
constexpr Duration time_to_answer = Milliseconds{600};  // RFC 4861 §6.2.6 allows 500
constexpr int highest_hop_limit = 255;
constexpr std::uint8_t all_nodes = 1;
constexpr std::uint8_t all_routers = 2;
constexpr std::size_t mac_size = 6;

bool has_unnumbered(const Config& config) {
  return std::ranges::any_of(config.neighbors, &NeighborConfig::is_unnumbered);
}

// A neighbor that has called us may still need an advertisement, for our link-layer address. And
// without a hold time, we would not notice that it has restarted.
bool is_sought(const Neighbor& neighbor) {
  if (!neighbor.config().is_unnumbered || !neighbor.session().is_enabled()) return false;
  const Connection* connection = neighbor.session().established();
  return connection == nullptr || Clock::now() < connection->opened_at + 2 * interval ||
         connection->agreement.hold_time == Seconds{0};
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
  // A socket that `ip vrf exec` has bound to a VRF gets no advertisements from the VRF's links.
  if (!set_option(raw, SOL_SOCKET, SO_BINDTOIFINDEX, 0) ||
      !set_option(raw, IPPROTO_ICMPV6, ICMP6_FILTER, filter) ||
      !set_option(raw, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, highest_hop_limit) ||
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
  std::ignore = OtherAdvertiser::open_tap();  // to fail now, and not when a link appears
  socket_ = open_socket();
  watch_.emplace(loop_, socket_.get(), EPOLLIN, [this](std::uint32_t) { read(); });
}

void Discovery::configure() {
  if (has_unnumbered(router_.config())) {
    prepare(router_.config());
    solicit_timer_.set(Clock::now());
    return;
  }
  solicit_timer_.set(never);
  update_searches();
  watch_.reset();
  socket_ = {};
}

// A link that is absent, down or without an address yet is tried again at the next interval.
void Discovery::update_searches() {
  std::set<unsigned> links;
  for (const auto& neighbor : router_.neighbors()) {
    if (is_sought(*neighbor))
      links.insert(if_nametoindex(neighbor->config().session.interface.c_str()));
  }
  links.erase(0);
  const auto taps = std::make_shared<std::vector<FileDescriptor>>();
  for (auto& [link, search] : searches_) {
    if (!links.contains(link)) taps->push_back(search.other.release_tap());
  }
  std::erase_if(searches_, [&](const auto& search) { return !links.contains(search.first); });
  // Linux takes tens of milliseconds to close each.
  if (!taps->empty()) tap_closer_ = run_in_background([taps] { taps->clear(); });
  for (const unsigned link : links) {
    try {
      searches_.try_emplace(link, loop_, link);
    } catch (const std::system_error& error) {
      log_line(fmt::format("cannot advertise on {}: {}", view_.name_of(link), error.what()));
    }
  }
}

// A solicitation is for the neighbor, and for another advertiser on this host.
void Discovery::solicit_all() {
  constexpr std::array<std::uint8_t, sizeof(nd_router_solicit)> solicitation{ND_ROUTER_SOLICIT};
  update_searches();
  const Instant answered = Clock::now() + time_to_answer;
  for (auto& [link, search] : searches_) {
    if (send(link, all_routers, solicitation))
      search.silent_until = std::min(search.silent_until, answered);
  }
  if (!searches_.empty()) advertise_timer_.set(answered);
  solicit_timer_.set(Clock::now() + interval);
}

void Discovery::advertise_all() {
  for (auto& [link, search] : searches_) advertise(search);
}

void Discovery::read() {
  OtherAdvertiser::Header start{};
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
  const auto found = searches_.find(sender.sin6_scope_id);
  if (size < 0 || !is_from_the_link(message) || start[1] != 0 || found == searches_.end()) return;
  auto& [link, search] = *found;
  const Instant now = Clock::now();
  const Address address{Family::ipv6, sender.sin6_addr.s6_addr};
  const bool is_advertisement = start[0] == ND_ROUTER_ADVERT && std::cmp_equal(size, start.size());
  if (is_own(address, link)) {
    if (is_advertisement) search.other.note(start);
    return;
  }
  std::vector<std::string> names = view_.other_names_of(link);
  names.push_back(view_.name_of(link));
  const auto is_sighted = [&](const std::string& name) {
    return router_.sighted(name, address, now);
  };
  const bool wants_answer =
      start[0] == ND_ROUTER_SOLICIT || (is_advertisement && std::ranges::any_of(names, is_sighted));
  if (wants_answer && answers_.allow(now)) advertise(search);
}

bool Discovery::is_own(const Address& address, unsigned interface) const {
  return std::ranges::any_of(view_.addresses(), [&](const LinkAddress& own) {
    return own.local == address && own.interface == interface;
  });
}

// FRR forwards IPv4 to the link-layer address that it finds here.
void Discovery::advertise(Search& search) const {
  if (Clock::now() < search.silent_until) return;
  const unsigned interface = search.other.interface();
  constexpr std::size_t option = sizeof(nd_router_advert);
  std::array<std::uint8_t, option + 2 + mac_size> message{};
  std::ranges::copy(search.other.next_header(), message.begin());
  ifreq request{};
  view_.name_of(interface).copy(&request.ifr_name[0], IFNAMSIZ - 1);
  const bool is_ethernet = ioctl(socket_.get(), SIOCGIFHWADDR, &request) == 0 &&
                           request.ifr_hwaddr.sa_family == ARPHRD_ETHER;
  message[option] = ND_OPT_SOURCE_LINKADDR;
  message[option + 1] = 1;  // in units of 8 bytes
  std::memcpy(&message[option + 2], &request.ifr_hwaddr.sa_data[0], mac_size);
  std::ignore =
      send(interface, all_nodes, Bytes{message}.first(is_ethernet ? message.size() : option));
}

bool Discovery::send(unsigned interface, std::uint8_t group, Bytes message) const {
  set_option(socket_.get(), IPPROTO_IPV6, IPV6_MULTICAST_LOOP, group == all_routers ? 1 : 0);
  sockaddr_in6 to{.sin6_family = AF_INET6, .sin6_scope_id = interface};
  const std::array<std::uint8_t, 16> multicast{0xff, 2, 0, 0, 0, 0, 0, 0,
                                               0,    0, 0, 0, 0, 0, 0, group};
  std::memcpy(&to.sin6_addr, multicast.data(), multicast.size());
  return sendto(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<sockaddr*>(&to),
                sizeof(to)) >= 0;
}

}  // namespace kestrel
