#include <fmt/format.h>
#include <fmt/os.h>

#include <algorithm>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_frr_list(fmt::ostream& out, const std::string& name, const std::vector<Key>& keys) {
  std::size_t sequence = 0;
  for (const Key key : keys) {
    out.print("ip prefix-list {} seq {} permit {}\n", name, ++sequence, to_string(key));
  }
}

void write_frr_filter(fmt::ostream& out, const Setup& setup) {
  // FRR 8 knows only the first spelling and FRR 10 only the second. Each skips the other.
  out.print("rpki\n rpki cache {0} {1} preference 1\n rpki cache tcp {0} {1} preference 1\nexit\n",
            cache_host.text(Family::ipv4), rtr_port);
  out.print("ip prefix-list bogons permit 0.0.0.0/0 ge {}\n", longest_baseline_prefix + 1);
  for (const char* bogon : bogon_prefixes)
    out.print("ip prefix-list bogons permit {} le 32\n", bogon);
  write_frr_list(out, "allowed", setup.allowed);
  out.print(
      R"(bgp as-path access-list bogons permit _(0|23456|6449[6-9]|64[5-9][0-9][0-9]|6[5-9][0-9][0-9][0-9])_
route-map inbound deny 1
 match ip address prefix-list bogons
route-map inbound deny 2
 match as-path bogons
route-map inbound deny 3
 match rpki invalid
route-map inbound permit 4
 match ip address prefix-list allowed
)");
}

void write_steering(fmt::ostream& out, std::uint32_t asn) {
  out.print(R"(bgp community-list standard not{1} permit 0:{1}
bgp large-community-list standard not{1} permit {0}:0:{1}
bgp community-list standard to{1} permit {0}:{1}
bgp large-community-list standard to{1} permit {0}:1:{1}
route-map to{1} deny 1
 match community not{1}
route-map to{1} deny 2
 match large-community not{1}
route-map to{1} permit 3
 match community to{1}
 on-match goto 7
route-map to{1} permit 4
 match large-community to{1}
 on-match goto 7
route-map to{1} deny 5
 match community nobody
route-map to{1} deny 6
 match large-community nobody
)",
            router_asn, asn);
  for (const unsigned times : {1, 2, 3}) {
    out.print(R"(bgp large-community-list standard prepend{2}-{1} permit {0}:10{2}:{1}
route-map to{1} permit {3}
 match large-community prepend{2}-{1}
 set as-path prepend last-as {2}
 on-match next
)",
              router_asn, asn, times, 6 + times);
  }
  out.print(
      "route-map to{} permit 10\n set comm-list control delete\n"
      " set large-comm-list control delete\n",
      asn);
}

void write_frr_client_filters(fmt::ostream& out, const Setup& setup) {
  out.print(R"(bgp route-map delay-timer 1
bgp community-list standard nobody permit 0:{0}
bgp large-community-list standard nobody permit {0}:0:0
bgp community-list expanded control permit ^(0|{0}):
bgp large-community-list expanded control permit ^{0}:
)",
            router_asn);
  for (std::size_t index = 0; index < setup.peers.size(); ++index) {
    write_frr_list(out, fmt::format("list{}", setup.peers[index].asn), setup.client_lists[index]);
    // A changed list is applied to the stored offers only if a route map uses it.
    out.print("route-map from{0} permit 1\n match ip address prefix-list list{0}\n",
              setup.peers[index].asn);
    write_steering(out, setup.peers[index].asn);
  }
}

void write_family(fmt::ostream& out, const Setup& setup, Family family) {
  out.print(" address-family {} unicast\n", to_string(family));
  for (const Key key : setup.originated) out.print("  network {}\n", to_string(key));
  for (const Peer& peer : setup.peers) {
    const auto option = [&](const std::string& text) {
      out.print("  neighbor {} {}\n", peer.host.text(setup.transport()), text);
    };
    option("activate");
    if (!peer.receives()) option("route-map nothing out");
    if (peer.client) option("route-server-client");
    if (setup.filters_clients()) {
      option(fmt::format("route-map from{} in", peer.asn));
      option(fmt::format("route-map to{} out", peer.asn));
      option("soft-reconfiguration inbound");
    }
    if (peer.internal()) option("next-hop-self");
    if (peer.tag != 0) option(fmt::format("route-map tag{} out", peer.tag));
    if (peer.feeds && setup.filtered()) {
      option("route-map inbound in");
      option("soft-reconfiguration inbound");
    }
  }
  out.print(" exit-address-family\n");
}

std::vector<Key> only_in(std::vector<Key> these, std::vector<Key> those) {
  std::ranges::sort(these);
  std::ranges::sort(those);
  std::vector<Key> difference;
  std::ranges::set_difference(these, those, std::back_inserter(difference));
  return difference;
}

// bgpd runs alone, without zebra, since no route goes to the kernel. It would log that for every
// route, so its log is turned down.
class Frr : public Router {
 public:
  using Router::Router;

  void write_config(const Setup& setup) const override {
    auto out = fmt::output_file("bgpd.conf");
    // Once its input queue has been full, FRR 10.7 leaves the last messages that it read in a
    // buffer until more arrive: after a table, that is the next keepalive, a minute later.
    out.print("bgp input-queue-limit 4294967295\n");
    // As vtysh does. Without it, each line of a list is committed alone, in quadratic time.
    out.print("XFRR_start_configuration\n");
    out.print("route-map nothing deny 1\n");
    for (const Peer& peer : setup.peers) {
      if (peer.tag == 0) continue;
      out.print("route-map tag{0} permit 1\n set community {1}:{0} additive\n", peer.tag,
                router_asn);
    }
    if (setup.filtered()) write_frr_filter(out, setup);
    if (setup.filters_clients()) write_frr_client_filters(out, setup);
    out.print(R"(XFRR_end_configuration
router bgp {}
 bgp router-id {}
 no bgp ebgp-requires-policy
 no bgp default ipv4-unicast
 no bgp network import-check
 bgp bestpath compare-routerid
 coalesce-time 0
)",
              router_asn, router_host.text(Family::ipv4));
    for (const Peer& peer : setup.peers) {
      out.print(" neighbor {0} remote-as {1}\n neighbor {0} passive\n",
                peer.host.text(setup.transport()), peer.asn);
      out.print(" neighbor {} disable-connected-check\n", peer.host.text(setup.transport()));
    }
    for (const Family family : all_families) {
      if (setup.families[family]) write_family(out, setup, family);
    }
  }

  [[nodiscard]] Command start(const Setup& setup) const override {
    Command command{program(),
                    "--no_zebra",
                    "--skip_runas",
                    "--vty_port=0",
                    "--vty_socket=.",
                    "--pid_file=pid",
                    "--config_file=./bgpd.conf",
                    "--log=stdout",
                    "--log-level=crit"};
    if (setup.filtered()) command.emplace_back("-Mrpki");
    return command;
  }

  // FRR is reloaded by typing the differences.
  [[nodiscard]] std::optional<Command> reload(const Setup& before,
                                              const Setup& after) const override {
    auto out = fmt::output_file("changes");
    const auto write = [&](const std::string& command, const auto& old_keys, const auto& new_keys) {
      for (const Key key : only_in(old_keys, new_keys))
        out.print("no {} {}\n", command, to_string(key));
      for (const Key key : only_in(new_keys, old_keys))
        out.print("{} {}\n", command, to_string(key));
    };
    write("ip prefix-list allowed permit", before.allowed, after.allowed);
    for (std::size_t index = 0; index < after.client_lists.size(); ++index) {
      write(fmt::format("ip prefix-list list{} permit", after.peers[index].asn),
            before.client_lists[index], after.client_lists[index]);
    }
    out.print("router bgp {}\naddress-family ipv4 unicast\n", router_asn);
    write("network", before.originated, after.originated);
    return Command{"vtysh", "--vty_socket=.", "-d", "bgpd", "-f", "changes"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    return {"vtysh", "--vty_socket=.",
            "-d",    "bgpd",
            "-c",    "show bgp ipv4 unicast " + (key ? to_string(*key) : "")};
  }

  [[nodiscard]] PathHiding path_hiding() const override { return PathHiding::behind_any_route; }
};

}  // namespace

std::unique_ptr<Router> make_frr(const std::filesystem::path& program) {
  return std::make_unique<Frr>(program);
}

}  // namespace kestrel::bench
