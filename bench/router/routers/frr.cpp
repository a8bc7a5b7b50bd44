#include <fmt/format.h>
#include <fmt/os.h>

#include <algorithm>

#include "routers/router.hpp"

namespace kestrel::bench {
namespace {

void write_filter(fmt::ostream& out, const Setup& setup) {
  // FRR 8 knows only the first spelling and FRR 10 only the second. Each skips the other.
  out.print("rpki\n rpki cache {0} {1} preference 1\n rpki cache tcp {0} {1} preference 1\nexit\n",
            cache_host.text(Family::ipv4), rtr_port);
  out.print("ip prefix-list bogons permit 0.0.0.0/0 ge {}\n", longest_baseline_prefix + 1);
  for (const char* bogon : bogon_prefixes)
    out.print("ip prefix-list bogons permit {} le 32\n", bogon);
  std::size_t sequence = 0;
  for (const Key key : setup.allowed) {
    out.print("ip prefix-list allowed seq {} permit {}\n", ++sequence, to_string(key));
  }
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

void write_family(fmt::ostream& out, const Setup& setup, Family family) {
  out.print(" address-family {} unicast\n", to_string(family));
  for (const Key key : setup.originated) out.print("  network {}\n", to_string(key));
  for (const Peer& peer : setup.peers) {
    const auto option = [&](const std::string& text) {
      out.print("  neighbor {} {}\n", peer.host.text(setup.transport()), text);
    };
    option("activate");
    if (peer.feeds) option("route-map nothing out");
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
    out.print("route-map nothing deny 1\n");
    for (const Peer& peer : setup.peers) {
      if (peer.tag == 0) continue;
      out.print("route-map tag{0} permit 1\n set community {1}:{0} additive\n", peer.tag,
                router_asn);
    }
    if (setup.filtered()) write_filter(out, setup);
    out.print(R"(router bgp {}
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
    const auto write = [&](const char* command, const auto& old_keys, const auto& new_keys) {
      for (const Key key : only_in(old_keys, new_keys))
        out.print("no {} {}\n", command, to_string(key));
      for (const Key key : only_in(new_keys, old_keys))
        out.print("{} {}\n", command, to_string(key));
    };
    write("ip prefix-list allowed permit", before.allowed, after.allowed);
    out.print("router bgp {}\naddress-family ipv4 unicast\n", router_asn);
    write("network", before.originated, after.originated);
    return Command{"vtysh", "--vty_socket=.", "-d", "bgpd", "-f", "changes"};
  }

  [[nodiscard]] Command show(std::optional<Key> key) const override {
    return {"vtysh", "--vty_socket=.",
            "-d",    "bgpd",
            "-c",    "show bgp ipv4 unicast " + (key ? to_string(*key) : "")};
  }
};

}  // namespace

std::unique_ptr<Router> make_frr(const std::filesystem::path& program) {
  return std::make_unique<Frr>(program);
}

}  // namespace kestrel::bench
