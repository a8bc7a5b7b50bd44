#include "shell/kestreld/link_lookup.hpp"

#include <netinet/in.h>

#include <cstring>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

unsigned interface_of(const SocketAddress& local, const NetworkView& view) {
  const Address address = local.endpoint().address;
  if (address.is_link_local()) {  // several interfaces may have the same one
    sockaddr_in6 scoped{};
    std::memcpy(&scoped, local.get(), sizeof(scoped));
    return scoped.sin6_scope_id;
  }
  const auto found = std::ranges::find(view.addresses(), address, &LinkAddress::local);
  return found == view.addresses().end() ? 0 : found->interface;
}

}  // namespace

Link link_of(int socket, const NetworkView& view, bool forwards) {
  SocketAddress local;
  SocketAddress remote;
  checked(getsockname(socket, local.get(), &local.size), "getsockname");
  checked(getpeername(socket, remote.get(), &remote.size), "getpeername");
  const unsigned interface = interface_of(local, view);
  Link link{local.endpoint(), remote.endpoint(), view.name_of(interface)};

  const Address& own = link.local.address;
  if (!own.is_link_local()) (own.family() == Family::ipv4 ? link.ipv4 : link.ipv6) = own;
  bool is_on_link = false;
  for (const LinkAddress& entry : view.addresses()) {
    if (entry.interface != interface) continue;
    is_on_link = is_on_link || entry.subnet.contains(Prefix::host(link.remote.address));
    std::optional<Address>& global = entry.local.family() == Family::ipv4 ? link.ipv4 : link.ipv6;
    std::optional<Address>& kind = entry.local.is_link_local() ? link.link_local : global;
    kind = kind.value_or(entry.local);
  }
  // A link-local address alone serves only a neighbor that is itself known by one.
  if (!is_on_link || (!link.ipv6 && !own.is_link_local())) link.link_local.reset();
  link.can_forward.ipv6 = !forwards || own.family() == Family::ipv6 || link.ipv6;
  return link;
}

}  // namespace kestrel
