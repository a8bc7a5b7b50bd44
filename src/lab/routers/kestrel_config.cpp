#include "lab/routers/kestrel_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace kestrel::lab {
namespace {

// The policies "in" and "out", where the router has rules for them.
std::string policies(const Router& router) {
  std::string text;
  for (const Rule& rule : router.rejections) {
    text += fmt::format("\n[[policy.in]]\nif.community = \"{}\"\nthen = \"reject\"\n",
                        community_text(rule.community));
  }
  for (const Community tag : router.tags) {
    text += fmt::format("\n[[policy.in]]\nadd_communities = \"{}\"\n", community_text(tag));
  }
  for (const Rule& rule : router.prependings) {
    text += fmt::format("\n[[policy.out]]\nif.community = \"{}\"\nprepend = {}\n",
                        community_text(rule.community), rule.count);
  }
  return text;
}

std::string neighbor(const Setup& setup, const Router& router, const Link& link, const Wire& wire) {
  const Router& other = setup.scenario.routers[link.neighbor];
  std::string text = fmt::format(
      "\n[[neighbor]]\nname = \"{}\"\naddress = \"{}\"\nport = {}\nlocal_address = \"{}\"\n"
      "asn = {}\nid = \"{}\"\n",
      other.name, to_string(wire.dial.address), wire.dial.port, to_string(wire.listen.address),
      std::to_underlying(other.asn), to_string(router_id(link.neighbor)));
  if (link.relationship != Relationship::internal) {
    text += fmt::format("relationship = \"{}\"\n", to_string(link.relationship));
    if (router.has_import_rules()) text += "import = \"in\"\n";
    if (!router.prependings.empty()) text += "export = \"out\"\n";
  } else if (setup.runs_bird(link.neighbor)) {
    // The lab's BIRDs mark routes as a Kestrel does, but only a Kestrel is believed unasked.
    text += fmt::format("ours = {{ community = \"{}:1:1\" }}\n", std::to_underlying(other.asn));
  }
  if (setup.bfd) text += "bfd = true\n";
  if (wire.neighbor_bfd_port != 0) text += fmt::format("bfd_port = {}\n", wire.neighbor_bfd_port);
  return text;
}

// No router can have its name.
std::string feeder(const Endpoint& endpoint) {
  return fmt::format(R"(
[[neighbor]]
name = "<feeder>"
address = "{}"
port = {}
asn = {}
relationship = "customer"
hold_time = 0
bfd = false
export = [{{ then = "reject" }}]
)",
                     to_string(endpoint.address), endpoint.port, std::to_underlying(feeder_asn));
}

}  // namespace

std::string kestrel_config(const Setup& setup, RouterIndex router,
                           const std::string& originations) {
  const Router& own = setup.scenario.routers[router];
  // The oracle treats a customer's default route as any other.
  const bool accepts_default = std::ranges::any_of(all_families, [&](Family family) {
    return setup.scenario.prefix_indexes.contains(Prefix::default_route(family));
  });
  const std::string from_below = accepts_default ? "accept_default_route = true\n" : "";
  // Paths that lead beyond the members may have more origins than a customer may send by default.
  const std::string limit = setup.scenario.tails.size() > 1 ? "max_prefixes = 16000000\n" : "";
  std::set<std::string> listen;
  std::string neighbors;
  for (const Link& link : own.links) {
    const Wire wire = setup.network.wire(router, link);
    listen.insert(fmt::format("{:?}", to_string(wire.listen)));
    neighbors += neighbor(setup, own, link, wire);
    if (link.relationship == Relationship::customer || link.relationship == Relationship::peer)
      neighbors += from_below;
    if (link.relationship == Relationship::customer) neighbors += limit;
  }
  if (setup.feeders.contains(router)) {
    neighbors += feeder(setup.feeders.at(router)) + from_below + limit;
  }
  std::string text = fmt::format(
      "[router]\nasn = {}\nid = \"{}\"\nlisten = [{}]\ncontrol = \"{}.sock\"\nhold_time = {}\n"
      "originate_file = \"{}\"\n",
      std::to_underlying(own.asn), to_string(router_id(router)), fmt::join(listen, ","), own.name,
      setup.hold_seconds, originations);
  if (const auto port = setup.network.bfd_port(router); port != 0) {
    text += fmt::format("bfd_port = {}\n", port);
  }
  if (setup.plain || own.is_plain) text += "route_groups = false\n";
  return text + neighbors + policies(own) + (setup.network.forwards() ? "\n[fib]\n" : "");
}

}  // namespace kestrel::lab
