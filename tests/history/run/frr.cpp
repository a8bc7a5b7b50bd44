#include "run/frr.hpp"

#include <fmt/format.h>

#include "run/network.hpp"

namespace history {
namespace {

constexpr const char* frr_rules = R"(log stdout
route-map own permit 1
 set local-preference 400
route-map customer permit 1
 set local-preference 300
route-map peer permit 1
 set local-preference 200
route-map route-server permit 1
 set local-preference 200
route-map provider permit 1
 set local-preference 100
route-map internal permit 1
)";

const char* own_role_towards(Relation neighbor) {
  if (neighbor == Relation::customer) return "provider";
  if (neighbor == Relation::provider) return "customer";
  return neighbor == Relation::peer ? "peer" : "rs-client";
}

std::string export_rules_of(const Link& link, const Settings& settings) {
  const std::string next_hop = settings.fib
                                   ? ipv6_address_of(link.session, link.side)
                                   : "::ffff:" + dotted(address_of(link.session, link.side));
  const auto permit = [&](int preference) {
    return fmt::format("route-map s{} permit {}\n set ipv6 next-hop global {}\n", link.session,
                       preference, next_hop);
  };
  if (link.relation == Relation::internal || link.is_downstream()) return permit(1);
  return permit(300) + " match local-preference 300\n" + permit(400) +
         " match local-preference 400\n";
}

std::string frr_session_of(const Link& link, const Settings& settings) {
  const std::string neighbor = "neighbor " + dotted(address_of(link.session, other(link.side)));
  std::string text = fmt::format(
      " {0} remote-as {1}\n {0} port {2}\n {0} update-source {3}\n {0} timers {4} {5}\n"
      " {0} timers connect 2\n",
      neighbor, link.neighbor_asn, bgp_relay_port, dotted(address_of(link.session, link.side)),
      settings.hold_seconds / 3, settings.hold_seconds);
  if (link.relation != Relation::internal) {
    text += fmt::format(" {0} ebgp-multihop\n {0} local-role {1}\n", neighbor,
                        own_role_towards(link.relation));
  }
  // Without soft reconfiguration it asks for a refresh 5 s after its start, which looks like
  // repeats.
  for (const int version : {4, 6}) {
    text += fmt::format(
        " address-family ipv{1} unicast\n  {0} activate\n  {0} next-hop-self\n"
        "  {0} soft-reconfiguration inbound\n"
        "  {0} route-map {2} in\n  {0} route-map s{3} out\n exit-address-family\n",
        neighbor, version, name_of(link.relation), link.session);
  }
  return text;
}

}  // namespace

std::string frr_configuration_of(const Scenario& scenario, const Settings& settings,
                                 RouterId router) {
  const Router& self = scenario.routers[router];
  std::string text = fmt::format("! {}\n{}", self.name, frr_rules);
  for (const Link& link : self.links) text += export_rules_of(link, settings);
  text += fmt::format(
      "router bgp {}\n bgp router-id {}\n bgp log-neighbor-changes\n no bgp network import-check\n"
      " bgp graceful-restart-disable\n",
      self.asn, dotted(bgp_identifier(router)));
  for (const Link& link : self.links) text += frr_session_of(link, settings);
  for (const int version : {4, 6}) {
    text += fmt::format(" address-family ipv{} unicast\n", version);
    for (const Origination& one : scenario.members[self.member].originations) {
      const std::string prefix = scenario.prefixes.text(one.prefix);
      if (prefix.contains(':') == (version == 6))
        text += fmt::format("  network {} route-map own\n", prefix);
    }
    text += " exit-address-family\n";
  }
  return text;
}

// A killed bgpd leaves a folder in /var/tmp, so it gets its own.
std::string frr_command_of(const Router& self, const std::filesystem::path& configuration) {
  std::string command = fmt::format(
      "mount -t tmpfs tmp /var/tmp && exec /usr/lib/frr/bgpd --skip_runas --no_zebra "
      "--config_file '{}' --pid_file /var/tmp/pid --vty_socket /var/tmp --vty_port 0 --bgp_port {}",
      configuration.string(), bgp_port);
  for (const Link& link : self.links)
    command += " --listenon " + dotted(address_of(link.session, link.side));
  return command;
}

}  // namespace history
