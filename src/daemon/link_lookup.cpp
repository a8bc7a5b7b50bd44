#include "daemon/link_lookup.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "io/socket_address.hpp"
#include "io/system_error.hpp"

namespace kestrel {
namespace {

struct InterfaceAddress {
  std::string interface;
  Address address;
  Prefix subnet;
};

std::vector<InterfaceAddress> interface_addresses() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner{first, &freeifaddrs};
  std::vector<InterfaceAddress> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* raw = entry->ifa_addr;
    if (raw == nullptr || (raw->sa_family != AF_INET && raw->sa_family != AF_INET6)) continue;
    const Address address = endpoint_of(*raw).address;
    const Address mask = endpoint_of(*entry->ifa_netmask).address;
    unsigned length = 0;
    for (const std::uint8_t byte : mask.bytes()) length += std::popcount(byte);
    found.push_back({entry->ifa_name, address,
                     Prefix{address, std::min(length, address_bits(address.family()))}});
  }
  return found;
}

bool covers(const Prefix& subnet, const Address& address) {
  return subnet.contains(Prefix{address, address_bits(address.family())});
}

bool is_loopback(const Address& address) {
  return address.family() == Family::ipv4 ? address.bytes()[0] == IN_LOOPBACKNET
                                          : address == Address::parse("::1");
}

std::string interface_of(const SocketAddress& local, const std::vector<InterfaceAddress>& all) {
  const Address address = local.endpoint().address;
  if (address.is_link_local()) {  // several interfaces may have the same one
    sockaddr_in6 scoped{};
    std::memcpy(&scoped, local.get(), sizeof(scoped));
    std::array<char, IF_NAMESIZE> name{};
    if_indextoname(scoped.sin6_scope_id, name.data());
    return name.data();
  }
  const auto found = std::ranges::find(all, address, &InterfaceAddress::address);
  return found == all.end() ? "" : found->interface;
}

}  // namespace

Link link_of(int socket) {
  SocketAddress local;
  SocketAddress remote;
  checked(getsockname(socket, local.get(), &local.size), "getsockname");
  checked(getpeername(socket, remote.get(), &remote.size), "getpeername");
  const std::vector<InterfaceAddress> all = interface_addresses();
  Link link{local.endpoint(), remote.endpoint(), interface_of(local, all)};

  const Address& own = link.local.address;
  if (!own.is_link_local()) (own.family() == Family::ipv4 ? link.ipv4 : link.ipv6) = own;
  bool is_on_link = false;
  for (const InterfaceAddress& entry : all) {
    if (entry.interface != link.interface || is_loopback(entry.address)) continue;
    is_on_link = is_on_link || covers(entry.subnet, link.remote.address);
    std::optional<Address>& kind = entry.address.is_link_local()            ? link.link_local
                                   : entry.address.family() == Family::ipv4 ? link.ipv4
                                                                            : link.ipv6;
    kind = kind.value_or(entry.address);
  }
  // A link-local address alone serves only a neighbor that is itself known by one.
  if (!is_on_link || (!link.ipv6 && !own.is_link_local())) link.link_local.reset();
  return link;
}

}  // namespace kestrel
