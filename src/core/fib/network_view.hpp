#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "core/fib/requests.hpp"

namespace kestrel {

struct Interface {
  unsigned index = 0;
  std::string name;
  bool up = false;       // by the operator's wish
  bool carrier = false;  // and able to carry packets
};

struct LinkAddress {
  // As a next hop, the best first.
  enum class Fitness : std::uint8_t { good, fading, tentative };

  Address local;
  Prefix subnet;
  unsigned interface = 0;
  Fitness fitness = Fitness::good;
  bool has_host_scope = false;  // as 127.0.0.1 has. It is answered for, but puts us on no link

  auto operator<=>(const LinkAddress&) const = default;
};

// One path of a kernel route that is not ours. Ordered as the kernel would prefer them.
struct OtherRoute {
  Prefix prefix;
  std::uint32_t table = 0;
  std::uint32_t metric = 0;
  bool forwards = true;  // false for a blackhole and its like
  NexthopId nexthop{};   // if set, it stands for `gateway`
  Gateway gateway;       // without an address if the prefix is on the link
  std::uint8_t protocol = 0;
  bool discards = false;  // a blackhole, and not its like
  Address source;         // an IPv4 route's, with which Linux removes it
  bool is_local = false;  // the host itself answers for its addresses

  auto operator<=>(const OtherRoute&) const = default;
};

struct OtherNexthop {
  Gateway gateway;
  std::vector<NexthopId> members;  // of a group
};

// Where Linux keeps our own, broadcast and anycast addresses. None of them is a router's.
inline constexpr std::uint32_t local_table = 255;

enum class Defaults : bool { ignored, used };

// The host's links, addresses and other routes, kept so that no question waits for the kernel.
class NetworkView {
 public:
  struct Match {
    Prefix prefix;
    Gateway gateway;  // the address itself, if it is on the link
    std::uint32_t metric = 0;
  };

  void set_link(const Interface& link);
  void remove_link(unsigned index);
  void add_address(const LinkAddress& address);
  void remove_address(const LinkAddress& address);
  void add_route(const OtherRoute& route) { routes_.insert(route); }
  void remove_route(const OtherRoute& route) { routes_.erase(route); }
  void remove_routes(const Prefix& prefix, std::uint32_t table, std::uint32_t metric);
  void set_nexthop(NexthopId id, OtherNexthop nexthop) { nexthops_[id] = std::move(nexthop); }
  void remove_nexthop(NexthopId id);
  void take_links_from(NetworkView other);   // and the addresses
  void take_routes_from(NetworkView other);  // and the nexthops

  [[nodiscard]] const std::set<LinkAddress>& addresses() const { return addresses_; }
  // Those with host scope, which addresses() leaves out.
  [[nodiscard]] const std::set<LinkAddress>& host_addresses() const { return host_addresses_; }
  [[nodiscard]] const std::set<OtherRoute>& routes() const { return routes_; }
  // It forwards, over a link that works.
  [[nodiscard]] bool is_live(const OtherRoute& route) const {
    return route.forwards && live_gateway(route);
  }
  // By a route for exactly this prefix.
  [[nodiscard]] bool forwards(const Prefix& prefix) const;
  // For all of it, by a local route other than the default, on a link that works.
  [[nodiscard]] bool answers_for(const Prefix& prefix) const;
  // Only by a route for that one address. A next hop that is left with an aggregate's discard route
  // is dead, and its routes must give way.
  [[nodiscard]] bool discards(const Address& address) const;
  [[nodiscard]] bool has_address(const Address& address) const;
  [[nodiscard]] bool can_send_from(const Address& address) const;
  [[nodiscard]] bool has_ipv4_address(unsigned interface) const;
  // Whether packets for its subnet can go straight onto its link.
  [[nodiscard]] bool is_connected(const LinkAddress& address) const;
  [[nodiscard]] std::string name_of(unsigned interface) const;
  [[nodiscard]] bool is_up(unsigned interface) const;
  [[nodiscard]] bool has_carrier(unsigned interface) const;
  [[nodiscard]] std::vector<unsigned> links_with_carrier() const;
  [[nodiscard]] bool has_route(const Prefix& prefix, std::uint32_t table,
                               std::uint32_t metric) const;
  // The link that a neighbor is directly connected to, or 0. A configured name settles it.
  [[nodiscard]] unsigned link_of(const Address& neighbor, const std::string& name) const;
  // Where to send packets for a BGP next hop. `link` is the one that its neighbor is on, if any.
  [[nodiscard]] std::optional<Gateway> resolve(const Address& next_hop,
                                               const std::optional<Address>& link_local,
                                               unsigned link, Defaults defaults) const;
  [[nodiscard]] std::optional<Match> route_to(const Address& address, Defaults defaults) const;

 private:
  [[nodiscard]] std::ranges::subrange<std::set<OtherRoute>::const_iterator> routes_for(
      const Prefix& prefix) const;
  void erase_address(LinkAddress address);
  [[nodiscard]] std::optional<Gateway> live_gateway(const OtherRoute& route) const;
  [[nodiscard]] std::optional<Gateway> live_gateway(NexthopId id) const;

  std::map<unsigned, Interface> links_;
  std::set<LinkAddress> addresses_;
  std::set<LinkAddress> host_addresses_;
  std::set<OtherRoute> routes_;
  std::map<NexthopId, OtherNexthop> nexthops_;
};

}  // namespace kestrel
