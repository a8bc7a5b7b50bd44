#include "run/bird.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "run/configuration.hpp"
#include "run/network.hpp"

namespace history {
namespace {

// Next hops resolve in empty tables, so that all are equally far away.
constexpr const char* bird_rules = R"(
log stderr all;
ipv4 table igp4;
ipv6 table igp6;
protocol device {}
function take(int value) {
  bgp_local_pref = value;
  return true;
}
function is_for_all() { return source = RTS_STATIC || bgp_local_pref >= 300; }
filter to_inside {
  if source = RTS_STATIC then bgp_local_pref = 400;
  accept;
}
)";

std::string session_of(const Link& link, const Settings& settings) {
  std::string role;
  std::string filters = "import all; export filter to_inside;";
  const auto go_outside = [&](const char* own_role, int preference, const char* exported) {
    role = fmt::format("local role {};", own_role);
    filters = fmt::format("import where take({}); export where {};", preference, exported);
  };
  if (link.relation == Relation::customer) go_outside("provider", 300, "true");
  if (link.relation == Relation::peer) go_outside("peer", 200, "is_for_all()");
  if (link.relation == Relation::route_server) go_outside("rs_client", 200, "is_for_all()");
  if (link.relation == Relation::provider) go_outside("customer", 100, "is_for_all()");
  const std::string ipv6_next_hop =
      settings.fib ? "address " + ipv6_address_of(link.session, link.side) : "self";
  return fmt::format(R"(
protocol bgp s{0} {{
  local {1} port {2} as {3};
  neighbor {4} port {5} as {6};
  multihop; strict bind on; graceful restart off; hold time {7}; {8}
  connect delay time 1; connect retry time 2; error wait time 1, 1;
  ipv4 {{ next hop self; igp table igp4; {9} }};
  ipv6 {{ next hop {10}; extended next hop on; igp table igp4; igp table igp6; {9} }};
}}
)",
                     link.session, dotted(address_of(link.session, link.side)), bgp_port,
                     link.own_asn, dotted(address_of(link.session, other(link.side))),
                     bgp_relay_port, link.neighbor_asn, settings.hold_seconds, role, filters,
                     ipv6_next_hop);
}

}  // namespace

std::string bird_configuration_of(const Scenario& scenario, const Settings& settings,
                                  RouterId router) {
  const Router& self = scenario.routers[router];
  std::string text =
      fmt::format("# {}\nrouter id {};{}include \"{}\";\n", self.name,
                  dotted(bgp_identifier(router)), bird_rules, originations_file(self.asn));
  for (const Link& link : self.links) text += session_of(link, settings);
  return text;
}

std::string bird_originations_of(const Scenario& scenario, MemberId member,
                                 const std::vector<bool>& withdrawn) {
  std::string ipv4;
  std::string ipv6;
  for (std::size_t index = 0; const Origination& one : scenario.members[member].originations) {
    if (withdrawn[index++]) continue;
    const std::string prefix = scenario.prefixes.text(one.prefix);
    std::string& routes = prefix.contains(':') ? ipv6 : ipv4;
    routes += fmt::format("route {} blackhole {{", prefix);
    for (std::string community : one.communities) {
      const bool is_large = std::ranges::count(community, ':') == 2;
      std::ranges::replace(community, ':', ',');
      routes += fmt::format(" bgp_{}community.add(({}));", is_large ? "large_" : "", community);
    }
    routes += " };\n";
  }
  return fmt::format("protocol static own4 {{ ipv4;\n{}}}\nprotocol static own6 {{ ipv6;\n{}}}\n",
                     ipv4, ipv6);
}

}  // namespace history
