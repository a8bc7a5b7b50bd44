#include "lab/network/host_network.hpp"

#include <netdb.h>

#include <set>

#include "lab/network/connection_reset.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/socket_address.hpp"

namespace kestrel::lab {
namespace {

constexpr std::uint16_t first_port = 5000;
constexpr std::uint16_t last_port = 16383;  // well clear of the ports that dialling picks from

std::uint16_t next_port(std::uint16_t& used) {
  if (first_port + used > last_port) {
    refuse("a host would need more ports than {} to {}; use more hosts", first_port, last_port);
  }
  return first_port + used++;
}

// The network between hosts is real, and the lab can only cut it.
const Scenario& with_only_cuts(const Conditions& conditions) {
  const Scenario& scenario = conditions.scenario();
  for (const Event& event : scenario.events) {
    if (event.verb == Verb::slow) refuse("events: slow works on one host only");
    if (event.verb == Verb::lossy) refuse("events: lossy works on one host only");
  }
  if (scenario.has_impaired_links()) refuse("sessions: a delay works on one host only");
  return scenario;
}

std::string element(const Endpoint& endpoint) {
  return fmt::format("{} . {}", to_string(endpoint.address), endpoint.port);
}

}  // namespace

HostNetwork::HostNetwork(const Conditions& conditions, std::vector<Address> hosts, HostIndex own)
    : conditions_{conditions},
      scenario_{with_only_cuts(conditions)},
      hosts_{std::move(hosts)},
      own_{own},
      table_{fmt::format("kestrel_lab_{}", own)},
      loopback_{scenario_, table_ + "_loopback", {}} {
  std::vector<std::uint16_t> tcp_ports(hosts_.size());
  std::vector<std::uint16_t> udp_ports(hosts_.size());
  for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
    const HostIndex host = conditions.host_of(router);
    bfd_ports_.push_back(next_port(udp_ports[host]));
    for (const Link& link : scenario_.routers[router].links) {
      if (conditions.host_of(link.neighbor) == host) continue;
      listeners_[{link.session, router}] = {hosts_[host], next_port(tcp_ports[host])};
    }
  }
  std::string addresses;
  for (const Address& host : hosts_) addresses += to_string(host) + ",";
  firewall_.run(fmt::format(R"(table ip {} {{
      flags owner
      set bgp {{ type ipv4_addr . inet_service; }}
      set bfd {{ type ipv4_addr . inet_service . ipv4_addr . inet_service; }}
      chain input {{
        type filter hook input priority 0
        ip daddr != {} return
        ip saddr . tcp sport @bgp drop
        ip daddr . tcp dport @bgp drop
        ip saddr . udp sport . ip daddr . udp dport @bfd drop
        ip saddr {{ {} }} counter
      }}
    }})",
                            table_, to_string(hosts_[own]), addresses));
}

Wire HostNetwork::wire(RouterIndex router, const Link& link) const {
  Wire wire = loopback_.wire(router, link);
  wire.neighbor_bfd_port = bfd_port(link.neighbor);
  if (conditions_.host_of(router) != conditions_.host_of(link.neighbor)) {
    wire.listen = listeners_.at({link.session, router});
    wire.dial = listeners_.at({link.session, link.neighbor});
  }
  return wire;
}

std::uint64_t HostNetwork::bytes_from_other_hosts() {
  return number_after(firewall_.run(fmt::format("list chain ip {} input", table_)), " bytes");
}

// The receiver's host drops a way's packets.
void HostNetwork::silence(const Ways& ways, bool silent) {
  Ways within;
  std::string bgp;
  std::string bfd;
  for (const WayIndex way : ways) {
    const RouterIndex from = scenario_.sender_of(way);
    const RouterIndex to = scenario_.receiver_of(way);
    if (conditions_.host_of(to) != own_) continue;
    if (conditions_.host_of(from) == own_) {
      within.push_back(way);
      continue;
    }
    for (const RouterIndex end : {from, to}) {
      bgp += element(listeners_.at({session_of(way), end})) + ",";
    }
    bfd += fmt::format("{} . {},", element({address_of(from), bfd_port(from)}),
                       element({address_of(to), bfd_port(to)}));
  }
  loopback_.silence(within, silent);
  if (bgp.empty()) return;
  firewall_.run(fmt::format("{0} element ip {1} bgp {{ {2} }}; {0} element ip {1} bfd {{ {3} }}",
                            silent ? "add" : "delete", table_, bgp, bfd));
}

UnixTime HostNetwork::reset(const Sessions& sessions) {
  std::set<Endpoint> listeners;
  for (const SessionIndex session : with_own_ends(sessions, 1)) {
    listeners.insert(listeners_.at({session, scenario_.sessions[session].a}));
    listeners.insert(listeners_.at({session, scenario_.sessions[session].b}));
  }
  const UnixTime began = reset_connections([&](const Endpoint& local, const Endpoint& remote) {
    return listeners.contains(local) || listeners.contains(remote);
  });
  loopback_.reset(with_own_ends(sessions, 2));
  return began;
}

void HostNetwork::limit_rate(SessionIndex /*session*/, RouterIndex /*sender*/,
                             std::uint64_t /*bytes_per_second*/) {
  throw std::logic_error{"the constructor refuses slow links"};
}

Sessions HostNetwork::with_own_ends(const Sessions& sessions, int ends) const {
  Sessions chosen = sessions;
  std::erase_if(chosen, [&](SessionIndex session) {
    const auto [a, b] = scenario_.sessions[session];
    return std::ranges::count(std::array{conditions_.host_of(a), conditions_.host_of(b)}, own_) !=
           ends;
  });
  return chosen;
}

Address resolve_host(const std::string& name) {
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    refuse("host {:?} has no IPv4 address: {}", name, gai_strerror(error));
  }
  const Address address = endpoint_of(*found->ai_addr).address;
  freeaddrinfo(found);
  return address;
}

}  // namespace kestrel::lab
