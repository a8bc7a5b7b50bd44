#pragma once

#include <map>
#include <optional>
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
  Address local;
  Prefix subnet;
  unsigned interface = 0;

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

  auto operator<=>(const OtherRoute&) const = default;
};

struct OtherNexthop {
  Gateway gateway;
  std::vector<NexthopId> members;  // of a group
};

// The host's links, addresses and other routes, kept so that no question waits for the kernel.
class NetworkView {
 public:
  void set_link(const Interface& link);
  void remove_link(unsigned index);
  void add_address(const LinkAddress& address) { addresses_.insert(address); }
  void remove_address(const LinkAddress& address) { addresses_.erase(address); }
  void add_route(const OtherRoute& route) { routes_.insert(route); }
  void remove_route(const OtherRoute& route) { routes_.erase(route); }
  void remove_routes(const Prefix& prefix, std::uint32_t table, std::uint32_t metric);
  void set_nexthop(NexthopId id, OtherNexthop nexthop) { nexthops_[id] = std::move(nexthop); }
  void remove_nexthop(NexthopId id);

  [[nodiscard]] const std::set<LinkAddress>& addresses() const { return addresses_; }
  [[nodiscard]] bool has_address(const Address& address) const;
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
                                               unsigned link) const;

 private:
  [[nodiscard]] std::optional<Gateway> route_to(const Address& address) const;
  [[nodiscard]] std::optional<Gateway> live_gateway(const OtherRoute& route) const;
  [[nodiscard]] std::optional<Gateway> live_gateway(NexthopId id) const;

  std::map<unsigned, Interface> links_;
  std::set<LinkAddress> addresses_;
  std::set<OtherRoute> routes_;
  std::map<NexthopId, OtherNexthop> nexthops_;
};

}  // namespace kestrel
