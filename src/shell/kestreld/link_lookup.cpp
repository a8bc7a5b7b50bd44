#include "shell/kestreld/link_lookup.hpp"

#include <netinet/in.h>

#include <cstring>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

unsigned scope_of(const SocketAddress& link_local) {
  sockaddr_in6 scoped{};
  std::memcpy(&scoped, link_local.get(), sizeof(scoped));
  return scoped.sin6_scope_id;
}

unsigned interface_of(const Link& link, const NetworkView& view) {
  const Address& own = link.local.address;
  if (own.is_link_local()) return view.link_of(own, link.interface);  // several may have the same
  const auto found = std::ranges::find(view.addresses(), own, &LinkAddress::local);
  return found == view.addresses().end() ? 0 : found->interface;
}

// The one in use stays unless another is fitter, since a change sends the whole table again.
std::optional<Address> fittest(const std::vector<LinkAddress>& candidates,
                               const std::optional<Address>& in_use) {
  const auto best = std::ranges::min_element(candidates, {}, [&](const LinkAddress& candidate) {
    return std::pair{candidate.fitness, candidate.local != in_use};
  });
  if (best == candidates.end() || best->fitness == LinkAddress::Fitness::tentative) return {};
  return best->local;
}

}  // namespace

Link link_of(int socket, const NetworkView& view, bool forwards) {
  SocketAddress local;
  SocketAddress remote;
  checked(getsockname(socket, local.get(), &local.size), "getsockname");
  checked(getpeername(socket, remote.get(), &remote.size), "getpeername");
  Link link{local.endpoint(), remote.endpoint()};
  const Address& own = link.local.address;
  if (own.is_link_local()) {
    link.interface = view.name_of(scope_of(local));
  } else {
    (own.family() == Family::ipv4 ? link.ipv4 : link.ipv6) = own;
  }
  link.can_forward.ipv6 = !forwards || own.family() == Family::ipv6;
  return refreshed(link, view, forwards);
}

Link refreshed(const Link& link, const NetworkView& view, bool forwards) {
  const unsigned interface = interface_of(link, view);
  // Our own end is gone, perhaps for a moment. Until it is back, nothing can be sent anyway.
  if (interface == 0) return link;
  PerFamily<std::vector<LinkAddress>> global;
  std::vector<LinkAddress> link_local;
  bool is_on_link = false;
  for (const LinkAddress& entry : view.addresses()) {
    if (entry.interface != interface) continue;
    is_on_link = is_on_link || entry.subnet.contains(Prefix::host(link.remote.address));
    (entry.local.is_link_local() ? link_local : global[entry.local.family()]).push_back(entry);
  }

  Link fresh = link;
  fresh.interface = view.name_of(interface);
  const Address& own = link.local.address;
  if (link.ipv4 != own) fresh.ipv4 = fittest(global.ipv4, link.ipv4);
  if (link.ipv6 != own) fresh.ipv6 = fittest(global.ipv6, link.ipv6);
  fresh.link_local = own.is_link_local() ? own : fittest(link_local, link.link_local);
  // A link-local address alone serves only a neighbor that is itself known by one.
  if (!own.is_link_local() && (!is_on_link || !fresh.ipv6)) fresh.link_local.reset();
  fresh.can_forward.ipv6 = !forwards || own.family() == Family::ipv6 || !global.ipv6.empty();
  return fresh;
}

}  // namespace kestrel
