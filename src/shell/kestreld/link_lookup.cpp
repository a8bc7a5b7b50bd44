#include "shell/kestreld/link_lookup.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>

#include "core/router/router.hpp"
#include "shell/config_file/error.hpp"
#include "shell/io/log.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"
#include "shell/io/tcp_ao.hpp"

namespace kestrel {
namespace {

unsigned bound_link_of(int socket, const SocketAddress& local) {
  if (local.endpoint().address.is_link_local()) {
    sockaddr_in6 scoped{};
    std::memcpy(&scoped, local.get(), sizeof(scoped));
    return scoped.sin6_scope_id;
  }
  unsigned link = 0;
  socklen_t size = sizeof(link);
  getsockopt(socket, SOL_SOCKET, SO_BINDTOIFINDEX, &link, &size);
  return link;
}

// Nothing tells a neighbor that such an address is on its link.
bool lacks_subnet(const LinkAddress& address) {
  return address.subnet == Prefix::host(address.local);
}

// In 169.254.0.0/16, from which a host takes one when no DHCP server answers.
bool is_automatic(const LinkAddress& address) {
  return Prefix{Address::ipv4(0xa9fe'0000), 16} == address.subnet;
}

struct Candidates {
  PerFamily<std::vector<LinkAddress>> global;
  std::vector<LinkAddress> link_local;
};

Candidates addresses_on(unsigned interface, const NetworkView& view) {
  Candidates found;
  for (const LinkAddress& entry : view.addresses()) {
    if (entry.interface != interface) continue;
    (entry.local.is_link_local() ? found.link_local : found.global[entry.local.family()])
        .push_back(entry);
  }
  return found;
}

// Nothing else tells the router's own address from an anycast one beside it.
bool is_the_routers(const Address& address, const Config& config) {
  return address == Address::ipv4(std::to_underlying(config.id)) ||
         (config.fib && config.fib->source[address.family()] == address);
}

// A weaker sign, since a session may run from a service's address.
bool is_named_as_ours(const Address& address, const Config& config) {
  return is_the_routers(address, config) ||
         std::ranges::count(config.listen, address, &Endpoint::address) > 0 ||
         std::ranges::any_of(config.neighbors, [&](const NeighborConfig& neighbor) {
           return neighbor.session.local_address == address;
         });
}

// A health check offers a service's address, and never the router's own.
bool is_leased(const Address& address, const Router& router) {
  const LiveRoutes& live = router.originator().live();
  const Prefix prefix = Prefix::host(address);
  return live.is_leased(prefix) && !live.find(prefix)->attributes.has(Community::blackhole);
}

// A weaker sign of a service's address: it is announced only while the host has it.
bool is_expected_to_go(const Address& address, const Config& config) {
  return std::ranges::any_of(config.originations, [&](const Origination& origination) {
    return std::ranges::count(origination.prefixes, Prefix::host(address),
                              &ConditionalPrefix::prefix) > 0;
  });
}

// The lowest is best. The one in use stays unless another is fitter, since a change sends the whole
// table again.
auto rank_of(const LinkAddress& candidate, const std::optional<Address>& in_use,
             unsigned direct_link, const Router& router) {
  const Config& config = router.config();
  const bool is_on_link = candidate.interface == direct_link;
  return std::tuple{candidate.fitness == LinkAddress::Fitness::tentative,
                    is_on_link && (lacks_subnet(candidate) || is_automatic(candidate)),
                    candidate.fitness,
                    !is_on_link && !is_the_routers(candidate.local, config),
                    is_leased(candidate.local, router),
                    candidate.local != in_use,
                    !is_on_link && !is_named_as_ours(candidate.local, config),
                    is_expected_to_go(candidate.local, config)};
}

// Of a loopback's addresses. Any of them may be a service's, which other hosts have too.
bool is_own_among_equals(const std::vector<LinkAddress>& candidates,
                         const std::optional<Address>& in_use, const Router& router) {
  const auto rank = [&](const LinkAddress& each) { return rank_of(each, in_use, 0, router); };
  const auto best = std::ranges::min_element(candidates, {}, rank);
  return best != candidates.end() && !is_named_as_ours(best->local, router.config()) &&
         std::ranges::any_of(candidates, [&](const LinkAddress& other) {
           return other.local != best->local && rank(other) == rank(*best);
         });
}

std::optional<LinkAddress> fittest(const std::vector<LinkAddress>& candidates,
                                   const std::optional<Address>& in_use, unsigned direct_link,
                                   const Router& router) {
  const auto best = std::ranges::min_element(candidates, {}, [&](const LinkAddress& candidate) {
    return std::tuple{rank_of(candidate, in_use, direct_link, router), candidate.is_secondary,
                      candidate.created};
  });
  if (best == candidates.end() || best->fitness == LinkAddress::Fitness::tentative) return {};
  return *best;
}

Address local_of(const LinkAddress& address) { return address.local; }

}  // namespace

bool has_namesake_elsewhere(const SessionConfig& neighbor, const Config& config) {
  return !neighbor.interface.empty() &&
         std::ranges::any_of(config.neighbors, [&](const NeighborConfig& other) {
           return other.session.address == neighbor.address &&
                  other.session.interface != neighbor.interface;
         });
}

std::vector<std::string> warnings_of_what_the_host_lacks(const Config& config) {
  std::vector<std::string> warnings;
  const auto keyed = std::ranges::find_if(config.neighbors, [](const NeighborConfig& neighbor) {
    return neighbor.enabled && !neighbor.session.keys.empty();
  });
  if (keyed != config.neighbors.end() && !tcp_ao::is_supported()) {
    warnings.push_back(fmt::format("neighbor {}: {}, so every session with keys stays closed",
                                   keyed->name, tcp_ao::unsupported));
  }
  std::set<std::string_view> seen;
  for (const NeighborConfig& neighbor : config.neighbors) {
    const std::string& name = neighbor.session.interface;
    if (name.empty() || !neighbor.enabled || !seen.insert(name).second) continue;
    if (if_nametoindex(name.c_str()) != 0 || errno != ENODEV) continue;
    const bool is_pattern = name.find_first_of("*?[") != std::string::npos;
    warnings.push_back(fmt::format(
        "neighbor {}: this host has no interface {}{}", neighbor.name, config::excerpt(name),
        is_pattern ? "; name each interface, since patterns are not supported" : ""));
  }
  return warnings;
}

Link LinkLookup::link_of(int socket, const Router& router) {
  SocketAddress local;
  SocketAddress remote;
  checked(getsockname(socket, local.get(), &local.size), "getsockname");
  checked(getpeername(socket, remote.get(), &remote.size), "getpeername");
  Link link{local.endpoint(), remote.endpoint()};
  const Address& own = link.local.address;
  link.bound_link = bound_link_of(socket, local);
  if (!own.is_link_local()) (own.family() == Family::ipv4 ? link.ipv4 : link.ipv6) = own;
  if (const std::optional<kernel::Exit> exit = exit_of(link)) take(*exit, link);
  follow_addresses(link, router);
  return link;
}

std::optional<kernel::Exit> LinkLookup::exit_of(const Link& link) {
  if (link.remote.address.is_loopback()) return kernel::Exit{.is_local = true};
  if (link.remote.address.is_link_local()) return kernel::Exit{link.bound_link, true};
  return exit_of_flow({link.local, link.remote, link.bound_link});
}

std::optional<kernel::Exit> LinkLookup::exit_of_flow(const kernel::Flow& flow) {
  std::optional<kernel::Exit> exit = kernel::exit_of(netlink_, flow);
  if (!exit) return exit;
  const auto link_has = [&](const auto& is_wanted) {
    return std::ranges::any_of(view_.addresses(), [&](const LinkAddress& own) {
      return own.interface == exit->link && is_wanted(own);
    });
  };
  const auto its_subnet = [&](const LinkAddress& own) {
    return own.subnet.contains(Prefix::host(flow.remote.address));
  };
  const auto our_end = [&](const LinkAddress& own) { return own.local == flow.local.address; };
  const auto lends_our_end = [&](const LinkAddress& own) {
    return our_end(own) && own.interface != exit->link;
  };
  if (exit->is_by_remote) {
    // As under source routing. Between loopbacks, an interior protocol will find another way.
    exit->is_direct = link_has(its_subnet) ||
                      (link_has(our_end) && std::ranges::none_of(view_.addresses(), lends_our_end));
  } else if (exit->is_direct && has_flag(exit->link, IFF_NOARP | IFF_POINTOPOINT)) {
    // On a tunnel or a PPP link no route needs a gateway, however far it leads.
    exit->is_direct = link_has(its_subnet) || kernel::has_host_route(netlink_, flow);
  }
  return exit;
}

void LinkLookup::take(const kernel::Exit& exit, Link& link) const {
  link.interface = view_.name_of(exit.link);
  link.other_interface_names = view_.other_names_of(exit.link);
  link.direct_link = exit.is_direct ? exit.link : 0;
  link.is_within_host = exit.is_local;
}

void LinkLookup::follow_routes(Link& link) {
  if (!view_.can_send_from(link.local.address)) return;
  const std::optional<kernel::Exit> exit = exit_of(link);
  if (!exit || (exit->is_direct && exit->link == link.direct_link)) return;
  // No lost carrier would ever end its stay on a link that has none.
  if (exit->is_direct && !is_working(exit->link)) return;
  if (link.direct_link == 0 || is_working(link.direct_link)) take(*exit, link);
}

// Linux changes its routes before it reports the link, so the view may not know yet.
bool LinkLookup::has_flag(unsigned interface, unsigned flag) const {
  ifreq request{};
  view_.name_of(interface).copy(&request.ifr_name[0], IFNAMSIZ - 1);
  return ioctl(netlink_.descriptor(), SIOCGIFFLAGS, &request) == 0 &&
         (request.ifr_flags & flag) != 0;
}

bool LinkLookup::is_working(unsigned interface) const {
  return has_flag(interface, view_.is_dormant(interface) ? IFF_UP : IFF_RUNNING);
}

// With our own address on the dead link alone, the answers have no way back.
bool LinkLookup::leave_dead_link(Link& link) {
  const bool is_held_elsewhere =
      std::ranges::any_of(view_.addresses(), [&](const LinkAddress& own) {
        return own.local == link.local.address && own.interface != link.direct_link;
      });
  const std::optional<kernel::Exit> exit = is_held_elsewhere ? exit_of(link) : std::nullopt;
  if (!exit || !exit->is_direct || exit->link == link.direct_link || !is_working(exit->link))
    return false;
  take(*exit, link);
  return true;
}

unsigned LinkLookup::direct_link_to(const SessionConfig& neighbor) {
  if (!neighbor.interface.empty()) {
    if (const unsigned named = view_.index_of(neighbor.interface)) return named;
  }
  if (!neighbor.address.is_routable()) return 0;
  const Address local = neighbor.local_address.value_or(Address{});
  const std::optional<kernel::Exit> exit = exit_of_flow(
      {{view_.can_send_from(local) ? local : Address{}}, {neighbor.address, neighbor.port}});
  return exit && exit->is_direct ? exit->link : 0;
}

// The interface that has our end's address. Several may, and then the session's own counts.
unsigned LinkLookup::holder_of(const Link& link) const {
  unsigned holder = 0;
  for (const LinkAddress& own : view_.addresses()) {
    if (own.local != link.local.address) continue;
    if (own.interface == link.direct_link) return own.interface;
    if (holder == 0 && !own.local.is_link_local()) holder = own.interface;
  }
  return holder;
}

void LinkLookup::note_ambiguity(unsigned loopback, Family family) {
  if (!ambiguous_.emplace(loopback, family).second) return;
  log_line(
      fmt::format("{} has several IPv{} addresses, so none of them is used as our next hop; name "
                  "the router's own in listen, or in source in [fib]",
                  view_.name_of(loopback), family == Family::ipv4 ? 4 : 6));
}

void LinkLookup::follow_addresses(Link& link, const Router& router) {
  const Address& own = link.local.address;
  const unsigned direct = link.direct_link;
  const unsigned holder = own.is_link_local() ? link.bound_link : holder_of(link);
  // Our own end is gone, perhaps for a moment. Until it is back, nothing can be sent anyway.
  if (holder == 0) return;
  Candidates held = addresses_on(holder, view_);
  const Candidates on_link = holder == direct ? held : addresses_on(direct, view_);
  const bool is_loopback =
      holder != direct && (holder == loopback_index || !view_.resolves_addresses(holder));
  for (const Family family : all_families) {
    const std::optional<Address>& in_use = family == Family::ipv4 ? link.ipv4 : link.ipv6;
    if (is_loopback && in_use != own && is_own_among_equals(held.global[family], in_use, router)) {
      held.global[family].clear();
      note_ambiguity(holder, family);
    }
    if (held.global[family].empty()) held.global[family] = on_link.global[family];
  }
  if (link.ipv4 != own) {
    const std::optional<LinkAddress> ipv4 = fittest(held.global.ipv4, link.ipv4, direct, router);
    link.ipv4 = ipv4.transform(local_of);
    // Nothing says that the other end of an unnumbered link is in a subnet that ours has.
    link.ipv4_is_doubtful =
        ipv4 && (own.is_link_local() || is_automatic(*ipv4) ||
                 (lacks_subnet(*ipv4) &&
                  (ipv4->interface == direct || !is_named_as_ours(ipv4->local, router.config()))));
  }
  if (link.ipv6 != own)
    link.ipv6 = fittest(held.global.ipv6, link.ipv6, direct, router).transform(local_of);
  // A link-local address alone serves only a neighbor that is itself known by one.
  if (own.is_link_local()) {
    link.link_local = own;
  } else if (std::ranges::count(on_link.global.ipv6, link.ipv6, &LinkAddress::local) > 0) {
    link.link_local =
        fittest(on_link.link_local, link.link_local, direct, router).transform(local_of);
  } else {
    link.link_local.reset();
  }
}

}  // namespace kestrel
