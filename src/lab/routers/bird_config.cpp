#include "lab/routers/bird_config.hpp"

#include <fmt/format.h>

#include "lab/support/text.hpp"

namespace kestrel::lab {
namespace {

constexpr std::string_view bird_rules = R"(
# Next hops resolve in these empty tables, so that all are equally far away.
ipv4 table igp4;
ipv6 table igp6;
protocol device { scan time 86400; }

function from_outside(int value; bool is_customer) {
  bgp_local_pref = value;
  if defined(bgp_large_community) then bgp_large_community.delete((OWN, 1, 1));
  if is_customer then bgp_large_community.add((OWN, 1, 1));
  return true;
}
function to_outside(int receiver; bool is_customer) {
  if source = RTS_STATIC && net.len = 0 && !is_customer then return false;
  if source = RTS_STATIC then return bgp_community !~ [(65535, 65281..65283)];
  if receiver ~ bgp_path then return false;
  if (OWN, 1, 1) ~ bgp_large_community then {
    bgp_large_community.delete((OWN, 1, 1));
    return true;
  }
  return is_customer || bgp_path.len = 0;
}
filter to_inside {
  if source = RTS_STATIC then {
    bgp_local_pref = 400;
    bgp_large_community.add((OWN, 1, 1));
  }
  accept;
}
)";

// A kernel protocol that exports nothing still counts the changes of best route that it is offered.
// A table can have only one, so the one that fills the kernel's main table counts too. It leaves
// out the member's own prefixes, which the host has already.
constexpr int main_kernel_table = 254;

std::string counter(std::string_view name, int version, std::string_view table, int kernel_table) {
  return fmt::format(
      "protocol kernel count_{0}{1} {{ kernel table {3}; scan time 86400; "
      "ipv{1} {{ table {2}{1}; import none; export {4}; }}; }}\n",
      name, version, table, kernel_table,
      kernel_table == main_kernel_table ? "where source != RTS_STATIC" : "none");
}

// The churning prefixes are copied to a second table, and its changes are subtracted.
std::string counters(const Setup& setup, Family family) {
  const int version = family == Family::ipv4 ? 4 : 6;
  std::vector<std::string> churning;
  for (const Prefix& prefix : setup.churning) {
    if (prefix.family() == family) churning.push_back(to_string(prefix));
  }
  std::string text =
      counter("all", version, "master", setup.network.forwards() ? main_kernel_table : 100);
  if (churning.empty()) return text;
  return text +
         fmt::format(
             "ipv{0} table churn{0};\nprotocol pipe {{ table master{0}; peer table churn{0}; "
             "import none; export where net ~ [{1}]; }}\n",
             version, fmt::join(churning, ",")) +
         counter("churn", version, "churn", 101);
}

std::string pair(Community community) {
  return fmt::format("({})", fmt::join(split(community_text(community), ":"), ","));
}

std::string bird_policies(const Router& router) {
  std::string text = "function policy_in() {\n";
  for (const Rule& rule : router.rejections) {
    text += fmt::format("  if {} ~ bgp_community then return false;\n", pair(rule.community));
  }
  for (const Community tag : router.tags)
    text += fmt::format("  bgp_community.add({});\n", pair(tag));
  text += "  return true;\n}\nfunction policy_out() {\n";
  for (const Rule& rule : router.prependings) {
    for (unsigned copy = 0; copy < rule.count; ++copy) {
      text += fmt::format("  if {} ~ bgp_community then bgp_path.prepend(OWN);\n",
                          pair(rule.community));
    }
  }
  return text + "  return true;\n}\n";
}

// Its name starts as the other sessions' do, so that it counts among them.
std::string feeder(const Setup& setup, RouterIndex router) {
  const Endpoint own =
      setup.network.wire(router, setup.scenario.routers[router].links.front()).listen;
  const Endpoint& endpoint = setup.feeders.at(router);
  return fmt::format(R"(
protocol bgp n_feeder from session {{
  local {} port {} as OWN;
  neighbor {} port {} as {};
  hold time 0; bfd off;
  ipv4 {{ igp table igp4; import where from_outside(300, true); export none; }};
}}
)",
                     to_string(own.address), own.port, to_string(endpoint.address), endpoint.port,
                     std::to_underlying(feeder_asn));
}

std::string filters(const Router& router, Relationship relationship, std::uint32_t neighbor_asn) {
  if (relationship == Relationship::internal) return "import all; export filter to_inside;";
  const bool is_customer = relationship == Relationship::customer;
  const int other_preference = relationship == Relationship::peer ? 200 : 100;
  return fmt::format(
      "import where from_outside({0}, {2}){3}; export where to_outside({1}, {2}){4};",
      is_customer ? 300 : other_preference, neighbor_asn, is_customer,
      router.has_import_rules() ? " && policy_in()" : "",
      router.prependings.empty() ? "" : " && policy_out()");
}

std::string_view role(Relationship neighbor) {
  switch (neighbor) {
    case Relationship::customer:
      return "local role provider;";
    case Relationship::peer:
      return "local role peer;";
    case Relationship::provider:
      return "local role customer;";
    default:
      return "";
  }
}

std::string session(const Setup& setup, RouterIndex router, const Link& link) {
  const Wire wire = setup.network.wire(router, link);
  const auto asn = std::to_underlying(setup.scenario.routers[link.neighbor].asn);
  // On loopback a router has only an IPv4 address, and no next hop is on a link.
  const bool has_cable = setup.network.forwards();
  return fmt::format(R"(
protocol bgp n{0} from session {{
  local {1} port {2} as OWN;
  neighbor {3} port {4} as {5};
  {6}
  ipv4 {{ next hop self; {8} {7} }};
  ipv6 {{ next hop self; {9} {7} }};
}}
)",
                     link.neighbor, to_string(wire.listen.address), wire.listen.port,
                     to_string(wire.dial.address), wire.dial.port, asn, role(link.relationship),
                     filters(setup.scenario.routers[router], link.relationship, asn),
                     has_cable ? "" : "igp table igp4;",
                     has_cable ? "" : "extended next hop on; igp table igp4; igp table igp6;");
}

}  // namespace

std::string bird_config(const Setup& setup, RouterIndex router, const std::string& originations,
                        bool has_send_hold_timer) {
  std::string text = fmt::format(
      "timeformat log \"%s.%6f\";\nlog \"{}\" all;\nrouter id {};\ndefine OWN = {};\n{}\n"
      "include \"{}\";\n",
      setup.file(router, ".events").string(), to_string(router_id(router)),
      std::to_underlying(setup.scenario.routers[router].asn), bird_rules, originations);
  for (const Family family : all_families) text += counters(setup, family);
  text += bird_policies(setup.scenario.routers[router]);
  const bool has_cables = setup.network.forwards();
  const std::string_view reach = has_cables ? "direct" : "multihop";
  if (setup.bfd) {
    text += fmt::format(
        "protocol bfd {{ strict bind yes; accept ipv4 {}; {} {{ interval 300 ms; multiplier 3; }}; "
        "}}\n",
        reach, has_cables ? "interface \"*\"" : "multihop");
  }
  text += fmt::format(R"(
template bgp session {{
  {}; strict bind on; graceful restart off; enable extended messages on; debug {{ events }};
  connect delay time 1; connect retry time 2; error wait time 1, 2;
  hold time {}; bfd {}; {}
}}
)",
                      reach, setup.hold_seconds, setup.bfd ? "on" : "off",
                      has_send_hold_timer ? "send hold time 0;" : "");
  for (const Link& link : setup.scenario.routers[router].links)
    text += session(setup, router, link);
  if (setup.feeders.contains(router)) text += feeder(setup, router);
  return text;
}

}  // namespace kestrel::lab
