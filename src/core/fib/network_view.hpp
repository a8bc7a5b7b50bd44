#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/base/time.hpp"
#include "core/fib/forwarding_switches.hpp"
#include "core/fib/requests.hpp"

namespace kestrel {

struct Interface {
  unsigned index = 0;
  std::string name;
  bool up = false;       // by the operator's wish
  bool carrier = false;  // and able to carry packets
  std::vector<std::string> other_names{};
  bool resolves_addresses = true;  // by ARP and NDP, unlike a tunnel
  bool is_dormant = false;  // as during 802.1X authentication. It may carry packets all the same
  std::uint32_t vrf_table = 0;  // if it is a VRF, or in one
};

inline constexpr unsigned loopback_index = 1;

struct LinkAddress {
  // As a next hop, the best first.
  enum class Fitness : std::uint8_t { good, fading, tentative };

  Address local;
  Prefix subnet;
  unsigned interface = 0;
  Fitness fitness = Fitness::good;
  bool has_host_scope = false;  // as 127.0.0.1 has. It is answered for, but puts us on no link
  std::uint32_t created = 0;    // in hundredths of a second since the host started
  bool is_secondary = false;    // in IPv4, a further one of its subnet

  auto operator<=>(const LinkAddress&) const = default;
};

inline constexpr std::uint32_t main_table = 254;
// Where Linux keeps our own, broadcast and anycast addresses. None of them is a router's.
inline constexpr std::uint32_t local_table = 255;

// One path of a kernel route that is not ours. Ordered as the kernel would prefer them.
struct OtherRoute {
  Prefix prefix;
  std::uint32_t table = main_table;
  std::uint32_t metric = 0;
  std::int64_t rank = 0;  // among the routes of one metric. The paths of a route share it
  bool forwards = true;   // false for a blackhole and its like
  NexthopId nexthop{};    // if set, it stands for `gateway`
  Gateway gateway;        // without an address if the prefix is on the link
  std::uint8_t protocol = 0;
  bool discards = false;  // a blackhole, and not its like
  Address source;         // Linux removes an IPv4 route along with it
  bool is_local = false;  // the host itself answers for its addresses
  bool throws = false;    // Linux goes on to its next rule
  bool is_dead = false;   // Linux has given this path up, or it has expired, and Linux uses others
  bool outlives_shutdown = false;  // of its link, as an IPv4 route with host scope does
  PathMetrics path_metrics{};

  auto operator<=>(const OtherRoute&) const = default;
};

// An `ip rule`.
struct RoutingRule {
  enum class Action : std::uint8_t { look_up, jump, refuse };

  Prefix to;
  bool is_inverted = false;
  std::uint32_t priority = 0;
  Action action = Action::look_up;
  std::uint32_t target = main_table;  // a table, or the priority to jump to
  unsigned shortest = 0;              // shorter routes are suppressed
  bool is_selective = false;  // it asks for more than a destination, such as a source or a mark
};

struct OtherNexthop {
  Gateway gateway;
  std::vector<NexthopId> members;  // of a group
  bool discards = false;
};

// The neighbor that gave a next hop.
struct Sender {
  Address address;
  unsigned link = 0;  // of its session, if there is no router in between
  bool is_internal = false;
  bool is_tied_to_link = false;  // by its `interface`, since other links may have its subnet too
  bool forwards = false;         // the packets of its routes, unlike a route server or a reflector
};

enum class RpFilter : std::uint8_t { off, strict, loose };
enum class Defaults : bool { ignored, used };

// The host's links, addresses and other routes, kept so that no question waits for the kernel.
class NetworkView {
 public:
  struct Match {
    Prefix prefix;
    Gateway gateway;  // the address itself, if it is on the link
    std::uint32_t metric = 0;
    std::uint32_t table = 0;
    Address source;
    PathMetrics path_metrics{};
  };

  // Where a new route goes among those of its metric.
  enum class Place : std::uint8_t { alone, first, last, instead };
  // When Linux consults a route of another table, compared with our own.
  enum class Turn : std::uint8_t { earlier, later, unrelated };
  // Asks Linux for the paths of its route to an address. There are none if it has no way there, and
  // there is no answer if the route is ours.
  using Question = std::function<std::optional<std::vector<OtherRoute>>(const Address&)>;
  static constexpr unsigned all_links = ~0U;

  NetworkView() = default;
  explicit NetworkView(std::uint32_t own_table) : own_table_{own_table} {}

  void set_link(const Interface& link);
  void remove_link(unsigned index);
  void add_address(const LinkAddress& address);
  void remove_address(const LinkAddress& address);
  // These take the paths of one route. They return false if its metric has several routes, since
  // Linux tells those apart by more than is known here.
  bool add_route(std::span<const OtherRoute> paths, Place place);
  bool remove_route(std::span<const OtherRoute> paths);
  void add_route(const OtherRoute& route) { add_route({&route, 1}, Place::last); }
  // In order, and before the routes. A selective one counts only as a way into our own table, or
  // into one behind it.
  void add_rule(const RoutingRule& rule);
  [[nodiscard]] bool heeds(const RoutingRule& rule) const;
  // The setting `ignore_routes_with_linkdown`. Returns whether that is news.
  bool set_skips_dead_routes(Family family, unsigned interface, bool skips);
  void set_rp_filter(unsigned interface, RpFilter mode) { rp_filters_[interface] = mode; }
  ForwardingSwitches& forwarding() { return forwarding_; }
  [[nodiscard]] const ForwardingSwitches& forwarding() const { return forwarding_; }
  // Puts first, among the routes of one metric, the one that Linux picks for a contested prefix.
  void settle_contest(const Prefix& prefix, const Question& ask);
  void set_nexthop(NexthopId id, OtherNexthop nexthop) { nexthops_[id] = std::move(nexthop); }
  void remove_nexthop(NexthopId id);
  // An IPv6 route expires, and is renewed, without a notification.
  void note_expiry(Instant when) { next_expiry_ = std::min(next_expiry_, when); }
  void note_lifetime(std::uint8_t protocol) { expiring_protocols_.insert(protocol); }
  void take_links_from(NetworkView other);   // and the addresses
  void take_routes_from(NetworkView other);  // and the nexthops, rules and settings
  void copy_routes_from(const NetworkView& other, const Prefix& prefix);

  [[nodiscard]] const std::set<LinkAddress>& addresses() const { return addresses_; }
  // Those with host scope, which addresses() leaves out.
  [[nodiscard]] const std::set<LinkAddress>& host_addresses() const { return host_addresses_; }
  [[nodiscard]] const std::set<OtherRoute>& routes() const { return routes_; }
  [[nodiscard]] Instant next_expiry() const { return next_expiry_; }
  // Those of the routes that have a lifetime.
  [[nodiscard]] const std::set<std::uint8_t>& expiring_protocols() const {
    return expiring_protocols_;
  }
  [[nodiscard]] bool has_path(const OtherRoute& path) const;
  [[nodiscard]] bool has_discarding_nexthop() const;
  // The main and local tables, our own, and those that the rules name.
  [[nodiscard]] std::set<std::uint32_t> tables() const;
  [[nodiscard]] bool reads_table(std::uint32_t table) const;
  [[nodiscard]] bool is_main_or_own(std::uint32_t table) const {
    return table == main_table || table == own_table_;
  }
  // Whether a rule for our table would take its halves, but not the prefix itself.
  [[nodiscard]] bool suppresses_only_whole(const Prefix& prefix) const;
  // For packets to `part` of the route's prefix, since a rule may be narrower than the route.
  [[nodiscard]] Turn turn_of(const OtherRoute& route, const Prefix& part) const;
  [[nodiscard]] std::vector<Prefix> parts_in_turn(const OtherRoute& route, Turn turn) const;
  // At most so many parts of it that the host reaches by a table after ours, defaults aside.
  [[nodiscard]] std::set<Prefix> parts_behind_ours(const Prefix& prefix, std::size_t most) const;
  // The IPv6 prefixes for which Linux goes by more than a listing shows: by a router preference, or
  // by where the other paths of a dead one were added.
  [[nodiscard]] std::set<Prefix> contested_prefixes() const;
  // The routes that Linux would pick for their prefix in their table, though they have no carrier.
  [[nodiscard]] std::vector<OtherRoute> dead_routes_in_use() const;
  // Whether a route within it forwards, which Linux consults only if our own table has no answer.
  // Narrower ones that prefixes_behind_ours() names count only for a default.
  [[nodiscard]] bool has_route_behind_ours(const Prefix& prefix) const;
  // Those of the tables after ours, defaults aside. None if they are many.
  [[nodiscard]] std::vector<Prefix> prefixes_behind_ours() const;
  [[nodiscard]] unsigned longest_cover_in_own_table(const Prefix& prefix) const;  // or 0
  [[nodiscard]] bool may_have_routes_behind_ours() const { return !behind_ours_.empty(); }
  [[nodiscard]] std::optional<Gateway> live_gateway(const OtherRoute& route) const;
  [[nodiscard]] std::optional<Gateway> default_gateway(Family family) const;  // in the main table
  // It forwards, over a link that works.
  [[nodiscard]] bool is_live(const OtherRoute& route) const {
    return route.forwards && live_gateway(route);
  }
  // By a route for exactly this prefix, in the main table or our own.
  [[nodiscard]] bool forwards(const Prefix& prefix) const;
  // For all of it, by a local route other than the default, on a link that works.
  [[nodiscard]] bool answers_for(const Prefix& prefix) const;
  // Only by a route for that one address. A next hop that is left with an aggregate's discard route
  // is dead, and its routes must give way.
  [[nodiscard]] bool discards(const Address& address) const;
  // The host has no route of any kind for it, other than one that is like a default.
  [[nodiscard]] bool is_unknown(const Address& address) const;
  [[nodiscard]] bool has_address(const Address& address) const;
  [[nodiscard]] bool is_in_own_subnet(const Address& address) const;  // even without carrier
  [[nodiscard]] bool can_send_from(const Address& address) const;
  [[nodiscard]] bool has_address_of(Family family, unsigned interface) const;
  // Whether packets for its subnet can go straight onto its link.
  [[nodiscard]] bool is_connected(const LinkAddress& address) const;
  [[nodiscard]] const std::map<unsigned, Interface>& links() const { return links_; }
  [[nodiscard]] std::string name_of(unsigned interface) const;
  [[nodiscard]] std::vector<std::string> other_names_of(unsigned interface) const;
  [[nodiscard]] unsigned index_of(const std::string& name) const;  // by any of them, or 0
  [[nodiscard]] bool is_up(unsigned interface) const;
  [[nodiscard]] bool has_carrier(unsigned interface) const;
  [[nodiscard]] bool is_dormant(unsigned interface) const;
  [[nodiscard]] RpFilter rp_filter(unsigned interface) const;
  // Whether a multipath route has had a path on it since the routes were listed.
  [[nodiscard]] bool may_be_in_multipath(unsigned interface) const {
    return links_in_multipath_.contains(interface);
  }
  [[nodiscard]] bool resolves_addresses(unsigned interface) const;
  [[nodiscard]] std::vector<unsigned> links_with_carrier() const;
  [[nodiscard]] bool has_route(const Prefix& prefix, std::uint32_t table,
                               std::uint32_t metric) const;
  // Where to send packets for a BGP next hop.
  [[nodiscard]] std::optional<Gateway> resolve(const Address& next_hop,
                                               const std::optional<Address>& link_local,
                                               const Sender& sender, Defaults defaults) const;
  // By its link-local address alone. `routed_link` is that of the route to the global one, or 0.
  [[nodiscard]] std::optional<Gateway> resolve_link_local(const Address& next_hop,
                                                          const std::optional<Address>& link_local,
                                                          const Sender& sender,
                                                          unsigned routed_link) const;
  // Of several routes for one prefix, one on `preferred_link` wins.
  [[nodiscard]] std::optional<Match> route_to(const Address& address, Defaults defaults,
                                              unsigned preferred_link = 0) const;
  // The longest for all of it. The gateway has no address if it is on the link.
  [[nodiscard]] std::optional<Match> route_over(const Prefix& target, Defaults defaults,
                                                unsigned preferred_link = 0) const;
  [[nodiscard]] Exemption copy_of(const Match& way) const;
  // For a rule just ahead of the first that names our table. None if there is no such place.
  [[nodiscard]] std::optional<std::uint32_t> priority_ahead_of_ours(Family family) const;
  // Until its first IPv4 rule, Linux searches the local and main tables as one. After it, a local
  // route for a whole block takes the packets of all longer routes too, until the next boot.
  [[nodiscard]] bool would_a_rule_move_packets(Family family) const;

 private:
  using Routes = std::ranges::subrange<std::set<OtherRoute>::const_iterator>;
  using Answers = std::map<Address, std::vector<OtherRoute>>;

  [[nodiscard]] Routes routes_for(const Prefix& prefix) const;
  [[nodiscard]] Routes routes_at(const Prefix& prefix, std::uint32_t table,
                                 std::uint32_t metric) const;
  void erase_route(const OtherRoute& path);           // with its other paths
  void put_first(std::span<const OtherRoute> paths);  // of a route that may be unknown so far
  [[nodiscard]] std::vector<Address> probes_for(const Prefix& prefix) const;
  void infer_first(const Prefix& prefix, std::uint32_t table, const Answers& answers);
  void index_route(const OtherRoute& route);
  void find_routes_on_dead_links();
  void note_if_on_dead_link(const OtherRoute& route);
  [[nodiscard]] bool is_behind_ours(const OtherRoute& route) const;
  [[nodiscard]] bool is_dead_but_used(const OtherRoute& route) const;
  [[nodiscard]] bool is_named_by_rule(Family family, std::uint32_t table) const;
  [[nodiscard]] std::vector<RoutingRule> rules_for(const Prefix& prefix) const;
  [[nodiscard]] const OtherRoute* look_up(const Prefix& target, Defaults defaults,
                                          unsigned preferred_link) const;
  [[nodiscard]] const OtherRoute* dead_end_at(const OtherRoute& route) const;
  [[nodiscard]] const OtherRoute* pick(const Prefix& prefix, std::uint32_t table,
                                       unsigned preferred_link) const;
  void erase_address(const LinkAddress& address);
  [[nodiscard]] std::optional<Gateway> live_gateway(NexthopId id) const;

  std::map<unsigned, Interface> links_;
  std::set<LinkAddress> addresses_;
  std::set<LinkAddress> host_addresses_;
  std::set<OtherRoute> routes_;
  std::map<NexthopId, OtherNexthop> nexthops_;
  std::uint32_t own_table_ = main_table;
  PerFamily<std::vector<RoutingRule>> rules_;
  std::set<std::pair<Family, unsigned>> skipping_dead_routes_;
  std::map<unsigned, RpFilter> rp_filters_;
  ForwardingSwitches forwarding_;
  Instant next_expiry_ = never;
  std::set<std::uint8_t> expiring_protocols_;
  // These spare scans of all routes, and may say too much.
  std::set<Prefix> on_dead_links_;
  std::set<Prefix> behind_ours_;
  std::set<Prefix> local_blocks_;
  std::set<Prefix> with_several_paths_;
  std::set<unsigned> links_in_multipath_;
};

}  // namespace kestrel
